//! A tenth of a rollup's counters, or their parity: what one member keeps.
//!
//! The cut is by keys. Key number `n` is in slice `n % 10`, and a line is one bucket's *block* of
//! ten keys. Buckets and blocks are the same on all 14, so whatever lines they add up, the sums
//! are again a codeword. The keys themselves are coded as opaque words: no member can read them.

use std::ops::Range;
use std::sync::Arc;

use code::{DATA, Decoder, Position};
use layout::HOUR;
use pack::Packed;
use serde::{Deserialize, Serialize};

use crate::definition::DAY;
use crate::{Bucket, Error, Result};

/// A counter is four balanced limbs of 32 bits. That leaves room to add millions of them, and the
/// upper limbs are nearly always zero, which costs nothing.
pub(crate) const LIMBS: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sheet {
    /// Runs of keys in order of number: each one's length in bytes, and this position's words.
    pub(crate) names: Vec<(u32, Packed)>,
    /// In order, each with the line at which it ends. A builder's 14 sheets share them.
    pub(crate) buckets: Arc<[(Bucket, u32)]>,
    /// Each line's block, ascending within a bucket.
    pub(crate) blocks: Packed,
    /// [`LIMBS`] for each counter.
    pub(crate) lanes: Vec<Packed>,
    /// The same cells in buckets of this greater width: see [`Sheet::presum`].
    #[serde(skip)]
    wider: Option<(i64, Box<Sheet>)>,
}

/// Some of a sheet's buckets: those that start within a span, or all.
type Excerpt<'a> = (&'a Sheet, Option<(i64, i64)>);

/// A linear function of a sheet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub sheet: usize,
    /// The counters to keep, or `None` for all.
    pub counters: Option<Vec<usize>>,
    /// Buckets are added up to this width, or all into one.
    pub width: Option<i64>,
}

impl Reading {
    pub fn whole(sheet: usize) -> Reading {
        Reading { sheet, counters: None, width: Some(1) }
    }
}

impl Sheet {
    pub fn lines(&self) -> usize {
        self.blocks.len()
    }

    pub fn byte_len(&self) -> usize {
        let vectors = self.names.iter().map(|(_, words)| words).chain(&self.lanes).chain([&self.blocks]);
        vectors.map(Packed::byte_len).sum::<usize>()
            + size_of_val(&self.buckets[..])
            + self.wider.as_ref().map_or(0, |(_, wider)| wider.byte_len())
    }

    /// Adds up each hour's buckets and each day's, and keeps the sums beside them if they are far fewer. A fold of a week
    /// then adds some days, the odd hours and the odd minutes, and gives just what it would without them. They are
    /// neither stored nor sent.
    pub fn presum(&mut self) {
        self.presum_to(&[HOUR, DAY]);
    }

    fn presum_to(&mut self, widths: &[i64]) {
        let Some((&width, greater)) = widths.split_first() else { return };
        let lanes: Vec<usize> = (0..self.lanes.len()).collect();
        let would_join = self.buckets.iter().any(|&(bucket, _)| floor(bucket, width) != bucket);
        let sums = would_join.then(|| sum(&[(self, None)], &lanes, |bucket| floor(bucket, width)));
        match sums {
            Some(Ok(mut wider)) if wider.lines() * 2 < self.lines() => {
                wider.presum_to(greater);
                self.wider = Some((width, Box::new(wider)));
            }
            _ => self.presum_to(greater),
        }
    }

    /// The same cells as `span` has, in as few lines as can be, for a fold to the width `into`.
    fn fewest(&self, span: Option<(i64, i64)>, into: Option<i64>) -> Vec<Excerpt<'_>> {
        let fits = |(width, _): &&(i64, _)| into.is_none_or(|into| into % width == 0);
        let Some((width, wider)) = self.wider.as_ref().filter(fits) else { return vec![(self, span)] };
        let Some((lo, hi)) = span else { return wider.fewest(None, into) };
        let first = lo.div_euclid(*width) + i64::from(lo.rem_euclid(*width) > 0);
        let after = hi.saturating_add(1).div_euclid(*width);
        if first >= after {
            return vec![(self, span)];
        }
        let (from, until) = (first * width, after * width);
        let mut excerpts = wider.fewest(Some((from, until - 1)), into);
        excerpts.extend([(self, Some((lo, from - 1))), (self, Some((until, hi)))]);
        excerpts
    }

    /// The buckets that start within `span`, or all, each with its lines.
    fn runs_within(&self, span: Option<(i64, i64)>) -> impl Iterator<Item = (Bucket, Range<usize>)> {
        let places = span.map_or(0..self.buckets.len(), |(lo, hi)| {
            let first = self.buckets.partition_point(|&(bucket, _)| bucket < Some(lo));
            first..self.buckets.partition_point(|&(bucket, _)| bucket <= Some(hi))
        });
        let start = |place: usize| place.checked_sub(1).map_or(0, |before| self.buckets[before].1 as usize);
        places.map(move |place| (self.buckets[place].0, start(place)..start(place + 1)))
    }

    pub(crate) fn runs(&self) -> impl Iterator<Item = (Bucket, Range<usize>)> {
        self.runs_within(None)
    }

    /// Adds up the sheets of consecutive builds, at one position. Of each it takes the buckets that
    /// start within its span, or all of them; it takes the keys in any case.
    pub fn fold(sheets: &[Excerpt], reading: &Reading) -> Result<Sheet> {
        let all = sheets.first().map_or(0, |(sheet, _)| sheet.lanes.len());
        let lanes: Vec<usize> = match &reading.counters {
            Some(counters) => {
                counters.iter().flat_map(|counter| counter * LIMBS..(counter + 1) * LIMBS).collect()
            }
            None => (0..all).collect(),
        };
        let fewest: Vec<_> =
            sheets.iter().flat_map(|&(sheet, span)| sheet.fewest(span, reading.width)).collect();
        let sums = sum(&fewest, &lanes, |bucket| floor(bucket, reading.width?))?;
        Ok(Sheet {
            names: sheets.iter().flat_map(|(sheet, _)| sheet.names.iter().cloned()).collect(),
            ..sums
        })
    }

    /// The sheet at `target`, from like sheets at ten other positions.
    pub fn rebuild(ten: &[(Position, &Sheet); DATA], target: Position) -> Result<Sheet> {
        let like = Like::new(ten)?;
        let vector = |pick: &dyn Fn(&Sheet) -> &Packed| Packed::encode(&like.symbols(pick, &[target])[0]);
        let first = ten[0].1;
        let name =
            |(chunk, (bytes, _)): (usize, &(u32, Packed))| (*bytes, vector(&|sheet| &sheet.names[chunk].1));
        Ok(Sheet {
            names: first.names.iter().enumerate().map(name).collect(),
            lanes: (0..first.lanes.len()).map(|lane| vector(&|sheet| &sheet.lanes[lane])).collect(),
            buckets: first.buckets.clone(),
            blocks: first.blocks.clone(),
            wider: None,
        })
    }
}

fn floor(bucket: Bucket, width: i64) -> Bucket {
    bucket.map(|at| at.saturating_sub(at.rem_euclid(width)))
}

/// A sheet with no names, in which each cell is added to the bucket that `into` gives for its own.
fn sum(excerpts: &[Excerpt], lanes: &[usize], into: impl Fn(Bucket) -> Bucket) -> Result<Sheet> {
    let mut sources: Vec<Source> = Vec::new();
    let mut runs: Vec<(Bucket, usize, Range<usize>)> = Vec::new();
    for &(sheet, span) in excerpts {
        let taken: Vec<_> = sheet.runs_within(span).collect();
        let (Some((_, first)), Some((_, last))) = (taken.first(), taken.last()) else { continue };
        let (lines, mut blocks) = (first.start..last.end, Vec::new());
        sheet.blocks.decode(lines.clone(), &mut blocks);
        runs.extend(taken.into_iter().map(|(bucket, run)| {
            (into(bucket), sources.len(), run.start - lines.start..run.end - lines.start)
        }));
        sources.push(Source { sheet, lines, targets: blocks });
    }
    runs.sort_by_key(|run| run.0);
    let (buckets, blocks) = aim(&runs, &mut sources);
    let lanes = lanes.iter().map(|&lane| add(&sources, lane, blocks.len())).collect::<Result<_>>()?;
    Ok(Sheet { lanes, blocks: Packed::encode(&blocks), buckets: buckets.into(), ..Sheet::default() })
}

/// The lines that a fold takes from one sheet.
struct Source<'a> {
    sheet: &'a Sheet,
    lines: Range<usize>,
    /// Each line's block at first, and then the line of the result that it is added to.
    targets: Vec<i64>,
}

/// Lays out the result's buckets and blocks, and points every source line at its line there.
fn aim(runs: &[(Bucket, usize, Range<usize>)], sources: &mut [Source]) -> (Vec<(Bucket, u32)>, Vec<i64>) {
    const UNSEEN: i64 = -1;
    let widest =
        sources.iter().flat_map(|source| &source.targets).max().map_or(0, |&block| block as usize + 1);
    let mut line_of = vec![UNSEEN; widest];
    let (mut buckets, mut blocks) = (Vec::new(), Vec::new());
    for together in runs.chunk_by(|a, b| a.0 == b.0) {
        let start = blocks.len();
        for (_, source, run) in together {
            for &block in &sources[*source].targets[run.clone()] {
                if std::mem::replace(&mut line_of[block as usize], 0) == UNSEEN {
                    blocks.push(block);
                }
            }
        }
        blocks[start..].sort_unstable();
        (start..).zip(&blocks[start..]).for_each(|(line, &block)| line_of[block as usize] = line as i64);
        for (_, source, run) in together {
            sources[*source].targets[run.clone()]
                .iter_mut()
                .for_each(|target| *target = line_of[*target as usize]);
        }
        blocks[start..].iter().for_each(|&block| line_of[block as usize] = UNSEEN);
        buckets.push((together[0].0, blocks.len() as u32));
    }
    (buckets, blocks)
}

fn add(sources: &[Source], lane: usize, lines: usize) -> Result<Packed> {
    let (mut sums, mut symbols) = (Vec::new(), Vec::new());
    for source in sources {
        let packed = source.sheet.lanes.get(lane).ok_or(Error::Unlike)?;
        if packed.is_zero() {
            continue;
        }
        sums.resize(lines, 0i64);
        symbols.clear();
        packed.decode(source.lines.clone(), &mut symbols);
        for (&target, &symbol) in source.targets.iter().zip(&symbols) {
            let sum = &mut sums[target as usize];
            let Some(more) = sum.checked_add(symbol) else { return Err(Error::Overflow) };
            *sum = more;
        }
    }
    Ok(if sums.is_empty() { Packed::zeros(lines) } else { Packed::encode(&sums) })
}

/// Ten sheets that have the same lines.
pub(crate) struct Like<'a> {
    ten: &'a [(Position, &'a Sheet); DATA],
    decoder: Decoder,
}

impl<'a> Like<'a> {
    pub fn new(ten: &'a [(Position, &'a Sheet); DATA]) -> Result<Self> {
        let first = ten[0].1;
        let chunks = |sheet: &'a Sheet| sheet.names.iter().map(|(bytes, words)| (*bytes, words.len()));
        let like = |&(_, sheet): &(Position, &'a Sheet)| {
            (&sheet.buckets, &sheet.blocks, sheet.lanes.len())
                == (&first.buckets, &first.blocks, first.lanes.len())
                && chunks(sheet).eq(chunks(first))
                && sheet.lanes.iter().all(|lane| lane.len() == first.lines())
        };
        if !ten.iter().all(like) {
            return Err(Error::Unlike);
        }
        Ok(Like { ten, decoder: Decoder::new(ten.map(|(position, _)| position)) })
    }

    pub fn is_zero(&self, lane: usize) -> bool {
        self.ten.iter().all(|(_, sheet)| sheet.lanes[lane].is_zero())
    }

    /// One of the sheets' vectors, at each of `targets`.
    pub fn symbols(&self, pick: &dyn Fn(&Sheet) -> &Packed, targets: &[Position]) -> Vec<Vec<i64>> {
        let inputs = self.ten.map(|(_, sheet)| pick(sheet).to_vec());
        let at = |&target: &Position| match self.ten.iter().position(|(position, _)| *position == target) {
            Some(input) => inputs[input].clone(),
            None => {
                let mut symbols = Vec::new();
                self.decoder.rebuild(target, &inputs.each_ref().map(Vec::as_slice), &mut symbols);
                symbols
            }
        };
        targets.iter().map(at).collect()
    }
}

#[cfg(test)]
mod tests {
    use layout::MINUTE;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sums_of_hours_and_days_change_no_fold(
            steps in prop::collection::vec(prop::option::weighted(0.98, -400..400i64), 700..1500),
            step in prop::sample::select(vec![5 * MINUTE, HOUR]),
            ends in prop::option::of([-420..420i64, -420..420i64]),
            open: [bool; 2],
            width in prop::option::of(prop::sample::select(vec![1, HOUR, DAY])),
        ) {
            let steps = std::collections::BTreeSet::from_iter(steps);
            // Two lines to a bucket, one of whose blocks varies.
            let blocks: Vec<i64> = steps.iter().flat_map(|at| [0, 1 + at.unwrap_or(0).rem_euclid(3)]).collect();
            let plain = Sheet {
                buckets: steps.iter().map(|at| at.map(|at| at * step)).zip((2..).step_by(2)).collect(),
                lanes: vec![Packed::encode(&(1..=blocks.len() as i64).map(|line| line * line).collect::<Vec<_>>())],
                blocks: Packed::encode(&blocks),
                ..Sheet::default()
            };
            let mut summed = plain.clone();
            summed.presum();
            let levels = std::iter::successors(Some(&summed), |sheet| Some(&*sheet.wider.as_ref()?.1)).count();
            prop_assert_eq!(levels, if step == HOUR { 2 } else { 3 });
            let span = ends.map(|[lo, hi]| {
                (if open[0] { i64::MIN } else { lo * step }, if open[1] { i64::MAX } else { hi * step - 1 })
            });
            let fold = |sheet| Sheet::fold(&[(sheet, span)], &Reading { width, ..Reading::whole(0) });
            prop_assert_eq!(fold(&summed).unwrap(), fold(&plain).unwrap());
        }
    }
}
