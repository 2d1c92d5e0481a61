//! Fills the stand-ins' stashes before a query has to wait for that.
//!
//! A column's first rebuild moves ten times its bytes into four peers, and takes tens of times as long as its scan. The
//! next straggler will be in another group, and be asked for the same columns. So a stand-in that had to rebuild whole
//! columns tells its cell, and every other stand-in fetches its own stripes of them, in the background. A cell without
//! stragglers fetches nothing.
//!
//! A peer fetches only what it could be sent as a stand-in anyway, and the senders check that (invariant 1).

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Stripe, View};
use layout::{ColumnId, Family, Slice, SlotSet, Table, TableId};
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::decode::Order;
use crate::gather::{Errand, Purpose};
use crate::lanes::Want;
use crate::{Context, Reader, Result, Scan, stand_in_of};

/// A holder that is back within this was no straggler.
const LASTING: Duration = Duration::from_secs(1);
/// For how long the same advice is not given again.
const REPEAT_AFTER: Duration = Duration::from_secs(20);
/// Advice that reaches further back is given sooner, but not for every task of one query.
const WIDEN_AFTER: Duration = Duration::from_secs(2);
/// After each stripe it rests for this many times as long as that took, since every peer of the cell is fetching.
const REST: u32 = 8;

/// A stand-in had to rebuild these columns, for stripes that reach back to this time.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Advice {
    pub table: TableId,
    pub columns: Vec<ColumnId>,
    pub since: Option<i64>,
}

impl Request for Advice {
    type Reply = ();
    const NAME: &'static str = "rebuild.advice";
}

#[derive(Default)]
pub(crate) struct Prefetch(Mutex<State>);

#[derive(Default)]
struct State {
    /// The advice given or heard lately, and when.
    heard: BTreeMap<(TableId, ColumnId), (Option<i64>, Instant)>,
    /// What has not been followed yet.
    wanted: BTreeMap<(TableId, ColumnId), Option<i64>>,
    is_running: bool,
}

impl State {
    /// Leaves only what is news.
    fn hear(&mut self, advice: &mut Advice) {
        let &mut Advice { table, since, .. } = advice;
        self.heard.retain(|_, (_, when)| when.elapsed() < REPEAT_AFTER);
        advice.columns.retain(|&column| {
            let is_known = |&(known, when): &(_, Instant)| known <= since || when.elapsed() < WIDEN_AFTER;
            !self.heard.get(&(table, column)).is_some_and(is_known)
        });
        self.heard.extend(advice.columns.iter().map(|&column| ((table, column), (since, Instant::now()))));
    }
}

impl Context {
    pub(crate) fn since(&self) -> Option<i64> {
        self.scan.stripes.iter().filter_map(|name| self.view.stripe(name.id)).map(last_time).min().flatten()
    }
}

impl Reader {
    /// Tells the cell, unless the `holder` was done without for only a moment.
    pub(crate) async fn advise(self, mut advice: Advice, holder: PeerId) {
        self.net.ping(holder, Duration::ZERO);
        sleep(LASTING).await;
        let is_silent = self.net.is_down(holder) || self.net.unanswered(holder) >= LASTING;
        if !is_silent && !self.net.estimate(holder).has_slow_disk(&self.net.usual()) {
            return;
        }
        let view = self.catalog.view();
        self.prefetch.0.lock().hear(&mut advice);
        for peer in view.peers_of(view.cell()).filter(|peer| peer.up && !advice.columns.is_empty()) {
            let (net, peer, advice) = (self.net.clone(), peer.id, advice.clone());
            tokio::spawn(async move { net.within(REPEAT_AFTER, net.call(peer, advice)).await });
        }
    }

    pub(crate) async fn serve_advice(self, _: PeerId, mut advice: Advice) {
        let Some(table) = self.catalog.view().table_by_id(advice.table).cloned() else { return };
        advice.columns.retain(|column| usize::from(column.0) < table.schema.columns().len());
        let mut state = self.prefetch.0.lock();
        for &column in &advice.columns {
            let since = state.wanted.entry((advice.table, column)).or_insert(advice.since);
            *since = advice.since.min(*since);
        }
        state.hear(&mut advice);
        if !std::mem::replace(&mut state.is_running, true) {
            tokio::spawn(self.clone().follow_advice());
        }
    }

    async fn follow_advice(self) {
        let next = || {
            let mut state = self.prefetch.0.lock();
            state.is_running = !state.wanted.is_empty();
            state.is_running.then(|| std::mem::take(&mut state.wanted))
        };
        while let Some(wanted) = next() {
            let mut by_family: BTreeMap<(TableId, Family), Vec<_>> = BTreeMap::new();
            let view = self.catalog.view();
            for ((table, column), since) in wanted {
                // The table may have been dropped since, or the column given up by `recover`.
                let known =
                    view.table_by_id(table).and_then(|it| it.schema.columns().get(usize::from(column.0)));
                let Some(known) = known else { continue };
                by_family.entry((table, known.family)).or_default().push((column, since));
            }
            for ((table, family), columns) in by_family {
                let mut stripes: Vec<_> = view.stripes(table).filter(|stripe| stripe.closed).collect();
                stripes.sort_by_key(|stripe| std::cmp::Reverse(last_time(stripe)));
                for stripe in stripes {
                    let columns = columns.iter().filter(|&&(_, since)| since <= last_time(stripe));
                    let began = Instant::now();
                    // If it fails, a query will rebuild the stripe, and advise again.
                    if self.fetch(stripe, family, columns.map(|&(column, _)| column)).await != Ok(false) {
                        sleep((began.elapsed() * REST).min(WIDEN_AFTER)).await;
                    }
                }
            }
        }
    }

    /// Says whether there was anything to fetch.
    async fn fetch(
        &self,
        stripe: &Stripe,
        family: Family,
        columns: impl Iterator<Item = ColumnId>,
    ) -> Result<bool> {
        let (view, name) = (self.catalog.view(), stripe.name());
        let (Some(table), Some(scan)) = (view.table_by_id(stripe.table).cloned(), scan_of(&view, stripe))
        else {
            return Ok(false);
        };
        let target = Slice(0).position();
        if !self.stands_in(&table, &scan, family) || !self.stash.has_room() {
            return Ok(false);
        }
        let columns: Vec<_> =
            columns.filter(|&column| self.stash.find(&(name, target, column)).is_none()).collect();
        if columns.is_empty() {
            return Ok(false);
        }
        let context = Context { scan, view, table };
        let errand = Errand { avoid: SlotSet::EMPTY, purpose: Purpose::Prefetch, ..Errand::default() };
        let shapes = self.shapes(&context, &errand, |_| true).await?.into_iter().flatten().collect();
        let order = Order { context, family, target, shapes, wants: vec![Want { columns, rows: None }] };
        self.rebuild(order, &errand, false).await.map(|_| true)
    }

    /// Whether this peer is the first to be asked if a holder of the scan's one stripe is out.
    fn stands_in(&self, table: &Table, scan: &Scan, family: Family) -> bool {
        let diagonal = table.schema.diagonal();
        let slot = diagonal.parity_slots(family)[stand_in_of(scan.stripes[0].id)];
        scan.member(slot) == self.net.me() && diagonal.may_decode(slot, family)
    }
}

fn last_time(stripe: &Stripe) -> Option<i64> {
    stripe.summary.time.map(|(_, last)| last)
}

/// In the group where `view` has it.
fn scan_of(view: &View, stripe: &Stripe) -> Option<Scan> {
    let group = view.group(view.stripe(stripe.id)?.group)?;
    let stripes = vec![stripe.name()];
    Some(Scan {
        table: stripe.table,
        group: group.id,
        members: group.members,
        stripes,
        snapshot: stripe.last,
        altered: view.table_by_id(stripe.table)?.schema.altered(),
    })
}
