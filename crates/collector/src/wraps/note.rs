//! What a row with a narrow or a final total says of its report, in three columns of its own. So the report is as durable as the row.
//!
//! The columns have no address, nor a hash of one that the table stores. So they complete no record on any disk.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use arrow::datatypes::{DataType, Schema};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use format::{Kind, Undecodable};
use layout::TableId;
pub use peer::{WRAP_CHECK as CHECK, WRAP_KEY as KEY, WRAP_NOTE as NOTE};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::report::{ROUNDING_MICROS, Report};
use super::{End, Identity, Sighting};
use crate::additions::Additions;
use crate::count::Meaning;
use crate::own_host::OwnHost;
use crate::rate::Rate;
use crate::record::Record;

pub const KIND: Kind<Note> = Kind { name: "wrap-note", version: 2, upgrade };
pub const COUNTS: [&str; 2] = ["bytes", "packets"];
pub const ADDRESSES: [&str; 2] = ["src_ip", "dst_ip"];
/// A running report's check is a random number below this. A last record's cancels those of the reports that it has taken
/// into account, and has its marks in the bits above. So a flow has all its wraps if its checks add up to a multiple of this.
/// A report's is below `-CHECKS` if the flow is a *giant*, whose last record may look small because its packets have wrapped.
pub const CHECKS: u64 = 1 << 48;
/// The mark of a last record that has an [`End`].
pub const HAS_END: u64 = CHECKS;
/// The mark of one whose flow may hide a wrap. In a note of version 1, a negative check says so.
pub const IS_OPEN: u64 = 2 * CHECKS;
/// The mark of one whose row has the operator's own values for its times.
pub const IS_UNDATED: u64 = 4 * CHECKS;
const TIMES: [&str; 2] = ["ts", "started"];
/// So many characters of a note sort the rows into the order in which they are to be read.
pub const ORDER_LENGTH: usize = 16;

/// With the row's key and addresses, it names the flow in full.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    pub variant: u32,
    pub is_unique: bool,
    /// Only in a table that lacks one of them.
    pub addresses: Option<u64>,
    pub meaning: Meaning,
    pub report: Report,
    /// Only a last record that counts has these. A copy of its row in another table is never corrected.
    pub counted_in: Option<(TableId, Rate)>,
    /// The bytes and packets that this row counts, before they are multiplied.
    pub adds: [i64; 2],
    /// If the row is no record's own.
    pub correction: Option<Correction>,
    pub end: Option<End>,
}

fn upgrade(version: u32, payload: &[u8]) -> Result<Note, Undecodable> {
    match version {
        1 => format::decode(&format::encode_after(payload.into(), &None::<End>)),
        other => Err(Undecodable::Version(other)),
    }
}

/// The greatest of a flow's says what it is to count, so one that a client has stored a second time can be taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Correction {
    /// One more than the greatest that the flow had.
    pub number: u32,
    pub totals: [u64; 2],
}

pub fn are_kept(schema: &Schema) -> bool {
    [(KEY, DataType::Int64), (CHECK, DataType::Int64), (NOTE, DataType::Utf8)]
        .iter()
        .all(|(name, ty)| schema.field_with_name(name).is_ok_and(|field| field.data_type() == ty))
}

pub fn is_text(schema: &Schema, column: &str) -> bool {
    schema.field_with_name(column).is_ok_and(|it| *it.data_type() == DataType::Utf8)
}

pub fn hash_of(addresses: [Option<&str>; 2]) -> u64 {
    xxh3_64(&format::encode(&addresses))
}

/// Flows that differ in it are different flows, whichever listeners heard them.
pub fn key_of(record: &Record, sighting: &Sighting, own_host: &OwnHost) -> i64 {
    xxh3_64(&format::encode(&(own_host.name_of(record.sender), sighting.name))).cast_signed()
}

/// `None` unless the column is one of the three, and the table has them all.
pub fn column(
    records: &[Record],
    name: &str,
    (table, schema): (TableId, &Schema),
    own_host: &OwnHost,
    additions: &Additions,
) -> Option<ArrayRef> {
    if ![KEY, CHECK, NOTE].contains(&name) || !are_kept(schema) {
        return None;
    }
    let is_own = |name| additions.columns().all(|added| added != name);
    let has_addresses = ADDRESSES.into_iter().all(|name| is_text(schema, name) && is_own(name));
    let has_counts = COUNTS.into_iter().all(is_own);
    let sighted = records.iter().map(|record| {
        let flow = record.flow()?;
        let sighting = flow.sighting.as_deref()?;
        Some((record, sighting, has_counts && !flow.is_counted_in_part))
    });
    let key = |(record, sighting, _)| key_of(record, sighting, own_host);
    let is_undated = !TIMES.into_iter().all(is_own);
    let check = |(_, sighting, counts): (_, &Sighting, bool)| {
        if sighting.meaning != Meaning::Final {
            let is_giant = sighting.report.may_end_with_few_packets(sighting.meaning == Meaning::Update);
            return sighting.check.cast_signed() - 2 * i64::from(is_giant) * CHECKS.cast_signed();
        }
        let marks =
            [(HAS_END, sighting.end().is_some()), (IS_OPEN, sighting.is_open), (IS_UNDATED, is_undated)];
        let marks = marks.into_iter().filter_map(|(mark, holds)| (holds && counts).then_some(mark));
        (sighting.check + marks.sum::<u64>()).cast_signed()
    };
    let note = |(record, sighting, counts): (&Record, _, bool)| {
        let addresses = (!has_addresses).then(|| ADDRESSES.map(|name| record.text(name, own_host)));
        let addresses =
            addresses.map(|[source, destination]| hash_of([source.as_deref(), destination.as_deref()]));
        Note::of(sighting, counts.then_some(table), addresses).text(key_of(record, sighting, own_host))
    };
    Some(match name {
        KEY => Arc::new(sighted.map(|it| it.map(key)).collect::<Int64Array>()),
        CHECK => Arc::new(sighted.map(|it| it.map(check)).collect::<Int64Array>()),
        _ => Arc::new(sighted.map(|it| it.map(note)).collect::<StringArray>()),
    })
}

/// A last record comes after the reports that may have preceded it.
fn delay(meaning: Meaning) -> i64 {
    if meaning == Meaning::Final { ROUNDING_MICROS.cast_signed() - 1 } else { 0 }
}

impl Note {
    /// There is no `table` for a last record whose totals are left out.
    pub fn of(sighting: &Sighting, table: Option<TableId>, addresses: Option<u64>) -> Self {
        let &Sighting {
            identity: Identity { variant, is_unique, .. }, report, meaning, rate, counted, ..
        } = sighting;
        let counted_in = table.zip(rate).filter(|_| meaning == Meaning::Final);
        let adds = counted.map(|count| counted_in.map_or(0, |_| count.cast_signed()));
        Self {
            variant,
            is_unique,
            addresses,
            meaning,
            report,
            counted_in,
            adds,
            correction: None,
            end: sighting.end(),
        }
    }

    /// Some bits of the `key` keep many flows from having one text, which would become a label.
    pub fn text(&self, key: i64) -> String {
        let order = (self.report.end.wrapping_add(delay(self.meaning)) ^ i64::MIN).cast_unsigned();
        let head = [&[KIND.version as u8], &key.to_le_bytes()[..2]].concat();
        let rest = Self { report: Report { end: 0, ..self.report }, ..*self };
        format!("{order:016x}{}", BASE64.encode(format::encode_after(head, &rest)))
    }

    /// `None` if no listener wrote it.
    pub fn read(text: &str) -> Option<Self> {
        let (order, rest) = text.split_at_checked(ORDER_LENGTH)?;
        let bytes = BASE64.decode(rest).ok()?;
        let (&[version, _, _], payload) = bytes.split_first_chunk()?;
        let mut note = KIND.decode(version.into(), payload).ok()?;
        let order = u64::from_str_radix(order, 16).ok()?.cast_signed() ^ i64::MIN;
        note.report.end = order.checked_sub(delay(note.meaning))?;
        note.counted_in.is_none_or(|(_, rate)| rate.is_sound()).then_some(note)
    }
}
