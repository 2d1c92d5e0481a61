//! Turns an append's rows into 14 pieces. This is the only place where complete records are read.

use std::sync::Arc;

use arrow::array::RecordBatch;
use code::{DATA, PARITY, Position, WIDTH};

use crate::balance::Weights;
use crate::lane::{high_limb, low_limb};
use crate::lanes::LanesWriter;
use crate::piece::ContentHash;
use crate::zoning::{Zoning, bounds};
use crate::{ColumnId, Diagonal, Error, Family, LabelSet, Lane, Piece, Slot, Summary, Table, Values, heap};

/// For one slice, whose strings a member holds several times over when it seals, repairs or scans them. A stand-in
/// holds ten. It is 11 MB, which is a tenth of the longest body and one more of the longest strings.
const MOST_HEAP_WORDS: usize = 1_600_000;

pub struct Encoded {
    /// By slot.
    pub pieces: [Piece; WIDTH],
    pub summary: Summary,
    /// Those that the rows use.
    pub labels: LabelSet,
}

/// `batch` must have the table's columns, in order, with the types of [`crate::Type::arrow`].
///
/// An append may be a quarter of its peer's memory, so each form of a column is freed as soon as the next is made.
pub fn encode(table: &Table, batch: RecordBatch) -> Result<Encoded, Error> {
    let schema = &table.schema;
    if batch.num_columns() != schema.columns().len() {
        return Err(Error::WrongColumns);
    }
    match batch.num_rows() {
        0 => return Err(Error::NoRows),
        rows if rows > pack::MAX_LEN => return Err(Error::TooLarge),
        _ => {}
    }
    let read = |column: ColumnId| Values::from_arrow(table, column, batch.column(column.0.into()));
    let time = schema.time().map(read).transpose()?;
    let index = schema.index().iter().copied().map(read).collect::<Result<Vec<_>, _>>()?;
    let mut zoning =
        Zoning::new(batch.num_rows(), time.as_ref(), &index, &Weights::of(&batch), schema.cuts_hours())?;
    for (&column, values) in schema.index().iter().zip(&index) {
        let of_zone = |rows: &[u32]| {
            let words = rows.iter().map(|&row| values.word(row as usize));
            (bounds(words.clone().flatten()), words.clone().any(|word| word.is_none()))
        };
        let zones: Vec<_> = zoning.zones().map(of_zone).collect();
        zoning.directory.add_index(column, &zones);
    }

    let usual_bytes = schema.columns().len() * (8 + 4 * zoning.directory.lines());
    let (mut coder, mut heap_words) = (Coder::new(schema.diagonal(), usual_bytes), 0);
    drop((time, index));
    let mut labels = LabelSet::default();
    for (column, array) in schema.ids().zip(batch.into_parts().1) {
        let values = Values::from_arrow(table, column, &array)?;
        drop(array);
        let (family, nulls) = (schema.column(column).family, values.nulls().cloned());
        let [low, high, null] = Lane::of(column);
        match values {
            Values::Texts(texts) => {
                coder.add(low, family, &zoning.deal(|_, row| texts.tags()[row]));
                labels.add(column, texts.labels());
                if !texts.is_all_tags() {
                    let (words, ends) = heap::deal(&texts, &zoning);
                    drop(texts);
                    heap_words += words.len() / DATA;
                    if heap_words > MOST_HEAP_WORDS {
                        return Err(Error::TooLarge);
                    }
                    zoning.directory.add_heap(column, ends);
                    coder.add(high, family, &words);
                }
            }
            Values::Words { values, .. } if schema.time() == Some(column) => {
                let base = |zone| zoning.directory.zone(zone).time_base();
                coder.add_words(
                    column,
                    family,
                    zoning.deal(|zone, row| values[row].wrapping_sub(base(zone))),
                );
            }
            Values::Words { values, .. } => {
                let words = zoning.deal(|_, row| values[row]);
                drop(values);
                coder.add_words(column, family, words)
            }
        }
        let value_flag = schema.column(column).value_flag();
        if let Some(nulls) = nulls {
            coder.add(null, family, &zoning.deal(|_, row| value_flag ^ i64::from(nulls.is_null(row))));
        } else if value_flag != 0 {
            coder.add(null, family, &zoning.deal(|_, _| value_flag));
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
    Ok(Encoded { pieces, summary: directory.summary(), labels })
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

    fn add_words(&mut self, column: ColumnId, family: Family, words: Vec<i64>) {
        let [low, high, _] = Lane::of(column);
        if words.iter().fold(0, |bits, &word| bits | high_limb(word)) == 0 {
            return self.add(low, family, &words);
        }
        self.add(low, family, &words.iter().copied().map(low_limb).collect::<Vec<_>>());
        self.add(high, family, &words.into_iter().map(high_limb).collect::<Vec<_>>());
    }

    /// `dealt` holds the ten slices, one after another.
    fn add(&mut self, lane: Lane, family: Family, dealt: &[i64]) {
        let len = dealt.len() / DATA;
        let data: [&[i64]; DATA] = std::array::from_fn(|slice| &dealt[slice * len..][..len]);
        self.parity.iter_mut().for_each(Vec::clear);
        code::encode(&data, &mut self.parity);
        for (position, symbols) in
            Position::all().zip(data.into_iter().chain(self.parity.iter().map(|p| &p[..])))
        {
            let slot = usize::from(self.diagonal.slot(family, position).0);
            self.hashes[slot].add(lane, symbols);
            self.lanes[slot].add(lane, symbols);
        }
    }
}
