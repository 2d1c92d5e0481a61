//! Choosing the builds to cut expired cells from.
//!
//! This only frees room. No answer waits for it, since every query leaves out what is under its table's floor, and a
//! trimmed build lacks only buckets that end there. Its keys stay, because later builds use their numbers.

use std::ops::Range;

use catalog::{Build, Rollup, Run, View};
use layout::Summary;

use super::cover::NO_TIME;
use crate::plan::Span;

/// A build is trimmed once one in so many of its stripes is gone. So each cell is rewritten about that many times.
const WORTH_IT: usize = 4;
/// A member has all that goes into a trim in its memory.
const MOST_PARTS: usize = 4;

/// One build to take the place of several.
pub(super) struct Trim {
    pub parts: Range<usize>,
    /// It keeps the buckets that start within this.
    pub span: Span,
    pub runs: Vec<Run>,
    pub stripes: usize,
    pub summary: Summary,
}

impl Trim {
    /// Builds whose stripes are all gone are folded together, and into the next if that is worth trimming too.
    pub fn due(view: &View, rollup: &Rollup, width: i64) -> Option<Trim> {
        let floor = view.retention(rollup.table).map(|it| it.floor).filter(|&floor| floor > i64::MIN)?;
        let chain = view.chain(rollup.id);
        // Only what lies under the floor is ever deleted.
        let is_whole = |build: &Build| build.summary.time.is_some_and(|(first, _)| first >= floor);
        let left = |build: &Build| {
            if is_whole(build) { build.stripes } else { view.stripes_left(rollup.table, build) }
        };
        let counts: Vec<_> = chain.iter().map(|build| (build.stripes, left(build))).collect();
        let parts = choose(&counts)?;
        let (mut runs, mut stripes, mut summary) = (Vec::new(), 0, Summary::default());
        for run in &chain[parts.end - 1].runs {
            let mut kept = None;
            for stripe in view.stripes_among(rollup.table, run.ids()) {
                kept.get_or_insert(Run::from(stripe.id)).last = stripe.id;
                stripes += 1;
                summary.merge(&stripe.summary);
            }
            runs.extend(kept);
        }
        let span = match stripes == 0 {
            true => NO_TIME,
            false => (floor.saturating_sub(floor.rem_euclid(width)), i64::MAX),
        };
        // A bucket that the floor cuts may still count rows of stripes that are gone, and the summary must cover those.
        let times = chain[parts.clone()].iter().filter_map(|build| build.summary.time);
        let hull = times.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        summary.time = hull.map(|(lo, hi)| (lo.max(span.0), hi.min(span.1))).filter(|(lo, hi)| lo <= hi);
        Some(Trim { parts, span, runs, stripes, summary })
    }
}

/// Given how many stripes each build lists, and how many of them are left. Only the last that it chooses has any left.
fn choose(counts: &[(usize, usize)]) -> Option<Range<usize>> {
    let is_worth_it = |&(listed, left): &(usize, usize)| (listed - left) * WORTH_IT >= listed;
    (0..counts.len()).find_map(|first| {
        let spent = counts[first..].iter().take(MOST_PARTS).take_while(|(_, left)| *left == 0).count();
        let next = counts.get(first + spent).filter(|next| spent < MOST_PARTS && is_worth_it(next));
        let parts = first..first + spent + next.iter().count();
        let frees_any = parts.len() > 1 || counts[parts.clone()].iter().any(|(listed, left)| left < listed);
        frees_any.then_some(parts)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spent_builds_are_folded_and_nothing_is_trimmed_twice() {
        assert_eq!(choose(&[(8, 8), (8, 7)]), None);
        assert_eq!(choose(&[(8, 6), (8, 6)]), Some(0..1));
        assert_eq!(choose(&[(0, 0), (8, 0), (8, 3), (8, 0)]), Some(0..3));
        assert_eq!(choose(&[(0, 0), (8, 8), (0, 0), (2, 2)]), None);
        assert_eq!(choose(&[(0, 0), (1, 1), (0, 0), (0, 0), (2, 2)]), Some(2..4));
        assert_eq!(choose(&[(1, 0); 9]), Some(0..4));
    }
}
