//! The loop that compares the mirrors that this peer has with those that it should have, and fetches the rest.
//!
//! Nobody hands out this work, and nothing about it is stored. So a restart, a move, a repair and a rotten file are all the
//! same case. A holder that is out is waited for: a mirror is never rebuilt, which would move ten slices ahead of any job.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use catalog::View;
use futures::future::join_all;
use host::Priority;
use layout::{ColumnId, Digest, Snapshot};
use net::PeerId;
use store::{StoreError, Worth};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

use super::Coverage;
use super::copy::Mirror;
use super::plan::{Wanted, wanted};
use crate::{Reader, Scan};

/// Each from another holder, so that a slow one keeps no other waiting.
const COPIES_AT_ONCE: usize = 3;
/// With fewer to fetch, the columns that queries read would hardly come sooner by themselves.
const BACKLOG: usize = 64;
/// A peer that lacks no more than one mirror in so many counts as having them.
const FEW_LACKING: u64 = 32;
/// A pass that has taken so long makes way for one that knows of newer stripes.
const LONG_PASS: Duration = Duration::from_secs(10);
/// After a pass that left some behind.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LAST_RETRY: Duration = Duration::from_secs(15);
/// Stripes also grow old, and move away.
const LOOK_AGAIN: Duration = Duration::from_secs(60);

/// What calls for a new pass at once: the store's changes, which tables there are, and how many stripes. A peer that has
/// just started may have all its fragments before its view has their stripes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Basis(u64, Digest);

/// Some columns that this peer lacks.
struct Gap {
    of: Wanted,
    worth: Worth,
}

impl Reader {
    pub(super) fn basis(&self) -> Basis {
        let view = self.catalog.view();
        let stripes = [view.all_stripes().len(), view.unsealed_stripes().len(), view.moving_stripes().len()];
        let tables = view.tables().flat_map(|table| [table.id.0, table.schema.altered().0]);
        Basis(
            self.store.mirror_changes(),
            tables.chain(stripes.map(|it| it as u64)).fold(Digest::EMPTY, Digest::mix),
        )
    }

    pub(crate) async fn keep_mirrors(self) {
        self.store.remove_former_mirrors().await;
        if self.mirrors.settings.copies == 0 {
            return;
        }
        let (mut retry, mut due, mut seen) = (FIRST_RETRY, Instant::now(), Snapshot::default());
        loop {
            let (coverage, basis) = *self.mirrors.coverage.lock();
            let (view, is_complete) = (self.catalog.view(), coverage.kept == coverage.wanted);
            let is_due = due <= Instant::now() && (!is_complete || view.snapshot() != seen);
            if self.mirrors() > 0 && (is_due || basis != self.basis()) {
                seen = view.snapshot();
                let has_kept_some = self.pass(view).await;
                let (now, _) = *self.mirrors.coverage.lock();
                retry =
                    if has_kept_some || now != coverage { FIRST_RETRY } else { LAST_RETRY.min(retry * 2) };
                due = Instant::now() + if now.kept == now.wanted { LOOK_AGAIN } else { retry };
            }
            if self.store.has_dead_mirrors() {
                self.store.sweep_mirrors().await;
            }
            sleep_until(self.host.next_tick()).await;
        }
    }

    /// Says whether it has kept anything.
    async fn pass(&self, view: Arc<View>) -> bool {
        self.store.check_mirrors_if_suspect().await;
        self.mirrors.queried.lock().retain(|&(table, _)| view.table_by_id(table).is_some());
        let (basis, reader, planned) = (self.basis(), self.clone(), view.clone());
        let (coverage, gaps, from_day) =
            self.host.compute(Priority::Background, move || reader.find_gaps(&planned)).await;
        *self.mirrors.coverage.lock() = (coverage, basis);
        self.announce_mirrors(from_day);

        let (only_queried, before) = (gaps.len() > BACKLOG, self.store.mirror_bytes());
        let mut by_holder = BTreeMap::<PeerId, Vec<Gap>>::new();
        gaps.into_iter().for_each(|gap| by_holder.entry(gap.of.holder).or_default().push(gap));
        let turns = Semaphore::new(COPIES_AT_ONCE);
        let fills = by_holder.values().map(|gaps| self.fill_from_holder(&view, gaps, only_queried, &turns));
        let outdated = async {
            sleep(LONG_PASS).await;
            while self.basis() == basis {
                sleep_until(self.host.next_tick()).await;
            }
        };
        tokio::select! {
            biased;
            _ = join_all(fills) => {}
            () = outdated => {}
        }
        self.announce_mirrors(from_day);
        self.store.mirror_bytes() > before
    }

    /// Relays then give this peer a share of large scans, and it has to rebuild what it lacks of those.
    fn announce_mirrors(&self, from_day: i64) {
        let (Coverage { wanted, kept, .. }, _) = *self.mirrors.coverage.lock();
        self.net.set_mirrored_from((kept > 0 && wanted - kept <= wanted / FEW_LACKING).then_some(from_day));
    }

    /// Gives up the mirrors that are no longer wanted, and lists what can be fetched now, the worthiest first.
    /// The day is that of [`wanted`].
    fn find_gaps(&self, view: &View) -> (Coverage, Vec<Gap>, i64) {
        let now = self.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
        let (mut wanted, from_day) = wanted(view, self.net.me(), self.mirrors.settings, now);
        // A file with appends that the catalog has lost is like no other member's.
        wanted.retain(|it| self.store.sealed_name(it.stripe.id).is_none_or(|own| it.stripe.is_all_of(&own)));
        self.store.retain_mirrors(&BTreeSet::from_iter(wanted.iter().map(|it| (it.stripe.id, it.slice))));

        let (mut coverage, mut gaps) =
            (Coverage { wanted: wanted.len() as u64, ..Coverage::default() }, Vec::new());
        for of in wanted {
            let (has_none, lacking) = self.lacking(view, &of);
            *if lacking.is_empty() { &mut coverage.kept } else { &mut coverage.pending } += 1;
            if !lacking.is_empty() && of.is_due && self.store.is_sealed(of.stripe.id) {
                let worth = Worth { is_first: of.rank == 0, may_be_queried: has_none, minute: of.minute };
                gaps.push(Gap { of, worth });
            }
        }
        gaps.sort_by_key(|gap| Reverse((gap.worth, gap.of.stripe.id)));
        (coverage, gaps, from_day)
    }

    /// Whether the mirror has no column yet, and those that it lacks.
    fn lacking(&self, view: &View, of: &Wanted) -> (bool, Vec<ColumnId>) {
        let schema = &view.table_by_id(of.table).expect("the plan is of this view").schema;
        let kept = self.store.mirrored_columns(of.stripe.id, of.slice);
        let lacking = schema.ids().filter(|id| schema.column(*id).family == of.family && !kept.contains(id));
        (kept.is_empty(), lacking.collect())
    }

    async fn fill_from_holder(&self, view: &View, gaps: &[Gap], only_queried: bool, turns: &Semaphore) {
        for (at, gap) in gaps.iter().enumerate() {
            let _turn = turns.acquire().await;
            if !view.is_up(gap.of.holder) || self.net.health(gap.of.holder).is_silent() {
                return;
            }
            match self.fill(view, gap, only_queried && gap.worth.may_be_queried).await {
                Filled::Wholly => {
                    let (coverage, _) = &mut *self.mirrors.coverage.lock();
                    (coverage.kept, coverage.pending) = (coverage.kept + 1, coverage.pending - 1);
                }
                Filled::NotYet => {}
                Filled::HolderIsOut => return,
                Filled::NoRoom => return self.mirrors.coverage.lock().0.pending -= (gaps.len() - at) as u64,
            }
        }
    }

    async fn fill(&self, view: &View, Gap { of, worth }: &Gap, only_queried: bool) -> Filled {
        let (began, (_, columns)) = (Instant::now(), self.lacking(view, of));
        let (table, group) =
            view.table_by_id(of.table).zip(view.group(of.group)).expect("the plan is of this view");
        let own = self.store.sealed_name(of.stripe.id).filter(|own| of.stripe.is_all_of(own));
        let own = own.and_then(|name| self.store.fragment(&name).ok());
        // A fragment of another slot is about to be replaced.
        let Some(own) = own.filter(|own| group.slot_of(self.net.me()) == Some(own.slot())) else {
            return Filled::NotYet;
        };
        let scan = Scan {
            table: table.id,
            group: group.id,
            members: group.members,
            stripes: vec![*own.name()],
            snapshot: view.snapshot(),
            altered: table.schema.altered(),
        };
        let (asked, request) = (columns.len(), Mirror { scan, slice: of.slice, columns, only_queried });
        let copied = match self.copy_from_holder(request, own.lines()).await {
            Some(Ok(copied)) => copied,
            Some(Err(error)) => {
                tracing::debug!(stripe = %of.stripe.id, holder = %of.holder, %error, "a mirror could not be fetched");
                return Filled::NotYet;
            }
            None => return Filled::HolderIsOut,
        };
        let bytes: usize = copied.lanes.iter().map(|(_, lane)| lane.byte_len()).sum();
        let kept = self.store.keep_mirror(&own, of.slice, &copied.columns, copied.lanes, *worth).await;
        // A low priority keeps it behind the queries of both peers, but not behind others on the same link.
        let rate = f64::from(self.mirrors.settings.mib_s.max(1)) * f64::from(1 << 20) / COPIES_AT_ONCE as f64;
        sleep_until(began + Duration::from_secs_f64(bytes as f64 / rate)).await;
        match kept {
            Ok(()) if copied.columns.len() == asked => Filled::Wholly,
            Ok(()) => Filled::NotYet,
            Err(StoreError::Full | StoreError::Disk(_)) => Filled::NoRoom,
            Err(error) => {
                tracing::debug!(stripe = %of.stripe.id, %error, "a mirror could not be kept");
                Filled::NotYet
            }
        }
    }
}

enum Filled {
    Wholly,
    /// In part, or not at all.
    NotYet,
    HolderIsOut,
    /// Or the disk fails.
    NoRoom,
}
