//! A listener's files: its exporters' templates and rates, and its trail.
//!
//! A listener can do without either, at the cost of flows that are counted as dropped. So a disk that fails, is full or
//! hangs never stops it: writes go on in the background, one at a time, and nothing waits long for them.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use format::{Kind, Undecodable, record};
use host::{Disk, File, Host};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::counters::Seldom;
use crate::parse::{Claim, Exporters, Sequences};
use crate::{Listener, StartError};

const DIRECTORY: &str = "listeners";
const WAIT_FOR_DISK: Duration = Duration::from_secs(2);

/// With the wall clock's microseconds, which tell for how long the listener was away.
pub const EXPORTERS: Kind<(u64, Exporters)> = Kind::first("exporters", 1);
/// The second record of that file. Version 2 neither writes it nor reads so far.
pub const CLAIMS: Kind<Vec<Claim>> = Kind::first("claims", 1);
/// The third, which version 3 neither writes nor reads.
pub const RESTARTS: Kind<Vec<Option<u64>>> = Kind::first("restarts", 1);
/// The fourth, which version 4 neither writes nor reads.
pub const SEQUENCES: Kind<Vec<Sequences>> = Kind {
    name: "sequences",
    version: 2,
    upgrade: |version, payload| match version {
        1 => Ok(format::decode::<Vec<BTreeMap<_, _>>>(payload)?.into_iter().map(Sequences::from).collect()),
        other => Err(Undecodable::Version(other)),
    },
};
/// So that what is still in use does not seem expired after a crash.
const REFRESH_EVERY: Duration = Duration::from_secs(20 * 60);
/// A switch's flash wears out, so the file is written at this rate on average, and at most so far ahead of that.
const BYTES_A_SECOND: f64 = 32_768.0;
const MOST_AHEAD: Duration = Duration::from_secs(10 * 60);
const LEAST_BETWEEN: Duration = Duration::from_millis(100);

pub struct SavedFile {
    host: Host,
    state: Arc<Mutex<State>>,
    name: String,
}

#[derive(Default)]
struct State {
    /// With its length, if this process has written it and no write has failed since.
    open: Option<(Arc<dyn File>, usize)>,
    warnings: Seldom,
}

/// The right to make the next write.
pub struct Writer {
    host: Host,
    state: OwnedMutexGuard<State>,
    name: String,
}

/// A listener's files go by its table and its address, so they stay its own if the listeners are put in another order.
fn stem(listener: &Listener) -> String {
    format!("{:016x}", xxh3_64(format!("{} {}", listener.table(), listener.listen).as_bytes()))
}

/// Deletes the files of listeners that are gone, and the running totals that version 3 and earlier ones saved.
pub async fn keep_only(listeners: &[Listener], host: &Host) {
    let (stems, disk) = (Vec::from_iter(listeners.iter().map(stem)), host.disk().clone());
    let remove = move || {
        let names = disk.list(DIRECTORY).unwrap_or_default().into_iter();
        let is_gone = |name: &String| !stems.iter().any(|stem| name.starts_with(stem));
        for name in names.filter(|name| is_gone(name) || name.contains(".totals")) {
            _ = disk.remove(&format!("{DIRECTORY}/{name}"));
        }
    };
    _ = timeout(WAIT_FOR_DISK, host.blocking(remove)).await;
}

/// A file opens with a record of its version and one value.
pub fn first_record<T>(kind: Kind<T>, value: &impl Serialize) -> Vec<u8> {
    record::push(Vec::new(), |mut bytes| {
        bytes.extend(kind.version.to_le_bytes());
        format::encode_after(bytes, value)
    })
}

/// The first record's value, and the bytes after it. `None` if that record is damaged.
pub fn parse<T: DeserializeOwned>(kind: Kind<T>, bytes: &[u8]) -> Result<Option<(T, &[u8])>, Undecodable> {
    let Some((payload, rest)) = record::split(bytes) else { return Ok(None) };
    let Some((&version, value)) = payload.split_first_chunk() else { return Ok(None) };
    Ok(Some((kind.decode(u32::from_le_bytes(version), value)?, rest)))
}

/// Afterwards the file of this name has these bytes, or its old ones.
pub fn replace(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
    let draft = format!("{name}.new");
    let file = disk.create(&draft)?;
    // A draft that is left would keep the disk full for everybody.
    file.write_at(bytes, 0).and_then(|()| file.sync()).inspect_err(|_| _ = disk.remove(&draft))?;
    disk.rename(&draft, name)?;
    disk.sync_dir(name.rsplit_once('/').map_or("", |(directory, _)| directory)).map(|()| file)
}

impl SavedFile {
    pub fn new(listener: &Listener, extension: &str, host: &Host) -> Self {
        let name = format!("{DIRECTORY}/{}.{extension}", stem(listener));
        Self { host: host.clone(), state: Arc::default(), name }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// A file that is missing, unreadable or damaged is `None`. One of another version stops the peer.
    pub async fn read<T: DeserializeOwned>(&self, kind: Kind<T>) -> Result<Option<(T, Vec<u8>)>, StartError> {
        let (disk, name) = (self.host.disk().clone(), self.name.clone());
        let read = move || disk.open(&name).and_then(|file| file.read(file.len()? as usize, 0));
        let mut bytes = self.host.blocking(read).await.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(file = self.name, %error, "a listener cannot read what it has saved");
            }
            Vec::new()
        });
        let parsed = parse(kind, &bytes).map_err(|why| StartError::Saved(why.in_file(&self.name)))?;
        let Some((value, rest)) = parsed else { return Ok(None) };
        bytes.drain(..bytes.len() - rest.len());
        Ok(Some((value, bytes)))
    }

    /// `None` while an earlier write goes on.
    pub fn writer(&self) -> Option<Writer> {
        let state = self.state.clone().try_lock_owned().ok()?;
        Some(Writer { host: self.host.clone(), state, name: self.name.clone() })
    }

    /// Waits a short while for the latest write.
    pub async fn settle(&self) {
        _ = timeout(WAIT_FOR_DISK, self.state.lock()).await;
    }

    pub async fn sync(&self) {
        if let Some(writer) = self.writer() {
            writer.write(|_, _, open| open.map(|open| open.0.sync().map(|()| open)).transpose());
        }
        self.settle().await;
    }
}

type Open = Option<(Arc<dyn File>, usize)>;

impl Writer {
    /// `None` if the file must be replaced before anything is appended.
    pub fn length(&self) -> Option<usize> {
        self.state.open.as_ref().map(|&(_, length)| length)
    }

    pub fn append(self, bytes: Vec<u8>) {
        self.write(move |_, _, open| {
            let Some((file, length)) = open else { return Ok(None) };
            file.write_at(&bytes, length as u64).map(|()| Some((file, length + bytes.len())))
        });
    }

    pub fn replace(self, bytes: Vec<u8>) {
        self.write(move |disk, name, _| replace(disk, name, &bytes).map(|file| Some((file, bytes.len()))));
    }

    fn write(self, write: impl FnOnce(&dyn Disk, &str, Open) -> io::Result<Open> + Send + 'static) {
        let Self { host, mut state, name } = self;
        let disk = host.disk().clone();
        drop(host.blocking(move || match write(&*disk, &name, state.open.take()) {
            Ok(open) => state.open = open,
            Err(error) if state.warnings.is_due() => {
                tracing::warn!(file = name, %error, "a listener cannot save what it needs after a restart")
            }
            Err(_) => {}
        }));
    }
}

pub fn encode_exporters(exporters: &mut Exporters, wall_clock: u64) -> Vec<u8> {
    let mut bytes = first_record(EXPORTERS, &(wall_clock, &*exporters));
    bytes.extend(first_record(CLAIMS, &Vec::from_iter(exporters.claims())));
    bytes.extend(first_record(RESTARTS, &Vec::from_iter(exporters.restarts())));
    bytes.extend(first_record(SEQUENCES, &Vec::from_iter(exporters.sequences())));
    bytes
}

/// `rest` follows the record of these exporters.
pub fn restore_the_rest(exporters: &mut Exporters, rest: &[u8]) -> Result<(), Undecodable> {
    let (claims, rest) = parse(CLAIMS, rest)?.unwrap_or_default();
    exporters.claims().zip(claims).for_each(|(claim, saved)| *claim = saved);
    let (restarts, rest) = parse(RESTARTS, rest)?.unwrap_or_default();
    exporters.restarts().zip(restarts).for_each(|(restart, saved)| *restart = saved);
    let (sequences, _) = parse(SEQUENCES, rest)?.unwrap_or_default();
    exporters.sequences().zip(sequences).for_each(|(sequences, saved)| *sequences = saved);
    Ok(())
}

/// Saves the exporters' templates and rates soon after each change. They are no records, and so are not encrypted.
pub struct ExportersFile {
    file: SavedFile,
    written: Option<Instant>,
    /// When the writes so far would have ended, at the average rate.
    paid_until: Instant,
}

impl ExportersFile {
    pub async fn open(listener: &Listener, host: &Host) -> Result<(Self, Exporters), StartError> {
        let this = Self {
            file: SavedFile::new(listener, EXPORTERS.name, host),
            written: None,
            paid_until: Instant::now(),
        };
        let Some(((saved, mut exporters), rest)) = this.file.read(EXPORTERS).await? else {
            return Ok((this, Exporters::default()));
        };
        restore_the_rest(&mut exporters, &rest)
            .map_err(|why| StartError::Saved(why.in_file(this.file.name())))?;
        exporters.resume_after(this.wall_clock().saturating_sub(saved));
        Ok((this, exporters))
    }

    fn wall_clock(&self) -> u64 {
        self.file.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
    }

    pub fn save_if_due(&mut self, exporters: &mut Exporters, elapsed: Duration) {
        let has_failed = || self.file.writer().is_some_and(|writer| writer.length().is_none());
        let is_due = match self.written.map(|then| then.elapsed()) {
            None => exporters.has_news || elapsed >= REFRESH_EVERY,
            Some(age) => age >= LEAST_BETWEEN && (exporters.has_news || age >= REFRESH_EVERY || has_failed()),
        };
        if is_due && self.paid_until < Instant::now() + MOST_AHEAD {
            self.save(exporters, elapsed);
        }
    }

    pub async fn close(mut self, exporters: &mut Exporters, elapsed: Duration) {
        self.file.settle().await;
        self.save(exporters, elapsed);
        self.file.settle().await;
    }

    fn save(&mut self, exporters: &mut Exporters, elapsed: Duration) {
        let Some(writer) = self.file.writer() else { return };
        exporters.advance_to(elapsed);
        exporters.has_news = false;
        let bytes = encode_exporters(exporters, self.wall_clock());
        let (now, cost) = (Instant::now(), Duration::from_secs_f64(bytes.len() as f64 / BYTES_A_SECOND));
        (self.written, self.paid_until) = (Some(now), self.paid_until.max(now) + cost);
        writer.replace(bytes);
    }
}
