//! Exact quantiles, by asking for finer and finer histograms of the bucket that holds the rank.

use serde::{Deserialize, Serialize};

use super::pages::check_groups;
use super::{Locator, Question, Scatter};
use crate::state::{State, Tallier, Tally, log_buckets};
use crate::{Error, Job, Keys, Kind, Measure, Partial, Result};

/// The groups in one round share so many buckets, within these limits for each.
const BUCKETS_IN_ALL: u64 = 1 << 16;
const FEWEST_BUCKETS: u64 = 16;
const MOST_BUCKETS: u64 = 2048;
/// A window of so many words is not worth another round.
const MOST_WORDS: u64 = 8192;
const MOST_WINDOWS: usize = 8192;

/// Asks for a histogram of one group's values from `lo` to `hi`, in buckets `2^shift` wide.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Window {
    hash: u64,
    lo: i64,
    hi: i64,
    shift: u32,
}

/// What is known of a group's quantile: it is the `rank`th of the `count` values from `lo` to `hi`.
#[derive(Clone, Copy)]
pub(crate) struct Search {
    pub rank: u64,
    pub count: u64,
    pub lo: i64,
    pub hi: i64,
}

impl Search {
    /// Narrows the `searches` of integers or decimals to one bucket each of their `sketch`, which has the same values.
    pub fn narrow_all(searches: &mut [Option<Search>], sketch: &Tally) -> Result<()> {
        check_groups(sketch, searches.len())?;
        let ranks = Vec::from_iter(searches.iter().map(|search| search.map(|search| search.rank)));
        let (found, totals) = (sketch.seek(&ranks, &sketch.values.words), sketch.totals(searches.len()));
        for (group, search) in searches.iter_mut().enumerate() {
            let Some(search) = search else { continue };
            let (entry, rank) =
                found[group].filter(|_| totals[group] == search.count).ok_or(Error::Mismatch)?;
            let (bucket, count) = (sketch.values.words[entry as usize], sketch.counts[entry as usize]);
            let (lo, hi) = (search.first_from(bucket), search.first_from(bucket.saturating_add(1)) - 1);
            let word = |word: i128| i64::try_from(word).ok().filter(|_| lo <= hi).ok_or(Error::Mismatch);
            *search = Search { rank, count, lo: word(lo)?, hi: word(hi)? };
        }
        Ok(())
    }

    /// The first of its words that is in this bucket or a later one, or else the word after its last.
    fn first_from(self, bucket: i64) -> i128 {
        let (mut lo, mut end) = (i128::from(self.lo), i128::from(self.hi) + 1);
        while lo < end {
            let middle = lo.midpoint(end).min(end - 1);
            if log_buckets::of_integer(middle as i64 as f64) < bucket {
                lo = middle + 1
            } else {
                end = middle
            }
        }
        lo
    }

    /// It may have a `share` of all buckets.
    fn window(self, hash: u64, share: u64) -> Window {
        let buckets = share.clamp(FEWEST_BUCKETS, MOST_BUCKETS);
        // Only buckets in use are sent, so the last few values can be told apart at once.
        let shift = if self.count <= buckets || self.hi.abs_diff(self.lo) < share.min(MOST_WORDS) {
            0
        } else {
            64 - (self.hi.abs_diff(self.lo) / buckets).leading_zeros()
        };
        Window { hash, lo: self.lo, hi: self.hi, shift }
    }
}

impl Measure {
    /// For one that keeps the values of an exact quantile, a sketch of them that can say where to look.
    pub(crate) fn sketch_of_ranks(&self) -> Option<Measure> {
        let is_exact = self.argument.as_ref().is_some_and(|it| it.ty.scale().is_some() && it.ty.fits_word());
        (self.kind == Kind::Ranks && is_exact).then(|| Measure { kind: Kind::LogBuckets, ..self.clone() })
    }
}

impl Job {
    /// The same job, whose first round also takes the place of its quantiles' first histograms. With keys, the sketches
    /// could be far larger than the other states.
    pub(crate) fn with_sketches_of_ranks(mut self) -> Job {
        let sketches =
            self.measures.iter().filter(|_| self.keys.is_empty()).filter_map(Measure::sketch_of_ranks);
        let lacking = Vec::from_iter(sketches.filter(|sketch| !self.measures.contains(sketch)));
        self.measures.extend(lacking);
        self
    }
}

pub(super) fn histograms(partial: &Partial, measure: usize, windows: &[Window]) -> Result<Partial> {
    let Some(State::Ranks(ranks)) = partial.states.get(measure) else { return Err(Error::Mismatch) };
    let window_of =
        |hash: u64| windows.binary_search_by_key(&hash, |window| window.hash).map(|found| windows[found]);
    let closed = Window { hash: 0, lo: 1, hi: 0, shift: 0 };
    let windows: Vec<Window> =
        partial.keys.hashes().into_iter().map(|hash| window_of(hash).unwrap_or(closed)).collect();
    let mut tallier = Tallier::default();
    let open = windows.iter().filter(|window| window.lo <= window.hi);
    let (lo, hi) = open.fold((i64::MAX, i64::MIN), |(lo, hi), window| (lo.min(window.lo), hi.max(window.hi)));
    for (mut groups, mut buckets) in ranks.between(lo, hi) {
        let mut inside = 0;
        for row in 0..groups.len() {
            let (group, value) = (groups[row], buckets[row]);
            let window = &windows[group as usize];
            (groups[inside], buckets[inside]) =
                (group, (value.wrapping_sub(window.lo) as u64 >> window.shift) as i64);
            inside += usize::from((window.lo <= value) & (value <= window.hi));
        }
        tallier.add(&groups[..inside], &buckets[..inside]);
    }
    Ok(partial.only(tallier.finish()))
}

/// Narrows each group's search to one word.
pub(crate) async fn refine(
    scatter: &dyn Scatter,
    job: &Job,
    measure: usize,
    keys: &Keys,
    mut searches: Vec<Option<Search>>,
) -> Result<Vec<Option<i64>>> {
    let (hashes, mut locator) = (keys.hashes(), Locator::new(keys)?);
    loop {
        let open = searches.iter().enumerate().filter_map(|(group, search)| Some((group, (*search)?)));
        let mut open: Vec<_> = open.filter(|(_, search)| search.lo < search.hi).take(MOST_WINDOWS).collect();
        if open.is_empty() {
            return Ok(searches.into_iter().map(|search| search.map(|search| search.lo)).collect());
        }
        // Of groups whose hashes collide, only one is served in a round.
        open.sort_by_key(|&(group, _)| hashes[group]);
        open.dedup_by_key(|&mut (group, _)| hashes[group]);
        let share = BUCKETS_IN_ALL / open.len() as u64;
        let windows: Vec<_> =
            open.iter().map(|&(group, search)| search.window(hashes[group], share)).collect();
        let ask = Question::Histograms { measure, windows: windows.clone() }.into();
        let tally = locator.tally(scatter.scatter(job, &ask).await?.partial)?;

        let ranks: Vec<_> = searches.iter().map(|search| search.map(|search| search.rank)).collect();
        let order: Vec<u64> = tally.values.words.iter().map(|&bucket| bucket as u64).collect();
        let (found, totals) = (tally.seek(&ranks, &order), tally.totals(keys.len()));
        for ((group, search), window) in open.into_iter().zip(windows) {
            let (entry, rank) =
                found[group].filter(|_| totals[group] == search.count).ok_or(Error::Mismatch)?;
            let lo = window.lo.wrapping_add_unsigned(order[entry as usize] << window.shift);
            let hi = window.hi.min(lo.saturating_add_unsigned((1 << window.shift) - 1));
            searches[group] = Some(Search { rank, count: tally.counts[entry as usize], lo, hi });
        }
    }
}
