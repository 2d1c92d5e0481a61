//! What `--alter` adds to a run: an operator who changes the table's retention under load, and adds a column.

use futures::future::join;
use layout::MINUTE;
use net::PeerId;

use crate::table::{ADD_COLUMN, NAME, Question};
use crate::world::{Millis, World};

impl World {
    async fn set_retention(&self, minutes: i64) -> bool {
        self.history.borrow_mut().retentions.push((self.now(), minutes * MINUTE));
        self.execute(self.any_peer(), &format!("ALTER TABLE {NAME} SET (retention = '{minutes} minutes')"))
            .await
    }

    pub async fn operator(&self, until: Millis) {
        if self.clocks.is_some() {
            join(self.change_retention(until), self.add_column(until)).await;
        }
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
            self.set_retention(self.dice.pick(&[20, 45, 70, 130])).await;
        }
        if self.dice.one_in(2) {
            self.history.borrow_mut().retentions.push((self.now(), i64::MAX));
            self.execute(self.any_peer(), &format!("ALTER TABLE {NAME} RESET (retention)")).await;
        }
    }

    /// Nothing may be left of the table, in the catalog or on any disk.
    pub async fn let_all_expire(&self, replaced: &[PeerId]) -> Result<(), String> {
        let Some(clocks) = &self.clocks else { return Ok(()) };
        self.eventually("the retention is short", async || self.set_retention(1).await.then_some(())).await?;
        // A minority of a cell's clocks may expire nothing, and the dead count. The operator removes no more of
        // them than it takes for the clocks that are not behind to be over half.
        let timely = self.running().into_iter().filter(|&peer| !clocks.is_behind(peer)).count();
        for &peer in replaced.iter().take((self.peers().count() + 1).saturating_sub(2 * timely)) {
            let removed = async || self.remove(self.any_running(), peer).await.then_some(());
            self.eventually("a peer that is gone is removed", removed).await?;
        }
        let no_stripes = async || self.status(self.any_running()).await.filter(|it| it.stripes.total == 0);
        self.eventually("the catalog has no stripes", no_stripes).await?;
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
