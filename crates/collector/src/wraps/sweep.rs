//! Sees to it that every flow is settled in the end, however late its rows came and whichever listeners still run.
//!
//! The catalog's leader counts each table's notes by the hour, and looks at the flows of the hours that have changed. It keeps
//! those counts only in memory, so a new leader looks at all hours once. No right answer depends on there being one leader.

use std::collections::BTreeMap;
use std::time::Duration;

use layout::TableId;
use peer::Peer;
use prometheus_client::metrics::counter::Counter;
use tokio::time::{Instant, sleep, timeout};

use super::Turn;
use super::books::{Books, HOUR, PAGE, SLACK, Trouble};
use super::note::{self, CHECKS};
use crate::counters::{Counters, Loss, Seldom};
use crate::own_host::OwnHost;
use crate::record::Record;

const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// It rests so many times as long as it has worked, since analysts' queries come first.
const REST: u32 = 9;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const HOURS_AT_ONCE: usize = 24;
/// A listener's queue fills meanwhile. What is not done by then is left to the leader.
const WAIT_FOR_OVERTAKEN: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Progress {
    /// The catalog's snapshot before the hours were last counted.
    counted_at: Option<layout::Snapshot>,
    hours: BTreeMap<Option<i64>, [Option<i64>; 3]>,
    /// Those that are yet to be looked at. The latest to change are last.
    due: Vec<Option<i64>>,
}

/// Runs on every peer. Until a table has notes, it only looks at the peer's view.
pub async fn sweep(peer: Peer) {
    let (withdrawn, warnings) = (Counter::<u64>::default(), Seldom::default());
    let shown = withdrawn.clone();
    peer.add_metrics(move |registry| {
        if shown.get() > 0 {
            registry.register("listener_withdrawn", "Flows whose counts were taken back", shown.clone());
        }
    });
    let mut tables = BTreeMap::<TableId, Progress>::new();
    loop {
        let (began, mut known) = (Instant::now(), std::mem::take(&mut tables));
        let leads = peer.catalog().leader() == Some(peer.id());
        let all = if leads { Vec::from_iter(peer.catalog().view().tables().cloned()) } else { Vec::new() };
        for table in &all {
            let Some(books) = Books::of(&peer, table) else { continue };
            let progress = tables.entry(table.id).or_insert(known.remove(&table.id).unwrap_or_default());
            if let Err(why) = progress.advance(&books, &|flows| _ = withdrawn.inc_by(flows as u64)).await
                && warnings.is_due()
            {
                tracing::warn!(table = table.name, %why, "the wraps of flows' totals cannot be added yet");
            }
        }
        let worked = began.elapsed();
        sleep((worked * REST).clamp(LEAST_PAUSE, LONGEST_PAUSE.max(worked))).await;
    }
}

impl Progress {
    async fn advance(
        &mut self,
        books: &Books<'_>,
        withdrawn: &(dyn Fn(usize) + Sync),
    ) -> Result<(), Trouble> {
        let latest = Some(books.peer.catalog().latest().await.map_err(peer::Error::from)?);
        if self.counted_at != latest {
            let hours =
                BTreeMap::from_iter(books.hours().await?.into_iter().map(|[hour, rest @ ..]| (hour, rest)));
            let has_changed = |hour: &Option<i64>| hours.get(hour) != self.hours.get(hour);
            self.due.retain(|hour| !has_changed(hour));
            self.due.extend(hours.keys().copied().filter(has_changed));
            (self.counted_at, self.hours) = (latest, hours);
        }
        let mut some = self.due.split_off(self.due.len().saturating_sub(HOURS_AT_ONCE));
        some.sort_unstable();
        let has_giants =
            self.hours.values().any(|[.., least]| least.is_some_and(|it| it < -CHECKS.cast_signed()));
        let mut outcome = Ok(());
        for run in some.chunk_by(|one, next| one.map(|it| it + HOUR) == *next) {
            let period = run[0].map(|from| (from, from + run.len() as i64 * HOUR));
            let mut settled = settle_period(books, period, None, withdrawn).await;
            if has_giants {
                settled = settle_giants(books, period, withdrawn).await.and(settled);
            }
            if let Err(trouble) = settled {
                // They hold up no other hours.
                self.due.splice(..0, run.iter().copied());
                outcome = Err(trouble);
            }
        }
        outcome
    }
}

async fn settle_giants(
    books: &Books<'_>,
    period: Option<(i64, i64)>,
    withdrawn: &(dyn Fn(usize) + Sync),
) -> Result<(), Trouble> {
    let (mut giants, mut outcome) = (books.giants(None).await?, Ok(()));
    while !giants.is_empty() {
        outcome = settle_period(books, period, Some(&giants), withdrawn).await.and(outcome);
        giants = if giants.len() == PAGE { books.giants(giants.last().copied()).await? } else { Vec::new() };
    }
    outcome
}

async fn settle_period(
    books: &Books<'_>,
    period: Option<(i64, i64)>,
    giants: Option<&[i64]>,
    withdrawn: &(dyn Fn(usize) + Sync),
) -> Result<(), Trouble> {
    let (mut after, mut outcome) = (None, Ok(()));
    loop {
        let (keys, times): (Vec<_>, Vec<_>) = books.ended(period, giants, after).await?.into_iter().unzip();
        let Some(since) = times.into_iter().min() else { return outcome };
        outcome = books.settle(&books.unsettled(&keys, since).await?, since, withdrawn).await.and(outcome);
        if keys.len() < PAGE {
            return outcome;
        }
        after = keys.last().copied();
    }
}

/// For a batch that has just been committed. If a report in it changes the count of a flow that has ended, this adds the row
/// at once.
pub async fn settle_overtaken(batch: &[Record], peer: &Peer, table: &str, counters: &Counters) {
    let sighted = batch.iter().filter_map(|record| Some((record, record.flow()?.sighting.as_deref()?)));
    let late = Vec::from_iter(sighted.filter(|(_, sighting)| sighting.turn == Turn::Overtaken));
    let Some(start) = late.iter().map(|(_, sighting)| sighting.report.start).min() else { return };
    let own_host = OwnHost::of(peer.net().address());
    let mut keys = Vec::from_iter(late.iter().map(|(record, it)| note::key_of(record, it, &own_host)));
    keys.sort_unstable();
    keys.dedup();
    let settle = async {
        let table = peer.table(table).await.ok()?;
        // The last record may have a start that is rounded otherwise.
        let since = start.map(|start| start - 2 * SLACK);
        Books::of(peer, &table)?.settle(&keys, since, &|flows| counters.lose(Loss::Wrapped, flows)).await.ok()
    };
    _ = timeout(WAIT_FOR_OVERTAKEN, settle).await;
}
