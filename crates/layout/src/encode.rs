//! Turns an append's rows into 14 pieces. This is the only place where complete records are read.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use code::{DATA, PARITY, Position, WIDTH};
use pack::Packed;

use crate::balance::Weights;
use crate::heap::Heap;
use crate::lane::{high_limb, low_limb};
use crate::lanes::LanesWriter;
use crate::piece::ContentHash;
use crate::words::Words;
use crate::zoning::{HAND_LINES, MAX_ROWS, Row, Zoning, bounds};
use crate::{ColumnId, Diagonal, Error, Family, Lane, Piece, Schema, Slot, Summary, Table, TextKey};

/// For one slice, whose strings a member holds several times over when it seals, repairs or scans them. A stand-in
/// holds ten. It is 11 MB, which is a tenth of the longest body and one more of the longest strings.
const MOST_HEAP_WORDS: usize = 1_600_000;

pub struct Encoded {
    /// By slot.
    pub pieces: [Piece; WIDTH],
    pub summary: Summary,
}

/// `batch` must have the table's columns, in order, with the types of [`crate::Type::arrow`].
///
/// An append may be half of its peer's memory, so no column is widened whole, and each is freed once it is coded.
pub fn encode(table: &Table, batch: RecordBatch) -> Result<Encoded, Error> {
    let schema = &table.schema;
    if batch.num_columns() != schema.columns().len() {
        return Err(Error::WrongColumns);
    }
    match batch.num_rows() {
        0 => return Err(Error::NoRows),
        rows if rows > MAX_ROWS => return Err(Error::TooLarge),
        _ => {}
    }
    let mut zoning = zoning_of(schema, &batch)?;
    let usual_bytes = schema.columns().len() * (8 + 4 * zoning.directory.lines().min(HAND_LINES));
    let (mut coder, mut heap_words) = (Coder::new(schema.diagonal(), usual_bytes), 0);
    for (id, array) in schema.ids().zip(batch.into_parts().1) {
        let (column, [low, high, null]) = (schema.column(id), Lane::of(id));
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        if let Some(words) = Words::of(column, &array)? {
            let bases = (schema.time() == Some(id))
                .then(|| Vec::from_iter(zoning.directory.zones().map(|zone| zone.time_base())));
            let word =
                |zone: usize, row| words.stored(row).wrapping_sub(bases.as_ref().map_or(0, |it| it[zone]));
            let mut high_bits = 0;
            let limb = |zone, _, row| {
                let word = word(zone, row);
                high_bits |= high_limb(word);
                low_limb(word)
            };
            let lows = Dealt::of(zoning.deal(limb));
            let highs =
                (high_bits != 0).then(|| Dealt::of(zoning.deal(|zone, _, row| high_limb(word(zone, row)))));
            drop(array);
            coder.add(low, column.family, lows.hands());
            highs.into_iter().for_each(|highs| coder.add(high, column.family, highs.hands()));
        } else {
            let (strings, labels, mut heap) =
                (array.as_string::<i32>(), table.labels.of(id), Heap::default());
            let tag = |zone, slice, row| {
                let key = TextKey::of(if strings.is_valid(row) { strings.value(row) } else { "" }, labels);
                heap.push(zone, slice, key.heap());
                key.tag()
            };
            coder.add(low, column.family, zoning.deal(tag));
            drop(array);
            let ends = heap.ends();
            if let Some(&words @ 1..) = ends.last() {
                heap_words += words as usize;
                if heap_words > MOST_HEAP_WORDS {
                    return Err(Error::TooLarge);
                }
                coder.add(high, column.family, heap.deal(&ends));
                zoning.directory.add_heap(id, ends);
            }
        }
        let value_flag = column.value_flag();
        if nulls.is_some() || value_flag != 0 {
            let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
            coder.add(null, column.family, zoning.deal(|_, _, row| value_flag ^ i64::from(is_null(row))));
        }
    }

    let directory = Arc::new(zoning.directory);
    let zones = directory.digest(0..directory.len());
    let digests = std::array::from_fn(|slot| coder.hashes[slot].finish(Slot(slot as u8), zones));
    let mut slots = Slot::all();
    let pieces = coder.lanes.map(|lanes| {
        let slot = slots.next().expect("there is a slot for each");
        Piece { slot, directory: directory.clone(), lanes: lanes.finish(), digests }
    });
    Ok(Encoded { pieces, summary: directory.summary() })
}

fn zoning_of(schema: &Schema, batch: &RecordBatch) -> Result<Zoning, Error> {
    let read =
        |id: ColumnId| Words::of(schema.column(id), batch.column(id.0.into()))?.ok_or(Error::WrongColumns);
    let time = schema.time().map(read).transpose()?;
    let index = schema.index().iter().copied().map(read).collect::<Result<Vec<_>, _>>()?;
    let mut zoning =
        Zoning::new(batch.num_rows(), time.as_ref(), &index, &Weights::of(batch), schema.cuts_hours())?;
    for (&column, values) in schema.index().iter().zip(&index) {
        let of_zone = |rows: &[Row]| {
            let words = rows.iter().map(|&row| values.get(row.get()));
            (bounds(words.clone().flatten()), words.clone().any(|word| word.is_none()))
        };
        let zones: Vec<_> = zoning.zones().map(of_zone).collect();
        zoning.directory.add_index(column, &zones);
    }
    zoning.forget_a_plain_order();
    Ok(zoning)
}

/// A lane's hands, so that its column can be freed before it has parity too. All but the last wait packed.
struct Dealt(Vec<Packed>, Vec<i64>);

impl Dealt {
    fn of(mut hands: impl Iterator<Item = Vec<i64>>) -> Dealt {
        let mut last = hands.next().unwrap_or_default();
        let earlier = hands.map(|hand| Packed::encode(&std::mem::replace(&mut last, hand))).collect();
        Dealt(earlier, last)
    }

    fn hands(self) -> impl Iterator<Item = Vec<i64>> {
        self.0.into_iter().map(|hand| joined(vec![hand], &[]).into_owned()).chain([self.1])
    }
}

/// Gathers each slot's lanes.
struct Coder {
    diagonal: Diagonal,
    lanes: [LanesWriter; WIDTH],
    hashes: [ContentHash; WIDTH],
    parity: [Vec<i64>; PARITY],
}

impl Coder {
    fn new(diagonal: Diagonal, usual_bytes: usize) -> Coder {
        let lanes = std::array::from_fn(|_| LanesWriter::with_capacity(usual_bytes));
        Coder { diagonal, lanes, hashes: Default::default(), parity: Default::default() }
    }

    /// Takes what [`Zoning::deal`] gives. All hands but the last wait packed, and then one slot at a time is made whole.
    fn add(&mut self, lane: Lane, family: Family, hands: impl Iterator<Item = Vec<i64>>) {
        let (mut hands, mut waiting) = (hands.peekable(), <[Vec<Packed>; WIDTH]>::default());
        while let Some(hand) = hands.next() {
            let (len, is_last) = (hand.len() / DATA, hands.peek().is_none());
            let data: [&[i64]; DATA] = std::array::from_fn(|slice| &hand[slice * len..][..len]);
            self.parity.iter_mut().for_each(Vec::clear);
            code::encode(&data, &mut self.parity);
            let coded = data.into_iter().chain(self.parity.iter().map(Vec::as_slice));
            for (position, symbols) in Position::all().zip(coded) {
                let slot = usize::from(self.diagonal.slot(family, position).0);
                if is_last {
                    let whole = joined(std::mem::take(&mut waiting[slot]), symbols);
                    self.hashes[slot].add(lane, &whole);
                    self.lanes[slot].add(lane, &whole);
                } else {
                    waiting[slot].push(Packed::encode(symbols));
                }
            }
        }
    }
}

fn joined(earlier: Vec<Packed>, last: &[i64]) -> Cow<'_, [i64]> {
    if earlier.is_empty() {
        return last.into();
    }
    let mut whole = Vec::with_capacity(earlier.iter().map(Packed::len).sum::<usize>() + last.len());
    earlier.into_iter().for_each(|part| part.decode(0..part.len(), &mut whole));
    whole.extend_from_slice(last);
    whole.into()
}
