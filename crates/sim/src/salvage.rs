//! The rows that `recover` gave up. They stay in the trash through the rest of a run's faults, and are then restored and read.

use futures::future::try_join_all;
use layout::Snapshot;

use crate::clients::{PATIENCE, run_sql};
use crate::history::{Answer, Ask, History};
use crate::table::{NAME, Question, Shape};
use crate::world::World;

/// The census comes first, and says which batches the others must count.
const SHAPES: [Shape; 5] = [Shape::Census, Shape::Totals, Shape::Hours, Shape::Filtered, Shape::Median];

impl World {
    /// The ids of the tables in the trash, once every peer has been searched.
    pub async fn await_salvage(&self) -> Result<Vec<u64>, String> {
        let searched = async || {
            let status = self.status(self.any_running()).await?;
            let tables = status.trash.iter().filter(|entry| entry.cause == "given_up" && entry.table == NAME);
            // It may have ended by itself.
            let has_any = tables.clone().next().is_some();
            status
                .salvage
                .as_ref()
                .map_or(has_any, |it| it.cells_searching + it.silent_peers == 0)
                .then(|| tables.map(|entry| entry.id).collect())
        };
        self.eventually("every peer has been searched for given-up rows", searched).await
    }

    pub async fn restore_given_up(&self, tables: Vec<u64>) -> Result<(), String> {
        let mut restored = Vec::new();
        for id in tables {
            let name = format!("given_up_{id}");
            let ask = async |shape| {
                let sql = Question { shape, window: None }.sql().replace(NAME, &name);
                let reply =
                    self.request(self.any_running(), PATIENCE, |peer| run_sql(peer, sql, Default::default()));
                Some(Answer::of(reply.await?.ok()?, &name))
            };
            let undrop = async || {
                self.execute(self.any_running(), &format!("UNDROP TABLE {NAME} ID {id} AS {name}")).await;
                ask(Shape::Totals).await
            };
            self.eventually("the given-up rows are restored", undrop).await?;
            let answer =
                async |shape| self.eventually("the restored rows are read", async || ask(shape).await).await;
            restored.push(try_join_all(SHAPES.map(answer)).await?);
            self.change(&format!("DROP TABLE IF EXISTS {name} PURGE")).await?;
        }
        self.history.borrow_mut().restored = Some(restored);
        Ok(())
    }

    /// If a given-up batch was not restored, finds out whether it may have been purged as expired.
    pub async fn excuse_purged_rows(&self) -> Result<(), String> {
        let is_missing = |&batch: &usize| {
            self.history.borrow().restored.iter().flatten().all(|answers| answers[0].rows_of(batch) == 0)
        };
        if self.history.borrow().given_up.iter().any(is_missing) {
            let time = self.retained_from_at_the_cut().await?;
            self.history.borrow_mut().purged_before = Some(time);
        }
        Ok(())
    }

    /// A recovery holds all purges, so the kept snapshot lacks only what had expired by then, or was purged in the lost end.
    async fn retained_from_at_the_cut(&self) -> Result<i64, String> {
        let snapshot = Some(Snapshot(self.history.borrow().lost.start.0 - 1));
        let ask = Ask { question: Question::CENSUS, snapshot, routing: Default::default() };
        let attempt = async || {
            self.ask(self.any_running(), ask.clone()).await;
            let history = self.history.borrow();
            history.queries.last().filter(|query| query.request.snapshot == snapshot)?.retained_from()
        };
        let time = self.eventually("the kept snapshot is read", attempt).await?;
        tracing::warn!(time, "the kept snapshot has no earlier rows");
        Ok(time)
    }
}

/// Every acknowledged append that was given up comes back, unless all its rows had been purged as expired. Each append that
/// comes back does so once, whole and with its own values, and is not also in the table that it was sent to.
pub fn salvaged(history: &History) -> Option<String> {
    let (tables, batches) = (history.restored.as_ref()?, 0..history.batches.len());
    let copies = |batch| tables.iter().filter(|answers| answers[0].rows_of(batch) > 0).count();
    let is_kept = |batch| history.censuses().any(|(_, census)| census.rows_of(batch) > 0);
    let is_purged =
        |batch: usize| history.batches[batch].rows.iter().all(|row| Some(row.ts) < history.purged_before);
    if let Some(batch) = history.given_up.iter().find(|&&batch| copies(batch) == 0 && !is_purged(batch)) {
        return Some(format!("batch {batch} was acknowledged and given up, and is not in the trash"));
    }
    if let Some(batch) =
        batches.clone().find(|&batch| copies(batch) > 1 || copies(batch) == 1 && is_kept(batch))
    {
        return Some(format!("batch {batch} is in two tables"));
    }
    tables.iter().find_map(|answers| {
        let own = batches.clone().filter(|&batch| answers[0].rows_of(batch) > 0);
        let rows = own.flat_map(|batch| &history.batches[batch].rows);
        SHAPES.into_iter().zip(answers).find_map(|(shape, answer)| {
            let truth = Question { shape, window: None }.answer(rows.clone());
            (answer.grid != truth)
                .then(|| format!("{shape:?} of restored rows gives {:?} for {truth:?}", answer.grid))
        })
    })
}
