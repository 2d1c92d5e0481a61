//! A file of the spool: a header, and then one record for each chunk, which is compressed and encrypted but for its label.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use format::{Kind, Undecodable, record};
use serde::{Deserialize, Serialize};

use super::key::{Key, Lock};
use super::reports::Origin;
use crate::additions::Additions;
use crate::cipher::Cipher;
use crate::record::Time;
use crate::{Protocol, saved};

pub const DIRECTORY: &str = "spool";
/// The header's version is that of the records too.
const KIND: Kind<Header> = Kind::first("spool", 1);
const MOST_SENDERS: usize = 16;

/// A record's name, which no other record has: see [`super::route`]. A file is named after its first record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub series: u64,
    pub sequence: u64,
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let (series, sequence) = name.split_once('-')?;
        let parsed = Self { series: u64::from_str_radix(series, 16).ok()?, sequence: sequence.parse().ok()? };
        parsed.path().ends_with(&format!("/{name}")).then_some(parsed)
    }

    pub fn path(self) -> String {
        format!("{DIRECTORY}/{:016x}-{}", self.series, self.sequence)
    }
}

/// Whose records a series has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub table: String,
    pub protocol: Protocol,
    pub listen: SocketAddr,
    pub cargo: Cargo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Cargo {
    /// With the settings that the listener had when they came.
    Records(Additions),
    /// Counts for the table's companion.
    Reports,
}

impl Source {
    pub fn has_records(&self) -> bool {
        matches!(self.cargo, Cargo::Records(_))
    }

    pub fn is_like(&self, other: &Self) -> bool {
        (&self.table, self.protocol, self.listen) == (&other.table, other.protocol, other.listen)
            && self.has_records() == other.has_records()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub source: Source,
    pub lock: Lock,
    /// A random name for the batch, which it has before it has a file.
    pub batch: u64,
    /// A time before its run began, by the cluster's clocks.
    pub started_after: Option<Time>,
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        saved::first_record(KIND, self)
    }

    /// `None` if it is torn or damaged.
    pub fn parse(bytes: &[u8]) -> Result<Option<(Self, &[u8])>, Undecodable> {
        saved::parse(KIND, bytes)
    }
}

/// What anybody may know of some records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub records: u64,
    /// See [`super::backlog::Chunk::weight`].
    pub weight: usize,
    /// The earliest of their times, in microseconds. Times of arrival are by the peer's own clock until it knows the cluster's.
    pub since: Option<i64>,
    /// Some of them, if there are many.
    pub senders: BTreeSet<IpAddr>,
    /// Only of one chunk of counts for a companion.
    pub origin: Option<Origin>,
}

impl Label {
    pub fn note(&mut self, senders: impl IntoIterator<Item = IpAddr>) {
        for sender in senders {
            if self.senders.len() < MOST_SENDERS {
                self.senders.insert(sender);
            }
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.records += other.records;
        self.weight += other.weight;
        self.since = self.since.into_iter().chain(other.since).min();
        self.note(other.senders.iter().copied());
    }
}

#[derive(Serialize, Deserialize)]
pub struct Sealed {
    /// How many records the file has before these, which shows how many a damaged chunk had.
    before: u64,
    label: Label,
    content: Vec<u8>,
}

/// Appends a chunk. The same chunk always takes as many bytes, so a write that is repeated covers what a failed one has left.
pub fn push(
    bytes: Vec<u8>,
    before: u64,
    label: &Label,
    content: &[u8],
    cipher: &Cipher,
    random: Key,
) -> Vec<u8> {
    let packed = zstd::bulk::compress(content, 1).expect("any bytes can be compressed");
    let sealed = Sealed { before, label: label.clone(), content: cipher.seal(packed, random) };
    record::push(bytes, |bytes| format::encode_after(bytes, &sealed))
}

impl Sealed {
    /// `None` if this is the wrong key.
    pub fn open(&self, cipher: &Cipher) -> Option<Opened> {
        let content = zstd::stream::decode_all(&cipher.open(&self.content)?[..]).ok()?;
        Some(Opened { before: self.before, records: self.label.records, content })
    }
}

/// A chunk that could be read.
pub struct Opened {
    /// How many records its batch has before these.
    pub before: u64,
    pub records: u64,
    pub content: Vec<u8>,
}

impl Opened {
    /// Parts the chunks of the batch that begins at `first` wherever some are missing, since another copy of the disk may have
    /// those. Each part is a batch of its own, with its first record and its number of records.
    pub fn parts(first: Name, chunks: Vec<Self>) -> Vec<(Name, u64, Vec<Self>)> {
        let mut parts = Vec::<(Name, u64, Vec<Self>)>::new();
        for chunk in chunks {
            let name = first.plus(chunk.before);
            match parts.last_mut().filter(|(first, records, _)| first.plus(*records) == name) {
                Some((_, records, part)) => {
                    part.push(Self { before: *records, ..chunk });
                    *records += chunk.records;
                }
                None => parts.push((name, chunk.records, vec![Self { before: 0, ..chunk }])),
            }
        }
        parts
    }

    /// Takes the chunks that are among a batch's first so many `records`.
    pub fn take(chunks: &mut Vec<Self>, records: u64) -> Vec<Self> {
        chunks.extract_if(.., |chunk| chunk.before < records).collect()
    }
}

/// What is left of a file's chunks. Damage costs only those that it touches.
#[derive(Default)]
pub struct Contents {
    pub chunks: Vec<Sealed>,
    /// Of all of them.
    pub label: Label,
    /// The records of the chunks that are missing before the last one.
    pub missing: u64,
    pub unsound_bytes: usize,
}

impl Contents {
    pub fn of(mut bytes: &[u8]) -> Self {
        let mut all = Self::default();
        while !bytes.is_empty() {
            let next =
                record::split(bytes).and_then(|(payload, rest)| Some((format::decode(payload).ok()?, rest)));
            let Some((chunk, rest)): Option<(Sealed, _)> = next else {
                (bytes, all.unsound_bytes) = (&bytes[1..], all.unsound_bytes + 1);
                continue;
            };
            all.missing = chunk.before.saturating_sub(all.label.records);
            all.label.add(&chunk.label);
            all.chunks.push(chunk);
            bytes = rest;
        }
        all
    }

    pub fn origins(&self) -> impl Iterator<Item = Origin> {
        self.chunks.iter().filter_map(|chunk| chunk.label.origin)
    }

    pub fn open(&self, cipher: &Cipher) -> Vec<Opened> {
        self.chunks.iter().filter_map(|chunk| chunk.open(cipher)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::intake::Heard;
    use crate::spool::Reports;

    #[test]
    fn the_spool_keeps_its_shape() {
        format::shape::check(KIND);
        format::shape::check(Kind::<Sealed>::first("spooled-chunk", KIND.version));
        format::shape::check(Kind::<Heard>::first("spooled-records", KIND.version));
        format::shape::check(Kind::<Reports>::first("spooled-reports", KIND.version));
    }

    #[test]
    fn damage_costs_only_its_own_chunk() {
        let (cipher, label) = (Cipher::new(&[1; 32]), Label { records: 5, ..Label::default() });
        let add =
            |bytes, number: u8| push(bytes, 5 * u64::from(number), &label, &[number], &cipher, [number; 32]);
        let bytes = (0..3).fold(Vec::new(), add);
        let length = bytes.len() / 3;
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            let (left, hit) = (Contents::of(&damaged), (at / length) as u8);
            assert_eq!(
                Vec::from_iter(left.open(&cipher).into_iter().flat_map(|chunk| chunk.content)),
                Vec::from_iter((0..3).filter(|&it| it != hit))
            );
            assert_eq!((left.unsound_bytes, left.missing), (length, if hit < 2 { 5 } else { 0 }));
            assert_eq!(Contents::of(&bytes[..at]).chunks.len(), at / length);
        }
        assert!(Contents::of(&bytes).open(&Cipher::new(&[2; 32])).is_empty());
    }
}
