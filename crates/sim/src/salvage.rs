//! The rows that `recover` gave up. They stay in the trash through the rest of a run's faults, and are then restored and read.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use layout::Snapshot;

use crate::clients::{PATIENCE, run_sql};
use crate::history::{Answer, Ask, History};
use crate::table::{NAME, Question, Shape};
use crate::world::{Millis, World};

/// The census comes first, and says which batches the others must count.
const SHAPES: [Shape; 5] = [Shape::Census, Shape::Totals, Shape::Hours, Shape::Filtered, Shape::Median];

/// What the clients and the operator know of the entries that were lost.
#[derive(Default)]
pub struct LostEnd {
    /// Each batch that was acknowledged in them, and when.
    pub acknowledged: Vec<(usize, Millis)>,
    /// Since when they could commit nothing, if that was before the `power_cut`.
    pub last_commit: Option<Millis>,
    pub power_cut: Millis,
    /// The ids of the tables that the trash has listed as uncertain.
    uncertain: BTreeSet<u64>,
}

pub struct Restored {
    is_uncertain: bool,
    /// One for each of the `SHAPES`.
    answers: Vec<Answer>,
}

impl Restored {
    fn has(&self, batch: usize) -> bool {
        self.answers[0].rows_of(batch) > 0
    }
}

impl World {
    /// The ids of the tables in the trash, once every peer has been searched.
    pub async fn await_salvage(&self) -> Result<Vec<u64>, String> {
        let searched = async || {
            let status = self.status(self.any_running()).await?;
            let tables = status
                .trash
                .iter()
                .filter(|entry| ["given_up", "uncertain"].contains(&entry.cause) && entry.table == NAME);
            let uncertain = tables.clone().filter(|entry| entry.cause == "uncertain");
            self.history.borrow_mut().lost_end.uncertain.extend(uncertain.map(|entry| entry.id));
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
            let is_uncertain = self.history.borrow().lost_end.uncertain.contains(&id);
            restored.push(Restored { is_uncertain, answers: try_join_all(SHAPES.map(answer)).await? });
            self.change(&format!("DROP TABLE IF EXISTS {name} PURGE")).await?;
        }
        self.history.borrow_mut().restored = Some(restored);
        Ok(())
    }

    /// If a given-up batch was not restored, finds out whether it may have been purged as expired.
    pub async fn excuse_purged_rows(&self) -> Result<(), String> {
        let is_missing =
            |&batch: &usize| self.history.borrow().restored.iter().flatten().all(|table| !table.has(batch));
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

/// The given-up rows have no append that surely never committed. No acknowledged append is only among the uncertain ones.
pub fn receipted(history: &History) -> Option<String> {
    let (tables, end) = (history.restored.as_ref()?, &history.lost_end);
    let is_in =
        |is_uncertain, batch| tables.iter().any(|it| it.is_uncertain == is_uncertain && it.has(batch));
    let last_commit = end.last_commit.unwrap_or(end.power_cut);
    let never_committed = |batch| {
        end.acknowledged.iter().all(|&(other, _)| other != batch)
            && history.attempts(batch).all(|it| it.was_refused() || it.time.start > last_commit)
    };
    if let Some(batch) =
        (0..history.batches.len()).find(|&batch| is_in(false, batch) && never_committed(batch))
    {
        return Some(format!("batch {batch} is among the given-up rows, and was never committed"));
    }
    let (batch, at) =
        end.acknowledged.iter().find(|&&(batch, _)| is_in(true, batch) && !is_in(false, batch))?;
    Some(format!(
        "batch {batch} is uncertain, and was acknowledged at {at} ms. The power was cut at {} ms",
        end.power_cut
    ))
}

/// Every acknowledged append that was given up comes back, perhaps as uncertain, unless all its rows had been purged as expired. Each append that
/// comes back does so once, whole and with its own values, and is not also in the table that it was sent to.
pub fn salvaged(history: &History) -> Option<String> {
    let (tables, batches) = (history.restored.as_ref()?, 0..history.batches.len());
    let copies = |batch| tables.iter().filter(|table| table.has(batch)).count();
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
    tables.iter().find_map(|table| {
        let own = batches.clone().filter(|&batch| table.has(batch));
        let rows = own.flat_map(|batch| &history.batches[batch].rows);
        SHAPES.into_iter().zip(&table.answers).find_map(|(shape, answer)| {
            let truth = Question { shape, window: None }.answer(rows.clone());
            (answer.grid != truth)
                .then(|| format!("{shape:?} of restored rows gives {:?} for {truth:?}", answer.grid))
        })
    })
}
