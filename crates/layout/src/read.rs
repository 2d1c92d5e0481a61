//! From one slice's symbols back to values: the inner loop of every scan.
//!
//! Only the time column and strings on a heap need the zones. Selections must leave out padding,
//! which reads as zeros, and may be shorter than the lanes, which grow while a stripe is open.

use arrow::buffer::{BooleanBuffer, NullBuffer};
use code::DATA_BITS;
use pack::{Packed, Selection};
use serde::{Deserialize, Serialize};

use crate::texts::any_on_heap;
use crate::{Column, ColumnId, Directory, Error, Lane, Part, Table, Texts, Type, Values, Zone, heap};

/// One column at one position of one stripe. A lane of zeros may have any length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Symbols {
    pub low: Packed,
    pub high: Packed,
    pub null: Packed,
}

impl Symbols {
    /// Takes the lanes in the order of [`Part::ALL`].
    pub fn new([low, high, null]: [Packed; 3]) -> Symbols {
        Symbols { low, high, null }
    }

    pub fn part(&self, part: Part) -> &Packed {
        match part {
            Part::Low => &self.low,
            Part::High => &self.high,
            Part::Null => &self.null,
        }
    }

    /// Whether any of these lines of a `VARCHAR` column has bytes on the heap. It needs only their tags.
    pub fn needs_heap(&self, lines: &Selection) -> Result<bool, Error> {
        select(&self.low, lines).map(|tags| any_on_heap(&tags))
    }

    pub fn byte_len(&self) -> usize {
        self.low.byte_len() + self.high.byte_len() + self.null.byte_len()
    }
}

impl Values {
    /// Decodes the selected lines of a data position.
    pub fn read(
        table: &Table,
        column: ColumnId,
        symbols: &Symbols,
        directory: &Directory,
        selection: &Selection,
    ) -> Result<Values, Error> {
        let mut values = select(&symbols.low, selection)?;
        let nulls = read_nulls(table.schema.column(column), &symbols.null, selection)?;
        if table.schema.column(column).ty == Type::Varchar {
            let heap = if directory.has_heap(column) && any_on_heap(&values) {
                heap::read(Lane { column, part: Part::High }, symbols, directory, selection)?
            } else {
                Vec::new()
            };
            return Texts::new(values, nulls, heap).map(Values::Texts);
        }
        if !symbols.high.is_zero() {
            for (value, high) in values.iter_mut().zip(select(&symbols.high, selection)?) {
                *value = value.wrapping_add(high << DATA_BITS);
            }
        }
        if table.schema.time() == Some(column) {
            if directory.lines() < selection.len() {
                return Err(Error::Malformed);
            }
            directory.add_starts(selection, &mut values);
        }
        Ok(Values::Words { values, nulls })
    }
}

/// Deselects the lines of an integer-like column that are NULL or outside `lo..=hi`.
pub fn retain_between(
    table: &Table,
    column: ColumnId,
    symbols: &Symbols,
    directory: &Directory,
    lo: i64,
    hi: i64,
    selection: &mut Selection,
) -> Result<(), Error> {
    assert!(table.schema.column(column).ty.is_integer_like(), "a range needs an integer-like column");
    let is_time = table.schema.time() == Some(column);
    if !is_time && symbols.high.is_zero() {
        return retain_low(table.schema.column(column), symbols, lo, hi, selection);
    }

    let (mut kept, mut unsure) = (Selection::few(selection.len()), selection.clone());
    if is_time {
        let mut cut = kept.clone();
        for zone in zones_under(directory, selection)? {
            match zone.time {
                Some((first, last)) if lo <= first && last <= hi => kept.set_range(zone.lines),
                Some((first, last)) if lo <= last && first <= hi => cut.set_range(zone.lines),
                _ => {}
            }
        }
        unsure.and(&cut);
    }
    if !unsure.is_empty() {
        unsure.narrow(&Values::read(table, column, symbols, directory, &unsure)?.between(lo, hi));
        kept.or(&unsure);
    }
    selection.and(&kept);
    Ok(())
}

/// The selected lines of a `VARCHAR` column whose tags are in any of `ranges`, and that are not NULL. It needs no heap.
pub fn with_tags(
    column: &Column,
    symbols: &Symbols,
    ranges: &[(i64, i64)],
    selection: &Selection,
) -> Result<Selection, Error> {
    let mut found = Selection::few(selection.len());
    for &(lo, hi) in ranges {
        let mut lines = selection.clone();
        retain_low(column, symbols, lo, hi, &mut lines)?;
        found.or(&lines);
    }
    Ok(found)
}

fn retain_low(
    column: &Column,
    symbols: &Symbols,
    lo: i64,
    hi: i64,
    selection: &mut Selection,
) -> Result<(), Error> {
    retain(&symbols.low, lo, hi, selection)?;
    // NULL is stored as 0, so most ranges have dropped it already.
    if (lo..=hi).contains(&0) { retain_values(column, &symbols.null, selection) } else { Ok(()) }
}

/// The zones in which the selection has a line.
fn zones_under<'a>(
    directory: &'a Directory,
    selection: &'a Selection,
) -> Result<impl Iterator<Item = Zone> + use<'a>, Error> {
    if directory.lines() < selection.len() {
        return Err(Error::Malformed);
    }
    Ok(directory.zones_of(selection).map(|(_, zone)| zone))
}

fn covering(lane: &Packed, selection: &Selection) -> Result<Packed, Error> {
    match lane.len() >= selection.len() {
        true => Ok(lane.clone()),
        false if lane.is_zero() => Ok(Packed::zeros(selection.len())),
        false => Err(Error::Malformed),
    }
}

fn select(lane: &Packed, selection: &Selection) -> Result<Vec<i64>, Error> {
    let mut symbols = Vec::new();
    covering(lane, selection)?.select(selection, &mut symbols);
    Ok(symbols)
}

fn retain(lane: &Packed, lo: i64, hi: i64, selection: &mut Selection) -> Result<(), Error> {
    covering(lane, selection).map(|lane| lane.retain_between(lo, hi, selection))
}

/// Deselects the lines that are NULL by the column's `flags`.
fn retain_values(column: &Column, flags: &Packed, selection: &mut Selection) -> Result<(), Error> {
    retain(flags, column.value_flag(), column.value_flag(), selection)
}

fn read_nulls(column: &Column, lane: &Packed, selection: &Selection) -> Result<Option<NullBuffer>, Error> {
    if lane.is_zero() && column.value_flag() == 0 {
        return Ok(None);
    }
    let mut valid = selection.clone();
    retain_values(column, lane, &mut valid)?;
    let nulls = NullBuffer::new(BooleanBuffer::new(valid.among(selection).into(), 0, selection.count()));
    Ok((nulls.null_count() > 0).then_some(nulls))
}
