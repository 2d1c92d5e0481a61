//! A sheet in the clear, as a builder has it before coding and a relay after decoding.

use std::sync::Arc;

use aggregate::{Job, Partial};
use arrow::array::{ArrayRef, AsArray, Int32Array, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::TimestampMicrosecondType;
use code::{DATA, PARITY, Position, Slice, WIDTH};
use pack::Packed;

use crate::definition::Home;
use crate::sheet::{LIMBS, Like};
use crate::{Bucket, Definition, Error, Names, Result, Sheet};

/// Bytes of keys in one symbol.
const WORD: usize = 7;
/// In a new sheet. A line takes its builder about 200 bytes however few cells it has, and a bulk load's stripe has fewer rows.
/// A stripe of small appends has half an hour of them, which is 300,000 lines by the minute with the most keys.
pub const MOST_LINES: usize = 400_000;

/// A cell is one key in one bucket. Its counters are never all zero.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cells {
    /// From a builder, only the keys that earlier builds lack.
    pub names: Names,
    pub(crate) buckets: Vec<Bucket>,
    pub(crate) numbers: Vec<u32>,
    /// By counter, then by cell.
    pub(crate) counters: Vec<Vec<i128>>,
}

impl Cells {
    /// The sheets of a new build, from the result of [`Definition::job`] and each sheet's keys so far.
    pub fn of(definition: &Definition, partial: Partial, job: &Job, known: &[Names]) -> Result<Vec<Cells>> {
        let (keys, states) = partial.into_parts();
        let (groups, mut keys) = (keys.len(), keys.to_arrays(&job.keys)?);
        let buckets: Vec<Bucket> = match keys.len() > definition.keys.len() {
            true => keys.remove(0).as_primitive::<TimestampMicrosecondType>().iter().collect(),
            false => vec![None; groups],
        };
        let (numbers, names) = known[0].number(&keys, groups)?;
        let mut sheets = vec![Cells { names, buckets, numbers, counters: Vec::new() }];
        for (home, states) in definition.homes().into_iter().zip(states) {
            let counters = states.counters()?;
            match home {
                Home::Dense { first, counters: count } => {
                    let dense = &mut sheets[0].counters;
                    dense.resize(first + count, vec![0; groups]);
                    counters
                        .iter()
                        .for_each(|it| dense[first + it.component as usize][it.group as usize] += it.value);
                }
                Home::Sparse { sheet } => {
                    let of_group = UInt32Array::from_iter_values(counters.iter().map(|it| it.group));
                    let components = Int32Array::from_iter_values(counters.iter().map(|it| it.component));
                    let keys = keys
                        .iter()
                        .map(|key| take(key, &of_group, None))
                        .chain([Ok(Arc::new(components) as ArrayRef)]);
                    let (numbers, names) = known[sheet]
                        .number(&keys.collect::<std::result::Result<Vec<_>, _>>()?, counters.len())?;
                    let buckets = counters.iter().map(|it| sheets[0].buckets[it.group as usize]).collect();
                    sheets.push(Cells {
                        names,
                        buckets,
                        numbers,
                        counters: vec![counters.iter().map(|it| it.value).collect()],
                    });
                }
            }
        }
        Ok(sheets)
    }

    pub fn count(&self) -> usize {
        self.numbers.len()
    }

    /// The sheet at every position.
    pub fn encode(&self) -> Result<[Sheet; WIDTH]> {
        let block = |cell: usize| (self.buckets[cell], self.numbers[cell] as usize / DATA);
        let mut order: Vec<usize> = (0..self.count()).collect();
        order.sort_unstable_by_key(|&cell| block(cell));
        let lines: Vec<&[usize]> = order.chunk_by(|&a, &b| block(a) == block(b)).collect();
        if lines.len() > MOST_LINES {
            return Err(Error::TooLong);
        }

        let mut buckets = Vec::new();
        for (end, line) in (1..).zip(&lines) {
            let bucket = self.buckets[line[0]];
            buckets.pop_if(|(last, _)| *last == bucket);
            buckets.push((bucket, end));
        }
        let mut shape = Sheet::default();
        shape.buckets = buckets.into();
        shape.blocks = Packed::encode(&lines.iter().map(|line| block(line[0]).1 as i64).collect::<Vec<_>>());
        let mut sheets: [Sheet; WIDTH] = std::array::from_fn(|_| shape.clone());

        for counter in &self.counters {
            for limb in 0..LIMBS {
                let mut lane: [Vec<i64>; DATA] = std::array::from_fn(|_| vec![0; lines.len()]);
                for (line, cells) in lines.iter().enumerate() {
                    for &cell in *cells {
                        lane[self.numbers[cell] as usize % DATA][line] += split(counter[cell])?[limb];
                    }
                }
                sheets.iter_mut().zip(codeword(&lane)).for_each(|(sheet, packed)| sheet.lanes.push(packed));
            }
        }

        let mut bytes = self.names.compress();
        if !bytes.is_empty() {
            let length = bytes.len() as u32;
            bytes.resize(bytes.len().next_multiple_of(DATA * WORD), 0);
            let word = |bytes: &[u8]| bytes.iter().rev().fold(0, |word, &byte| word << 8 | i64::from(byte));
            let tenth = |slice: usize| bytes.chunks(WORD).skip(slice).step_by(DATA).map(word).collect();
            let words = codeword(&std::array::from_fn(tenth));
            sheets.iter_mut().zip(words).for_each(|(sheet, words)| sheet.names.push((length, words)));
        }
        Ok(sheets)
    }

    /// Decodes the first ten of `sheets`, and checks the others against them.
    pub fn decode(sheets: &[(Position, &Sheet)]) -> Result<Cells> {
        let (ten, surplus) = sheets.split_first_chunk::<DATA>().ok_or(Error::Unlike)?;
        let (like, shape) = (Like::new(ten)?, ten[0].1);
        let targets: Vec<Position> =
            Slice::all().map(Slice::position).chain(surplus.iter().map(|extra| extra.0)).collect();
        let slices = |pick: &dyn Fn(&Sheet) -> &Packed| {
            let mut symbols = like.symbols(pick, &targets);
            let agrees = symbols
                .drain(DATA..)
                .zip(surplus)
                .all(|(expected, (_, sheet))| pick(sheet).to_vec() == expected);
            if agrees { Ok(symbols) } else { Err(Error::Unlike) }
        };
        if surplus.iter().any(|(_, sheet)| {
            (sheet.names.len(), sheet.lanes.len()) != (shape.names.len(), shape.lanes.len())
        }) {
            return Err(Error::Unlike);
        }

        let mut cells = Cells::default();
        for (chunk, (length, words)) in shape.names.iter().enumerate() {
            let slices = slices(&|sheet| &sheet.names[chunk].1)?;
            let mut bytes = Vec::with_capacity(words.len() * DATA * WORD);
            for line in 0..words.len() {
                slices.iter().for_each(|slice| bytes.extend_from_slice(&slice[line].to_le_bytes()[..WORD]));
            }
            cells.names.extend(bytes.get(..*length as usize).ok_or(Error::Unlike)?)?;
        }

        for first in (0..shape.lanes.len()).step_by(LIMBS) {
            let mut counter = vec![0i128; shape.lines() * DATA];
            for limb in (0..LIMBS).filter(|limb| !like.is_zero(first + limb)) {
                for (slice, symbols) in slices(&|sheet| &sheet.lanes[first + limb])?.into_iter().enumerate() {
                    for (sum, symbol) in counter.iter_mut().skip(slice).step_by(DATA).zip(symbols) {
                        let part = i128::from(symbol).checked_mul(1 << (32 * limb));
                        *sum = part.and_then(|part| sum.checked_add(part)).ok_or(Error::Overflow)?;
                    }
                }
            }
            cells.counters.push(counter);
        }

        let blocks = shape.blocks.to_vec();
        let mut kept = 0;
        for (bucket, lines) in shape.runs() {
            for cell in lines.start * DATA..lines.end * DATA {
                if cells.counters.iter().any(|counter| counter[cell] != 0) {
                    cells.counters.iter_mut().for_each(|counter| counter[kept] = counter[cell]);
                    cells.buckets.push(bucket);
                    cells.numbers.push((blocks[cell / DATA] as usize * DATA + cell % DATA) as u32);
                    kept += 1;
                }
            }
        }
        cells.counters.iter_mut().for_each(|counter| counter.truncate(kept));
        let names = cells.names.count();
        if cells.numbers.iter().all(|&number| (number as usize) < names) {
            Ok(cells)
        } else {
            Err(Error::Unlike)
        }
    }
}

fn split(mut value: i128) -> Result<[i64; LIMBS]> {
    let limbs = std::array::from_fn(|_| {
        let limb = value as i32;
        value = (value >> 32) + i128::from(limb < 0);
        i64::from(limb)
    });
    if value == 0 { Ok(limbs) } else { Err(Error::Overflow) }
}

fn codeword(data: &[Vec<i64>; DATA]) -> Vec<Packed> {
    let mut parity: [Vec<i64>; PARITY] = Default::default();
    code::encode(&data.each_ref().map(Vec::as_slice), &mut parity);
    data.iter().chain(&parity).map(|symbols| Packed::compress(symbols)).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::Reading;

    type Plain = BTreeMap<(Bucket, i32), i128>;

    fn build(plain: &Plain, known: &mut Names) -> [Sheet; WIDTH] {
        let keys = Int32Array::from_iter_values(plain.keys().map(|key| key.1));
        let (numbers, names) = known.number(&[Arc::new(keys)], plain.len()).unwrap();
        if names.count() > 0 {
            known.extend(&names.compress()).unwrap();
        }
        let buckets = plain.keys().map(|key| key.0).collect();
        Cells { names, buckets, numbers, counters: vec![plain.values().copied().collect()] }.encode().unwrap()
    }

    fn any_plain() -> impl Strategy<Value = Plain> {
        let value = prop_oneof![
            -3..3i128,
            any::<i64>().prop_map(i128::from),
            any::<i128>().prop_map(|wide| wide >> 10)
        ];
        prop::collection::btree_map((prop::option::of(0..5i64), 0..40i32), value, 0..60)
    }

    proptest! {
        #[test]
        fn folding_at_any_ten_positions_is_folding_in_the_clear(
            builds in prop::collection::vec(any_plain(), 1..4),
            positions in Just(Position::all().collect::<Vec<_>>()).prop_shuffle(),
            span in prop::option::of((0..3i64, 1..5i64)),
            by_time: bool,
        ) {
            let mut expected = Plain::new();
            for (&(bucket, key), value) in builds.iter().flatten() {
                if span.is_none_or(|(lo, hi)| bucket.is_some_and(|at| (lo..=hi).contains(&at))) {
                    *expected.entry((bucket.filter(|_| by_time), key)).or_default() += value;
                }
            }
            expected.retain(|_, value| *value != 0);

            let mut known = Names::default();
            let coded: Vec<_> = builds.iter().map(|plain| build(plain, &mut known)).collect();
            let reading = Reading { sheet: 0, counters: Some(vec![0]), width: by_time.then_some(1) };
            let fold = |position: &Position| {
                let sheets: Vec<_> = coded.iter().map(|build| (&build[usize::from(position.0)], span)).collect();
                Sheet::fold(&sheets, &reading).unwrap()
            };
            let folded: Vec<Sheet> = positions.iter().map(fold).collect();
            let replies: Vec<_> = positions.iter().copied().zip(&folded).collect();
            let cells = Cells::decode(&replies[..12]).unwrap();

            let keys = cells.names.arrays(&[expr::ValueType::Int]).unwrap();
            let key = |cell: usize| keys[0].as_primitive::<arrow::datatypes::Int32Type>().value(cells.numbers[cell] as usize);
            let got: Plain = (0..cells.count()).map(|cell| ((cells.buckets[cell], key(cell)), cells.counters[0][cell])).collect();
            prop_assert_eq!(got, expected);

            let rebuilt = Sheet::rebuild(replies.first_chunk().unwrap(), positions[13]).unwrap();
            let vectors = |sheet: &Sheet| sheet.lanes.iter().map(Packed::to_vec).collect::<Vec<_>>();
            prop_assert_eq!(vectors(&rebuilt), vectors(&folded[13]));
        }
    }

    #[test]
    fn a_surplus_sheet_of_other_counters_is_noticed() {
        let sheets = |value| build(&Plain::from([((None, 1), value)]), &mut Names::default());
        let (fresh, stale) = (sheets(5), sheets(4));
        let mut replies: Vec<_> = Position::all().zip(&fresh).take(DATA).collect();
        replies.push((Position(10), &stale[10]));
        assert!(matches!(Cells::decode(&replies), Err(Error::Unlike)));
    }
}
