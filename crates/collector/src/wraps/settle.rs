//! Appends the rows that flows are owed, exactly once.
//!
//! All corrections of a table have one producer. A peer reads its sequence, then the notes, and appends under the next
//! sequence. That is refused if any correction has been committed in between. So any peers may do this, at any times.
//! The sequence can go back by `forget-producers` or `recover`, so the append is refused after those too.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, RecordBatch, StringArray, UInt32Array, new_null_array,
};
use arrow::compute::{cast, concat_batches, take, take_record_batch};
use arrow::datatypes::{DataType, Field, Int64Type};
use arrow::error::ArrowError;
use peer::{Envelope, Error};

use super::audit::{Audit, Entry, Owed};
use super::books::{Books, NOT_COPIED, PAGE, PLACE, SLACK, Trouble};
use super::note::{self, ADDRESSES, CHECK, COUNTS, KEY, NOTE, Note, ORDER_LENGTH};

const KEYS_AT_ONCE: usize = 500;

/// A page's row that has a sound note, with its place in the notes' order.
struct Line {
    row: u32,
    order: String,
    entry: Entry,
}

/// The flows whose addresses' hashes have these `bits` under this `mask`. Any number of flows may have one key.
#[derive(Clone, Copy, Default)]
struct Share {
    mask: u64,
    bits: u64,
}

impl Share {
    fn has(self, line: &Line) -> bool {
        line.entry.addresses & self.mask == self.bits
    }

    fn halves(self) -> Option<[Self; 2]> {
        let next = self.mask.checked_add(1)?;
        Some([0, next].map(|bit| Self { mask: self.mask | next, bits: self.bits | bit }))
    }
}

impl Books<'_> {
    /// Returns once these flows, which have no rows before `since`, are owed nothing. `withdrawn` is told how many lose their counts.
    pub async fn settle(
        &self,
        keys: &[i64],
        since: Option<i64>,
        withdrawn: &(dyn Fn(usize) + Sync),
    ) -> Result<(), Trouble> {
        let mut parts = Vec::from_iter(keys.chunks(KEYS_AT_ONCE).map(|keys| (keys, Share::default())));
        let mut outcome = Ok(());
        while let Some((keys, share)) = parts.pop() {
            match (self.settle_some(keys, share, since, withdrawn).await, share.halves()) {
                (Err(Trouble::Crowded | Trouble::Cluster(Error::TooLarge(_))), _) if keys.len() > 1 => {
                    parts.extend(keys.chunks(keys.len().div_ceil(2)).map(|keys| (keys, share)));
                }
                (Err(Trouble::Crowded), Some(halves)) => parts.extend(halves.map(|half| (keys, half))),
                (done, _) => outcome = done.and(outcome),
            }
        }
        outcome
    }

    async fn settle_some(
        &self,
        keys: &[i64],
        share: Share,
        since: Option<i64>,
        withdrawn: &(dyn Fn(usize) + Sync),
    ) -> Result<(), Trouble> {
        let last_recovery = Some(self.peer.recovered_at());
        let envelope = |sequence| Envelope {
            producer: Some((format!("listener-p0-wraps-{}", self.table.id), sequence)),
            last_recovery,
            is_for_unchanged_table: true,
            ..Envelope::default()
        };
        // Most flows are owed nothing, and that is found out without a write.
        let mut latest = None;
        loop {
            let (rows, withdrawals) = self.owed(keys, share, since).await?;
            if rows.num_rows() == 0 {
                return Ok(());
            }
            let (rows, sequence, withdrawals) = match latest {
                Some(latest) => (rows, latest + 1, withdrawals),
                None => (rows.slice(0, 0), 0, 0),
            };
            latest = Some(match self.peer.append_in(self.table, rows, &envelope(sequence)).await {
                Err(Error::StaleSequence { latest }) => latest,
                outcome => outcome.map(|_| withdrawn(withdrawals)).map(|()| sequence)?,
            });
        }
    }

    /// The first of the rows that these flows are owed, and how many of those are withdrawals.
    async fn owed(
        &self,
        keys: &[i64],
        share: Share,
        since: Option<i64>,
    ) -> Result<(RecordBatch, usize), Trouble> {
        let schema = self.table.schema.arrow();
        let fit = |counts: [i64; 2]| {
            let fits = |(name, count)| {
                let held = |field: &Field| cast(&Int64Array::from(vec![count]), field.data_type());
                schema.field_with_name(name).map_or(true, |it| held(it).is_ok_and(|it| it.is_valid(0)))
            };
            COUNTS.into_iter().zip(counts).all(fits)
        };
        // An earlier flow with the same key may have lost its first rows to `since`.
        let is_whole = |it: &Owed| it.note.report.start.map(|start| start.saturating_sub(SLACK)) >= since;
        let (mut audit, mut from) = (Audit::of(self.table.id), Some(String::new()));
        // The rows of a place in the order that the next page may go on with.
        let mut held = None;
        let (mut rows, mut withdrawals) = (RecordBatch::new_empty(schema.clone()), 0);
        while let Some(place) = from.take().filter(|_| rows.num_rows() < PAGE) {
            let mut page = self.rows(keys, since, &place).await?;
            from = cut_off_last_place(&mut page)?;
            if let Some(held) = held.take() {
                page =
                    if page.num_rows() == 0 { held } else { concat_batches(&page.schema(), [&held, &page])? };
            }
            let mut lines = lines_of(&page)?;
            lines.retain(|line| share.has(line));
            if let Some(from) = &from {
                let unfinished = lines.extract_if(.., |line| from.starts_with(&line.order));
                held = Some(take_record_batch(
                    &page,
                    &UInt32Array::from_iter_values(unfinished.map(|it| it.row)),
                )?);
            }
            let mut owed = Vec::new();
            for lines in lines.chunk_by(|one, next| one.order == next.order) {
                let found = audit.read(&Vec::from_iter(lines.iter().map(|line| line.entry)), fit);
                owed.extend(found.into_iter().filter(is_whole).map(|it| (&lines[it.like], it)));
            }
            if audit.is_full() || held.as_ref().is_some_and(|it| it.num_rows() > PAGE) {
                return Err(Trouble::Crowded);
            }
            if !owed.is_empty() {
                withdrawals += owed.iter().filter(|(_, it)| it.is_withdrawal).count();
                let columns = schema.fields().iter().map(|field| column_of(field, &page, &owed));
                let more = RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?;
                rows = concat_batches(&schema, [&rows, &self.peer.without_closed_times(self.table, &more)])?;
            }
        }
        Ok((rows, withdrawals))
    }
}

/// If the page is full, the next may have more rows of its last place. That place is returned, and the page loses them.
fn cut_off_last_place(page: &mut RecordBatch) -> Result<Option<String>, Trouble> {
    let Some(places) = page.column_by_name(PLACE).filter(|it| it.len() == PAGE) else { return Ok(None) };
    let places = cast(places, &DataType::Utf8)?;
    let (places, last) = (places.as_string::<i32>(), places.as_string::<i32>().value(PAGE - 1));
    let before = places.iter().rposition(|place| place != Some(last)).ok_or(Trouble::Alike)?;
    *page = page.slice(0, before + 1);
    Ok(Some(last.into()))
}

fn lines_of(page: &RecordBatch) -> Result<Vec<Line>, ArrowError> {
    let as_type = |name, ty| match page.column_by_name(name) {
        Some(column) => cast(column, &ty),
        None => Ok(new_null_array(&ty, page.num_rows())),
    };
    let [keys, alike] = [KEY, "count(*)"].map(|name| as_type(name, DataType::Int64));
    let [notes, sources, destinations] =
        [NOTE, ADDRESSES[0], ADDRESSES[1]].map(|name| as_type(name, DataType::Utf8));
    let (keys, alike, notes, addresses) = (keys?, alike?, notes?, [sources?, destinations?]);
    let line = |row: usize| {
        let text = notes.as_string::<i32>().value(row);
        let note = Note::read(text)?;
        let addresses =
            addresses.each_ref().map(|it| it.is_valid(row).then(|| it.as_string::<i32>().value(row)));
        let addresses = note.addresses.unwrap_or_else(|| note::hash_of(addresses));
        let [key, rows] = [&keys, &alike].map(|it| it.as_primitive::<Int64Type>().value(row));
        Some(Line {
            row: row as u32,
            order: text[..ORDER_LENGTH].into(),
            entry: Entry { key, addresses, note, rows },
        })
    };
    Ok((0..page.num_rows()).filter_map(line).collect())
}

fn column_of(field: &Field, page: &RecordBatch, owed: &[(&Line, Owed)]) -> Result<ArrayRef, ArrowError> {
    let (name, ty) = (field.name().as_str(), field.data_type());
    let numbers = |of: &dyn Fn(&Owed) -> Option<i64>| -> ArrayRef {
        Arc::new(owed.iter().map(|(_, it)| of(it)).collect::<Int64Array>())
    };
    let texts = |of: &dyn Fn(&Line, &Owed) -> String| -> ArrayRef {
        Arc::new(StringArray::from_iter_values(owed.iter().map(|(line, it)| of(line, it))))
    };
    let count = |unit: usize| numbers(&|it| it.note.report.totals()[unit].map(|_| it.counts[unit]));
    let column = match (name, page.column_by_name(name)) {
        (NOTE, _) => texts(&|line, it| it.note.text(line.entry.key)),
        (_, Some(column)) if !NOT_COPIED.contains(&name) => {
            take(column, &UInt32Array::from_iter_values(owed.iter().map(|(line, _)| line.row)), None)?
        }
        ("bytes", _) if field.is_nullable() => count(0),
        ("packets", _) if field.is_nullable() => count(1),
        ("bytes", _) => numbers(&|it| Some(it.counts[0])),
        ("packets", _) => numbers(&|it| Some(it.counts[1])),
        ("reported_as", _) => texts(&|_, it| if it.takes_back() { "withdrawn" } else { "wraps" }.into()),
        _ if name == CHECK || !field.is_nullable() => numbers(&|_| Some(0)),
        _ => new_null_array(ty, owed.len()),
    };
    cast(&column, ty).or_else(|_| Ok(new_null_array(ty, owed.len())))
}
