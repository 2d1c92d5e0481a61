//! An analyst stores the census as a table, by two copies of one statement at once, and adds a total to it twice.

use std::cell::Cell;
use std::ops::Range;

use futures::future::try_join;
use layout::Snapshot;
use peer::Options;

use super::{Line, Reading};
use crate::clients::run_sql;
use crate::history::History;
use crate::table::NAME;
use crate::world::{Millis, World};

/// The total's key.
const TOTAL: i64 = -1;

#[derive(Debug)]
pub struct Summary {
    query: String,
    /// From before it was first asked for until it was known to be there.
    made: Range<Millis>,
    /// What the two copies of the `INSERT` were told.
    totalled: [Snapshot; 2],
}

impl World {
    pub(super) async fn store_answers(&self, until: Millis) -> Result<(), String> {
        for number in (0..).take_while(|_| self.now() < until) {
            self.sleep(self.dice.roll(500..5000)).await;
            let summary = self.store_census(&format!("census_{number}")).await?;
            self.history.borrow_mut().writers.summaries.push(summary);
        }
        Ok(())
    }

    async fn store_census(&self, name: &str) -> Result<Summary, String> {
        let create = format!(
            "CREATE TABLE IF NOT EXISTS {name} AS SELECT batch, count(*) AS n FROM {NAME} GROUP BY 1"
        );
        let insert =
            format!("INSERT INTO {name} PRODUCER 'nightly' SEQUENCE 1 SELECT {TOTAL}, count(*) FROM {NAME}");
        let query = format!("SELECT batch, count(*), sum(n) FROM {name} GROUP BY 1");
        let (began, is_made) = (self.now(), Cell::new(false));
        let make = async {
            try_join(self.store(&create), self.store(&create)).await?;
            is_made.set(true);
            Ok::<_, String>(began..self.now())
        };
        let watch = async {
            while !is_made.get() {
                self.read(&query, None).await?;
                self.sleep(self.dice.roll(1..50) + (self.now() - began) / 8).await;
            }
            self.read(&query, None).await
        };
        let (made, ()) = try_join(make, watch).await?;
        let first = self.store(&insert).await?;
        // By then the query has another answer.
        self.sleep(self.dice.scale(2000)).await;
        let totalled = [first, self.store(&insert).await?];
        self.read(&query, None).await?;
        Ok(Summary { query, made, totalled })
    }

    async fn store(&self, sql: &str) -> Result<Snapshot, String> {
        let reply = self.insist(sql, |peer| run_sql(peer, sql.into(), Options::default())).await?;
        let reply = reply.map(|answer| answer.snapshot);
        tracing::info!(sql, ?reply);
        reply.map_err(|error| format!("`{sql}` got {error:?}"))
    }
}

/// A table is never seen without all of its answer, which is a fresh one, and stays as it was first seen. A repeated `INSERT` gets its
/// first reply, and has its row once from that snapshot on.
pub fn stored(history: &History) -> Option<String> {
    history.writers.summaries.iter().find_map(|summary @ Summary { query, made, totalled }| {
        let census = |lines: &[Line]| Vec::from_iter(lines.iter().copied().filter(|line| line[0] != TOTAL));
        let readings = || history.writers.readings_of(query);
        let first = readings().find_map(|it| Some(census(&it.reply.as_ref().ok()?.1))).unwrap_or_default();
        let line_of = |batch: usize| [batch as i64, 1, history.batches[batch].rows.len() as i64];
        let mut earlier = history.acks().filter(|(append, _)| append.time.end < made.start);
        let is_sound = earlier.all(|(append, _)| first.contains(&line_of(append.request.batch)))
            && first.iter().all(|line| (0..history.batches.len()).any(|batch| *line == line_of(batch)))
            && totalled[0] == totalled[1];
        let is_right = |reading: &Reading| match &reading.reply {
            Ok((snapshot, lines)) => {
                let totals = lines.iter().find(|line| line[0] == TOTAL).map_or(0, |line| line[1]);
                is_sound && census(lines) == first && totals == i64::from(*snapshot >= totalled[0])
            }
            Err(error) => error.code() == "unknown_table" && reading.time.start < made.end,
        };
        readings().find(|it| !is_right(it)).map(|wrong| format!("{wrong:?} with {summary:?}"))
    })
}
