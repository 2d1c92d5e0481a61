//! Gets the rows and columns of one slice within this peer's reach, and queues work on them.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use aggregate::{Between, Job};
use expr::Expr;
use host::Priority;
use layout::{ColumnId, Digest, FamilySet, Slice, Slot, SlotSet, StripeId, Table};
use net::PeerId;
use pack::Selection;
use rebuild::{Fetching, Local, ReadError};
use tokio::time::timeout;

use super::pace::Pace;
use super::source::Source;
use super::steps::{LEFT, count};
use super::timed::Timed;
use crate::error::{Failure, unable};
use crate::plan::{Needs, Reach, SMALL_STEP, STRIPE_ROWS, fits};
use crate::protocol::{Done, Effort, Origin, Portion, Rows, Size};
use crate::quorum::digest_of;
use crate::{Node, Route};

/// The most that one step may bring here.
const MOST_FETCHED_BYTES: usize = 128 << 20;
/// A step of fewer rows and stripes than these is tried on the I/O thread.
const FEW_ROWS: usize = 16_384;
pub(super) const FEW_STRIPES: usize = 64;
/// About how long a relay takes to write to a whole cell.
const NEWS_ON_THE_WAY: Duration = Duration::from_millis(10);

/// The rows that the coded route leaves of a portion.
#[derive(Clone)]
pub(super) struct Found {
    pub rows: Rows,
    /// Whether the times of some must be looked at.
    pub has_edges: bool,
}

impl Portion {
    /// A lead's step may overtake the changes that the relay has sent to this peer. They come sooner than a pull's would.
    pub async fn await_news(&self, node: &Node) {
        let needed = self.share.scan.needed_view();
        if node.catalog.view().snapshot() < needed && !self.origin.options.background {
            _ = timeout(NEWS_ON_THE_WAY, node.catalog.heard_of(needed)).await;
        }
    }

    pub fn needs<'a>(&self, table: &'a Table) -> Needs<'a> {
        Needs { schema: &table.schema, hourly: self.hourly }
    }

    /// Tells a task from all others, in whichever round it is asked. A kept result is found by it, so it must cover all
    /// that the result depends on. The patterns name every field, so that a new one does not compile until it is judged.
    pub fn name(&self, job: &Job) -> Digest {
        // What is left out says only who does the work, and when.
        let Portion { origin, share, slice, hourly, part, avoid: _, size: _ } = self;
        let Origin { claim, round: _, options: _ } = origin;
        digest_of(&(claim.query, job, share, slice, hourly, part))
    }

    /// Shared by a task and the first of the parts that it may be cut into.
    pub fn key(&self) -> (StripeId, Slice, u8) {
        (self.share.scan.stripes.first().map_or(StripeId(0), |name| name.id), self.slice, self.part)
    }

    /// Refuses a request whose portion, expressions or ranges name what the table or the share does not have.
    pub fn check<'e>(
        &self,
        table: &Table,
        expressions: impl IntoIterator<Item = &'e Expr>,
        ranges: &[Between],
    ) -> Result<(), Failure> {
        self.share.check(table)?;
        let sound = Slice::all().any(|slice| slice == self.slice) && fits(table, expressions, ranges);
        sound.then_some(()).ok_or_else(|| unable("a step does not fit its table"))
    }

    /// The same portion, for a peer that is asked because `out` did not answer.
    pub fn without(&self, out: &[PeerId]) -> Portion {
        let slots = Slot::all().zip(self.share.scan.members).filter(|(_, peer)| out.contains(peer));
        Portion { avoid: self.avoid.union(slots.map(|(slot, _)| slot).collect()), ..self.clone() }
    }

    /// Whether `peer` is the holder of just these `families`, and is not known to be out.
    pub fn is_awaited_from(&self, peer: PeerId, table: &Table, families: FamilySet) -> bool {
        let holds =
            |slot| families.iter().any(|family| table.schema.diagonal().holder(family, self.slice) == slot);
        families.len() == 1
            && self.share.scan.slot_of(peer).is_some_and(|slot| holds(slot) && !self.avoid.contains(slot))
    }

    pub fn avoided(&self) -> impl Iterator<Item = PeerId> {
        self.avoid.iter().map(|slot| self.share.scan.member(slot))
    }

    /// The members that a step over `families` should do without, if it can.
    pub fn avoid_for(&self, table: &Table, families: FamilySet) -> SlotSet {
        let holders = families.iter().map(|family| table.schema.diagonal().holder(family, self.slice));
        self.avoid.union(holders.filter(|_| !self.origin.options.allows(Route::TwoPhase)).collect())
    }

    /// The lines that this member's directories put in the portion with a `wanted` reach.
    pub(super) fn derive(&self, local: &Local, wanted: &[Reach]) -> Result<Vec<Selection>, Failure> {
        let lines = |(stripe, fragment): (usize, &store::Fragment)| {
            if wanted == [Reach::Edge] && !self.share.cuts[stripe].ragged {
                return Ok(Selection::default());
            }
            let directory = fragment.directory().map_err(unable)?;
            let visible = local.visible_zones(fragment, &directory)?;
            Ok(self.share.lines(stripe, &directory, fragment.zones(), visible, self.slice, wanted))
        };
        local.fragments.iter().enumerate().map(lines).collect()
    }

    /// What this member's own directories show of a small portion at an end of the window, if it has the fragments.
    ///
    /// Late rows put an end into every stripe of the day after it. But a zone of one late row has it in the first slice, so
    /// most tasks of a dashboard have no row, and need nothing more than this.
    pub(super) async fn find_here(&self, node: &Node, relay: PeerId) -> Option<Found> {
        if self.size != Size::Small || !self.share.cuts.iter().any(|cut| cut.ragged) {
            return None;
        }
        let (portion, local) = (self.clone(), node.reader.local(&self.share.scan, relay).await.ok()?);
        self.check(&local.table, [], &[]).ok()?;
        let find = move || {
            let rows = portion.derive(&local, LEFT)?;
            let has_edges = count(&rows) > 0 && count(&portion.derive(&local, &[Reach::Edge])?) > 0;
            Ok::<_, Failure>(Found { rows: Arc::new(rows), has_edges })
        };
        self.urgently(node, find).await.ok()
    }

    /// Every other stand-in would wait as long for the absent members, only to find the same.
    fn failure(&self, node: &Node, error: ReadError) -> Failure {
        let scan = &self.share.scan;
        match error {
            ReadError::TooFew { .. }
                if scan.stripes.iter().any(|name| node.has_left(scan.group, name.id)) =>
            {
                tracing::debug!(group = %scan.group, "a stripe has moved from under a step");
                Failure::Moved
            }
            ReadError::TooLarge if scan.stripes.len() > 1 => Failure::Lengthy { stripes: scan.stripes.len() },
            error => error.into(),
        }
    }

    fn priority(&self, rows: usize) -> Priority {
        let rows = rows as u64 + STRIPE_ROWS * self.share.cuts.len() as u64;
        match () {
            () if self.origin.options.background => Priority::Background,
            () if rows < SMALL_STEP && self.size != Size::Costly => Priority::Urgent,
            () => Priority::Scan(self.origin.claim),
        }
    }

    /// Does `work` ahead of the scans, and on this thread if the portion is small enough. It may be begun twice.
    pub(super) async fn urgently<T: Send + 'static>(
        &self,
        node: &Node,
        work: impl Fn() -> T + Send + 'static,
    ) -> T {
        if self.size == Size::Small && self.share.cuts.len() <= FEW_STRIPES && !self.origin.options.background
        {
            node.host.compute_small(work).await
        } else {
            node.host.compute(Priority::Urgent, work).await
        }
    }

    fn pace(&self, node: &Node) -> (Pace, impl Send + use<>) {
        let (pace, waiting) = Pace::new(node, self.share.cuts.len(), &self.origin);
        let is_a_scan = self.size != Size::Small && !self.origin.options.background;
        (pace, (waiting, is_a_scan.then(|| node.scanning.begin(self.origin.claim))))
    }

    /// Like [`Portion::with_columns`], for the rows that [`Portion::derive`] finds. The effort counts them.
    pub(super) async fn with_derived<T: Send + 'static>(
        &self,
        node: &Node,
        local: Local,
        columns: Vec<ColumnId>,
        wanted: &'static [Reach],
        work: impl Fn(&Source, Rows) -> Result<T, Failure> + Send + Sync + 'static,
    ) -> Result<Done<T>, Failure> {
        let (portion, table, (pace, _waiting)) = (self.clone(), local.table.clone(), self.pace(node));
        let held = local.slice(self.slice, &columns, self.uses_mirrors());
        let source = held.map(|data| Source { table: table.clone(), columns: columns.clone(), data, pace });
        let work = Arc::new(work);
        let at_once = work.clone();
        let begin = move || {
            let rows = Arc::new(portion.derive(&local, wanted)?);
            let found = count(&rows);
            // A holder goes straight on with a small step, which takes less time than changing threads twice.
            let is_small =
                portion.priority(found) == Priority::Urgent && (found < FEW_ROWS || !host::is_in_haste());
            let Some(source) = source.as_ref().filter(|_| is_small) else {
                return Ok((found, ControlFlow::Continue(rows)));
            };
            let (spare, rebuilt) = (source.data.reads_mirrors().then(|| rows.clone()), source.data.rebuilt());
            match (at_once(source, rows), spare) {
                (Err(Failure::Missing(_)), Some(rows)) => Ok((found, ControlFlow::Continue(rows))),
                (value, _) => value.map(|value| (found, ControlFlow::Break((value, rebuilt)))),
            }
        };
        let (found, next) = self.urgently(node, begin).await?;
        let mut done = match next {
            ControlFlow::Break((value, rebuilt)) => {
                Done { value, effort: Effort { rebuilt, ..Effort::default() } }
            }
            ControlFlow::Continue(rows) => {
                self.with_columns(node, table, columns, rows, move |source, rows| work(source, rows)).await?
            }
        };
        done.effort.rows = found as u64;
        Ok(done)
    }

    /// Gets `columns` of `rows` within this peer's reach, and does `work` on them. It may be begun twice.
    pub(super) async fn with_columns<T: Send + 'static>(
        &self,
        node: &Node,
        table: Arc<Table>,
        columns: Vec<ColumnId>,
        rows: Rows,
        work: impl Fn(&Source, Rows) -> Result<T, Failure> + Send + Sync + 'static,
    ) -> Result<Done<T>, Failure> {
        let work = Arc::new(work);
        let attempt = |uses_mirrors, rows| {
            let work = work.clone();
            self.attempt(node, table.clone(), columns.clone(), rows, uses_mirrors, move |source, rows| {
                work(source, rows)
            })
        };
        let is_mirrored =
            |name| columns.iter().any(|&column| node.reader.has_mirror(name, self.slice, column));
        let may_mirror = self.uses_mirrors() && !self.is_held_here(node, &table, &columns);
        // Work changes the rows in place unless they are shared.
        let spare = (may_mirror && self.share.scan.stripes.iter().any(is_mirrored)).then(|| rows.clone());
        match (attempt(spare.is_some(), rows).await, spare) {
            // A rotten mirror is only a miss.
            (Err(Failure::Missing(_)), Some(rows)) => attempt(false, rows).await,
            (done, _) => done,
        }
    }

    /// Not if the query has asked for the rebuilt route.
    pub(super) fn uses_mirrors(&self) -> bool {
        self.origin.options.allows(Route::TwoPhase)
    }

    /// Whether this peer mirrors all these columns of one of the stripes.
    pub(super) fn is_mirrored(&self, node: &Node, stripe: usize, columns: &[ColumnId]) -> bool {
        columns.iter().all(|&column| {
            self.share
                .scan
                .stripes
                .get(stripe)
                .is_some_and(|name| node.reader.has_mirror(name, self.slice, column))
        })
    }

    /// Whether this peer mirrors some column that the job reads, in every stripe. Its partners are taken to have as much.
    pub(super) fn is_at_a_mirror(&self, node: &Node, table: &Table, job: &Job) -> bool {
        let has_all = |&column: &ColumnId| {
            self.share.scan.stripes.iter().all(|name| node.reader.has_mirror(name, self.slice, column))
        };
        self.uses_mirrors() && self.columns(table, job).iter().any(has_all)
    }

    fn is_held_here(&self, node: &Node, table: &Table, columns: &[ColumnId]) -> bool {
        let holder = |&id| table.schema.diagonal().holder(table.schema.column(id).family, self.slice);
        columns.iter().all(|id| self.share.scan.member(holder(id)) == node.net.me())
    }

    async fn attempt<T: Send + 'static>(
        &self,
        node: &Node,
        table: Arc<Table>,
        columns: Vec<ColumnId>,
        rows: Rows,
        uses_mirrors: bool,
        work: impl Fn(&Source, Rows) -> Result<T, Failure> + Send + Sync + 'static,
    ) -> Result<Done<T>, Failure> {
        let families = self.needs(&table).families_of(columns.iter().copied());
        let fetch_divisor = self.origin.options.fetch_divisor.map_or(1, |divisor| divisor.get().into());
        if !families.is_empty() && !self.is_awaited_from(node.net.me(), &table, families) {
            let is_here = |stripe| uses_mirrors && self.is_mirrored(node, stripe, &columns);
            crate::memory::to_fetch(&rows, is_here, fetch_divisor)?;
        }
        let avoid = self.avoid_for(&table, families);
        let found = count(&rows);
        let claim = matches!(self.priority(found), Priority::Scan(_)).then_some(self.origin.claim);
        let how = Fetching { avoid, claim, most_bytes: MOST_FETCHED_BYTES / fetch_divisor, uses_mirrors };
        let fetching = Timed::begin(self, "fetch", node.net.me());
        let data = node.reader.slice(&self.share.scan, self.slice, &columns, &rows, how).await;
        drop(fetching);
        let _timed = Timed::begin(self, "scan", node.net.me());
        let data = data.map_err(|error| self.failure(node, error))?;
        let mut effort = Effort { traffic: node.traffic(), rebuilt: data.rebuilt(), ..Effort::default() };
        effort.traffic.add(data.helpers().collect());
        let (pace, _waiting) = self.pace(node);
        let source = Source { table, columns, data, pace };
        let value = match self.priority(found) {
            Priority::Urgent if found < FEW_ROWS => {
                self.urgently(node, move || work(&source, rows.clone())).await
            }
            priority => node.host.compute(priority, move || work(&source, rows)).await,
        }?;
        Ok(Done { value, effort })
    }
}
