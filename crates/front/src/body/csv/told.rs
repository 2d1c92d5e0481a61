//! CSV whose layout its sender has stated, so that nothing is searched for in a header.

use arrow::array::RecordBatch;
use sql::TimeZone;

use super::fields::Reader;
use super::layout::Headless;
use super::{Layout, Quoting, blame_position, saved};
use crate::body::{BodyError, Flaw, Reading, text};

const MISPLACED: Flaw = Flaw::Expected(
    "the header to have the columns in the statement's order; list them in the header's order, as in COPY t (b, a)",
);

pub struct Told {
    pub separator: u8,
    pub quoting: Quoting,
    /// How a NULL is written.
    pub null: String,
    pub has_header: bool,
    /// For each value of a row, the zone in which a time without an offset is read, unless that is UTC.
    pub zones: Vec<Option<TimeZone>>,
}

pub fn decode_as_told(
    text: &str,
    names: &[String],
    told: &Told,
    reading: &Reading,
    room: usize,
) -> Result<RecordBatch, BodyError> {
    let mut reader = Reader { quoting: told.quoting, ..Reader::new(text) };
    if told.has_header && !text.is_empty() {
        let mut header = Vec::new();
        reader
            .record(told.separator, |_| false, &mut header)
            .map_err(|flaw| blame_position(1, header.len(), flaw))?;
        // PostgreSQL goes by position and an append by name, so both must give the same rows.
        let is_column =
            |name: &str| reading.schema.fields().iter().any(|it| it.name().eq_ignore_ascii_case(name));
        let mut written = header.iter().map(|name| name.as_deref().unwrap_or_default().trim()).zip(names);
        if let Some(position) =
            written.position(|(name, meant)| is_column(name) && !name.eq_ignore_ascii_case(meant))
        {
            return Err(blame_position(1, position, MISPLACED));
        }
    }
    let layout = Layout {
        title_lines: 0,
        separator: told.separator,
        quoting: told.quoting,
        names: names.to_vec(),
        padded: vec![false; names.len()],
        headless: Some(Headless { first_line: reader.line, null: told.null.clone() }),
    };
    let mut body = saved::Body::with(reader.rest, layout, reading)?;
    body.zones = &told.zones;
    Ok(saved::decode(&body, reading, None, room)?.0)
}

/// When the zone's clocks show this, if it is a time without an offset.
pub(super) fn instant_in(zone: &TimeZone, time: &str) -> Option<Result<i64, Flaw>> {
    let local = text::timestamp(time).ok()?;
    (!text::has_offset(time)).then(|| zone.instant(local).map_err(|_| Flaw::OutOfRange))
}
