//! What `--alter` adds to a run: an operator who changes the table's retention under load, and adds a column.

use futures::future::join;
use layout::{MINUTE, Snapshot};
use net::PeerId;

use crate::clients::{PATIENCE, run_dated};
use crate::table::{ADD_COLUMN, NAME, PACE, Question};
use crate::world::{Millis, World};

impl World {
    /// With no `minutes` it is reset.
    async fn set_retention(&self, minutes: Option<i64>) -> bool {
        let period = minutes.map_or(i64::MAX, |minutes| minutes * MINUTE);
        let restoration = {
            let mut history = self.history.borrow_mut();
            history.retentions.push((self.now(), period));
            let known = history.answers().map(|(_, answer)| answer.snapshot.0).max().unwrap_or(0);
            history.retentions.iter().any(|&(_, earlier)| earlier < period).then(|| {
                history.restorations.push(Snapshot(known + 1)..=Snapshot(u64::MAX));
                history.restorations.len() - 1
            })
        };
        let change =
            minutes.map_or("RESET (retention)".into(), |it| format!("SET (retention = '{it} minutes')"));
        // A draw for the ticket would change the faults of every seed.
        let ticket = self.history.borrow().retentions.len() as u64;
        let alter = |peer| run_dated(peer, format!("ALTER TABLE {NAME} {change}"), ticket);
        let Some(Ok(answer)) = self.request(self.any_peer(), PATIENCE, alter).await else { return false };
        if let Some(place) = restoration {
            self.history.borrow_mut().restorations[place] = answer.snapshot..=answer.snapshot;
        }
        true
    }

    pub async fn operator(&self, until: Millis) -> Result<(), String> {
        if let Some(period) = self.trash_period {
            return self.make_slips(period, until).await;
        }
        if self.has_writers {
            return self.write_in_other_ways(until).await;
        }
        if self.clocks.is_some() {
            join(self.change_retention(until), self.add_column(until)).await;
        }
        Ok(())
    }

    async fn add_column(&self, until: Millis) {
        self.sleep(self.dice.roll(0..8000)).await;
        while self.now() < until && !self.has_drops.get() {
            self.has_drops.set(self.execute(self.any_peer(), ADD_COLUMN).await);
            self.sleep(200).await;
        }
    }

    /// Half of the operators end by keeping what is left. Otherwise rows expire all through the repairs that follow.
    async fn change_retention(&self, until: Millis) {
        while let wait = self.dice.roll(100..5000)
            && self.now() + wait < until
        {
            self.sleep(wait).await;
            self.set_retention(Some(self.dice.pick(&[20, 45, 70, 130]))).await;
        }
        if self.dice.one_in(2) {
            self.set_retention(None).await;
        }
    }

    /// From then on, all peers have counted the time. Most would not do, since a detector goes by those that answer it.
    fn counted_since(&self) -> Millis {
        let start = |peer| {
            let site = self.site(peer);
            site.process.as_ref().map_or(site.last_placed, |it| it.placed.unwrap_or(self.now()))
        };
        // A jump is measured with the delay of its tick, so one that is undone leaves a little lead.
        let last_jump = self.history.borrow().wrong_clocks.last().map_or(0, |span| span.end);
        self.peers().map(start).fold(last_jump, Millis::max)
    }

    /// Nothing may be left of the table, in the catalog or on any disk.
    pub async fn let_all_expire(&self, replaced: &[PeerId]) -> Result<(), String> {
        const LAGS: &str = "expiry lags";
        let Some(clocks) = &self.clocks else { return Ok(()) };
        self.eventually("the retention is short", async || self.set_retention(Some(1)).await.then_some(()))
            .await?;
        if !self.history.borrow().lost.is_empty() {
            self.change("RESUME EXPIRY").await?;
            // Attempts that were cut short in a group which was given up look like rows of peers that are not listed.
            let status = self.eventually("a status", async || self.status(self.any_running()).await).await?;
            let unreadable = status.salvage.map_or(0, |salvage| salvage.unreadable_rows);
            if unreadable > self.history.borrow().unacknowledged_rows() {
                return Err(format!(
                    "{unreadable} rows count as unreadable, which is more than were cut short"
                ));
            } else if unreadable > 0 {
                self.change("PURGE TRASH").await?;
            }
        }
        // Time that nobody could count, as in a blackout, delays expiry by its length.
        let delay = async || {
            let status = self.eventually("a status", async || self.status(self.any_running()).await).await?;
            let lead = status.clock_lead_seconds.max(0) as Millis * 1000 / Millis::from(PACE);
            match self.counted_since() {
                since if lead > since => {
                    Err(format!("{LAGS} by {lead} ms, but all peers have run since {since}"))
                }
                _ => Ok(lead),
            }
        };
        // A jump is undone only once over half of the clocks show that, and the dead count. Until then nothing may expire.
        let witnesses = self.running().into_iter().filter(|&peer| !clocks.is_ahead(peer)).count();
        let has_jumped = !self.history.borrow().wrong_clocks.is_empty();
        let known = match delay().await {
            Err(why) if why.starts_with(LAGS) && has_jumped && 2 * witnesses <= self.peers().count() => {
                return self.answer(self.any_running(), Question::CENSUS, None).await.map(drop);
            }
            known => known?,
        };
        self.sleep(known).await;
        // A minority of a cell's clocks may expire nothing, and the dead count. The operator removes no more of
        // them than it takes for the clocks that are not behind to be over half.
        let timely = self.running().into_iter().filter(|&peer| !clocks.is_behind(peer)).count();
        for &peer in replaced.iter().take((self.peers().count() + 1).saturating_sub(2 * timely)) {
            let removed = async || self.remove(self.any_running(), peer).await.then_some(());
            self.eventually("a peer that is gone is removed", removed).await?;
        }
        // No time purges the rows that a search has found since the others were restored.
        let no_stripes = async || {
            let status = self.status(self.any_running()).await?;
            for entry in status.trash.iter().filter(|it| ["given_up", "uncertain"].contains(&it.cause)) {
                self.change(&format!("PURGE TABLE {} ID {}", entry.table, entry.id)).await.ok()?;
            }
            Some(status).filter(|it| it.stripes.total == 0)
        };
        if let Err(overdue) = self.eventually("the catalog has no stripes", &no_stripes).await {
            // The delay shows only with the first tick after a blackout.
            self.sleep(delay().await?.saturating_sub(known)).await;
            no_stripes().await.ok_or(overdue)?;
        }
        self.answer(self.any_running(), Question::CENSUS, None).await?;
        let has_data = |peer| {
            let file = self.site(peer).disk.sizes().into_keys().find(|name| is_data(name));
            file.inspect(|file| tracing::debug!(%peer, file, "still on disk")).is_some()
        };
        let no_files = async || (!self.running().into_iter().any(has_data)).then_some(());
        self.eventually("no disk has a fragment or a rollup", no_files).await
    }
}

fn is_data(file: &str) -> bool {
    file.starts_with("fragments/") || file.starts_with("rollups/")
}
