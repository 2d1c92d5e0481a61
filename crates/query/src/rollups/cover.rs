//! Choosing a rollup for a cell's stripes, and reading it.
//!
//! A build is read in the *hole*: the whole buckets within the window, and those that the window
//! cuts only beyond the build's rows. The stripes answer for the rest.

use std::sync::Arc;

use aggregate::Partial;
use catalog::{Build, BuildId, Group, RollupId, Run, View};
use host::Priority;
use layout::{Position, Slot, Table};
use rollup::{Cells, Definition, Fit, Sheet};

use super::Read;
use crate::error::{Failure, unable};
use crate::merge::Gathered;
use crate::partials;
use crate::plan::{Span, contains, overlaps, share_of};
use crate::protocol::{Done, Effort, Round};
use crate::quorum::{Quorum, digest_of, first_ten};
use crate::relay::{Relay, Sought, Stretch, Wanted};
use crate::report::{Decoding, Report, Route};

/// One relay decodes a cell in about the time that a group's members scan this many rows.
const ROWS_FOR_A_CELL: u64 = 50;
/// This many cells take less time than the messages of a scan, however few its rows.
const FREE_CELLS: u64 = 20_000;

/// Weighing a rollup takes a pass over a wave of stripes, so other work gets a turn after so many.
const WEIGHED_AT_ONCE: usize = 16;

/// Replies this small are decoded in less time than it takes to wake another thread.
const INLINE_BYTES: usize = 1 << 10;

pub(super) const NO_TIME: Span = (0, -1);

/// A rollup that can serve the job exactly.
pub(crate) struct Candidate {
    id: RollupId,
    name: String,
    definition: Arc<Definition>,
    fit: Arc<Fit>,
}

impl Candidate {
    pub fn all(view: &View, table: &Table, round: &Round) -> Vec<Candidate> {
        let allowed = !round.origin.options.no_rollups && round.origin.options.allows(Route::Coded);
        let rollups = view.rollups().filter(|rollup| allowed && rollup.table == table.id);
        let candidate = |rollup: &catalog::Rollup| {
            let definition = Arc::new(Definition::from_bytes(&rollup.definition)?);
            let fit = Arc::new(Fit::new(&definition, &round.job, table)?);
            Some(Candidate { id: rollup.id, name: rollup.name.clone(), definition, fit })
        };
        rollups.take_while(|_| host::checkpoint(0).is_ok()).filter_map(candidate).collect()
    }
}

pub(crate) struct Cover<'a> {
    candidate: &'a Candidate,
    keeper: &'a Group,
    builds: Vec<(BuildId, Option<Span>)>,
    /// In order, each with the span that is read of its build.
    runs: Vec<(Run, Option<Span>)>,
    stripes: usize,
    cells: u64,
    window: Option<Span>,
}

impl<'a> Cover<'a> {
    /// The rollup that saves the most work, if any saves some.
    pub async fn best(
        relay: &'a Relay<'_>,
        view: &'a View,
        sought: &Sought,
        unreadable: &[RollupId],
    ) -> Option<Cover<'a>> {
        let candidates = relay.rollups.iter().filter(|candidate| !unreadable.contains(&candidate.id));
        let worth = |candidate| {
            let cover = Cover::new(relay, view, candidate)?;
            let rows = sought.about(|stripe| cover.rows_of(stripe));
            let saved = (rows + FREE_CELLS * ROWS_FOR_A_CELL).checked_sub(cover.cells * ROWS_FOR_A_CELL)?;
            (rows > 0).then_some((saved, cover))
        };
        let mut best = None;
        for (place, candidate) in candidates.enumerate() {
            if place % WEIGHED_AT_ONCE == WEIGHED_AT_ONCE - 1 {
                tokio::task::yield_now().await;
            }
            best = best.into_iter().chain(worth(candidate)).max_by_key(|(saved, _)| *saved);
        }
        best.map(|(_, cover)| cover)
    }

    fn new(relay: &Relay, view: &'a View, candidate: &'a Candidate) -> Option<Cover<'a>> {
        let (window, keeper, chain) =
            (relay.bounds.time, view.keeper(candidate.id)?, view.chain(candidate.id));
        let mut cover =
            Cover { candidate, keeper, builds: Vec::new(), runs: Vec::new(), stripes: 0, cells: 0, window };
        // A build's keys are numbered on from those before it, so only a prefix can be read.
        let seen = chain.iter().take_while(|build| build.last <= relay.round.snapshot);
        let first_wanted = |rows: Span| window.map_or(rows.0, |window| window.0.max(rows.0));
        let is_served = |rows| first_wanted(rows) >= candidate.fit.since();
        let seen = seen.take_while(|build| build.summary.time.is_none_or(is_served));
        let span_of =
            |build: &Build| window.map(|window| hole(&candidate.definition, window, build.summary.time));
        let mut builds: Vec<(&Build, _)> = seen.map(|build| (&**build, span_of(build))).collect();
        let has_cells = |&(build, span): &(&Build, _)| share_of(1, build.summary.time, span) > 0;
        let has_keys =
            |build: &Build| candidate.fit.readings().iter().any(|it| build.sheets[it.sheet].names > 0);
        builds.truncate(builds.iter().rposition(has_cells)? + 1);
        builds.retain(|build| has_cells(build) || has_keys(build.0));
        for (build, span) in builds {
            cover.builds.push((build.id, span));
            // The others are read only for their keys, and cover no stripe that is wanted.
            if window.is_none_or(|window| build.summary.time.is_some_and(|time| overlaps(window, time))) {
                cover.runs.extend(build.runs.iter().map(|&run| (run, span)));
                cover.stripes += build.stripes;
            }
            for reading in candidate.fit.readings() {
                let size = build.sheets[reading.sheet];
                let joined = |width: i64| (width / candidate.definition.width) as u64;
                let apart = reading
                    .width
                    .map_or(0, |width| u64::from(size.lines) * code::DATA as u64 / joined(width));
                cover.cells += u64::from(size.names) + share_of(apart, build.summary.time, span);
            }
        }
        cover.runs.sort_unstable();
        Some(cover)
    }

    pub fn rollup(&self) -> RollupId {
        self.candidate.id
    }

    fn span_of(&self, stripe: &Wanted) -> Option<Span> {
        Run::find(&self.runs, |&(run, _)| run, stripe.name.id)
            .map_or(Some(NO_TIME), |place| self.runs[place].1)
    }

    fn clip(&self, (lo, hi): Span) -> Span {
        self.window.map_or((lo, hi), |window| (lo.max(window.0), hi.min(window.1)))
    }

    /// Whether [`Cover::rest_of`] surely leaves nothing of any of them.
    pub fn has_all_of(&self, Stretch { run, time }: &Stretch) -> bool {
        let place = Run::find(&self.runs, |&(run, _)| run, run.first);
        place.map(|place| self.runs[place]).is_some_and(|(own, span)| {
            run.last <= own.last
                && span.is_none_or(|span| time.is_some_and(|time| contains(span, self.clip(time))))
        })
    }

    /// What is left for the stripe itself to answer, if anything.
    pub fn rest_of(&self, stripe: &Wanted) -> Option<Wanted> {
        match (self.span_of(stripe)?, stripe.summary.time.map(|time| self.clip(time))) {
            (span, Some(time)) if contains(span, time) => None,
            // Also if all its rows lie beside the hole, since they are then as few as if some did not.
            (span, Some(_)) if span.0 <= span.1 => Some(Wanted { hole: Some(span), ..stripe.clone() }),
            _ => Some(stripe.clone()),
        }
    }

    fn rows_of(&self, stripe: &Wanted) -> u64 {
        share_of(stripe.summary.rows, stripe.summary.time, self.span_of(stripe))
    }

    pub async fn read(&self, relay: &Relay<'_>) -> Result<Gathered, Failure> {
        let readings = self.candidate.fit.readings().to_vec();
        let read = Read { group: self.keeper.id, builds: self.builds.clone(), readings };
        let Round { origin, job, ask, .. } = relay.round;
        let (name, mut report) = (digest_of(&(origin.claim.query, job, &read)), Report::default());
        let noted = &mut report;
        let decode = async |_| {
            let Done { value, effort } = self.decode(relay, &read, noted).await?;
            Ok(Done { value: value.into(), effort })
        };
        let ask = &Arc::new(ask.locally());
        let done = partials::answer(relay.node, name, origin, job, ask, decode).await?;
        report.count(Route::Coded, done.effort.rows);
        Ok(Gathered::of(done.value, report))
    }

    async fn decode(
        &self,
        relay: &Relay<'_>,
        read: &Read,
        report: &mut Report,
    ) -> Result<Done<Partial>, Failure> {
        let fit = self.candidate.fit.clone();
        let quorum = first_ten(relay.node, self.keeper, read).await;
        let quorum = quorum.map_err(|_| unable("too few members have the rollup"))?;
        report.note(Decoding {
            group: self.keeper.id,
            rollup: Some(self.candidate.name.clone()),
            stripes: self.stripes,
            decoded: quorum.decoded(),
            parity: quorum.decoded().iter().filter(|&slot| position(slot).slice().is_none()).collect(),
            checked: quorum.checked(),
        });
        let is_quick = quorum.0[0].1.iter().map(Sheet::byte_len).sum::<usize>() < INLINE_BYTES;
        let decode = move || fit.partial(&decode(&quorum)?).map_err(unable);
        let (partial, rows) =
            if is_quick { decode() } else { relay.node.host.compute(Priority::Urgent, decode).await }?;
        Ok(Done { value: partial, effort: Effort { rows, ..Effort::default() } })
    }
}

fn hole(definition: &Definition, window: Span, rows: Option<Span>) -> Span {
    let Some(rows) = rows else { return NO_TIME };
    let (from_first, to_last) = (window.0 <= rows.0, rows.1 <= window.1);
    let open = |(lo, hi): Span| (if from_first { i64::MIN } else { lo }, if to_last { i64::MAX } else { hi });
    definition.buckets_within(open(window)).map_or(NO_TIME, open)
}

/// Sheets have no families, so they are not rotated.
pub(super) fn position(slot: Slot) -> Position {
    Position(slot.0)
}

/// The replies to one reading, with their positions.
pub(super) fn codeword(quorum: &Quorum<Vec<Sheet>>, reading: usize) -> Vec<(Position, &Sheet)> {
    quorum.0.iter().filter_map(|(slot, sheets)| Some((position(*slot), sheets.get(reading)?))).collect()
}

pub(super) fn decode(quorum: &Quorum<Vec<Sheet>>) -> Result<Vec<Cells>, Failure> {
    (0..quorum.0[0].1.len())
        .map(|reading| Cells::decode(&codeword(quorum, reading)).map_err(unable))
        .collect()
}
