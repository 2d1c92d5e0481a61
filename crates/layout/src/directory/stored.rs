//! A directory as it is kept: the columns of its wire form, each packed like a lane.
//!
//! All 14 slots keep it, and a stripe of small appends has a zone for every 40 rows or fewer, so its bytes count.

use pack::Packed;
use serde::{Deserialize, Serialize};

use super::Directory;
use super::wire::{Step, Wire};
use crate::{ColumnId, Error};

#[derive(Serialize, Deserialize)]
pub struct StoredDirectory {
    rows: Packed,
    flags: Packed,
    snapshots: Packed,
    minutes: Steps,
    index: Vec<(ColumnId, Steps)>,
    heap_words: Vec<(ColumnId, Packed)>,
}

/// The starts, the low words of the widths, and their high words.
type Steps = [Packed; 3];

fn pack<T: Copy>(column: &[T], word: fn(T) -> i64) -> Packed {
    Packed::compress(&column.iter().copied().map(word).collect::<Vec<_>>())
}

fn pack_steps(steps: &[Step]) -> Steps {
    [|(start, _)| start, |(_, width)| width as i64, |(_, width): Step| (width >> 64) as i64]
        .map(|word| pack(steps, word))
}

impl From<Directory> for StoredDirectory {
    fn from(directory: Directory) -> StoredDirectory {
        let wire = Wire::from(directory);
        StoredDirectory {
            rows: pack(&wire.rows, i64::from),
            flags: pack(&wire.flags, i64::from),
            snapshots: pack(&wire.snapshots, u64::cast_signed),
            minutes: pack_steps(&wire.minutes),
            index: wire.index.iter().map(|(id, steps)| (*id, pack_steps(steps))).collect(),
            heap_words: wire.heap_words.iter().map(|(id, words)| (*id, pack(words, i64::from))).collect(),
        }
    }
}

impl StoredDirectory {
    /// A few bytes can claim millions of zeros, so the caller says how many zones there should be.
    pub fn unpack(&self, zones: usize) -> Result<Directory, Error> {
        let words =
            |column: &Packed| if column.len() <= zones { Ok(column.to_vec()) } else { Err(Error::Malformed) };
        let steps = |[starts, lows, highs]: &Steps| {
            let widths = words(lows)?.into_iter().zip(words(highs)?);
            let widths = widths.map(|(low, high)| u128::from(low as u64) | u128::from(high as u64) << 64);
            Ok(words(starts)?.into_iter().zip(widths).collect())
        };
        let index = self.index.iter().map(|(id, bounds)| Ok((*id, steps(bounds)?)));
        let heap_words = self.heap_words.iter().map(|(id, counts)| Ok((*id, narrowed(words(counts)?)?)));
        Directory::try_from(Wire {
            rows: narrowed(words(&self.rows)?)?,
            flags: narrowed(words(&self.flags)?)?,
            snapshots: words(&self.snapshots)?.into_iter().map(i64::cast_unsigned).collect(),
            minutes: steps(&self.minutes)?,
            index: index.collect::<Result<_, Error>>()?,
            heap_words: heap_words.collect::<Result<_, Error>>()?,
        })
    }
}

fn narrowed<T: TryFrom<i64>>(words: Vec<i64>) -> Result<Vec<T>, Error> {
    words.into_iter().map(|word| T::try_from(word).map_err(|_| Error::Malformed)).collect()
}
