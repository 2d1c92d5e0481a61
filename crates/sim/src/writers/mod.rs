//! What `--writers` adds to a run: the ways to write other than a plain append.
//!
//! Each has tables of its own beside the usual load and faults, and a checker. What they read is asked for again at the end of
//! the run, at the same snapshots, when peers have been destroyed and the catalog may have been recovered.

mod answers;
mod drafts;
mod fences;

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::{try_join_all, try_join3};
use layout::Snapshot;
use peer::{Error, Options};

pub use self::answers::stored;
pub use self::drafts::replaced;
pub use self::fences::fenced;
use crate::clients::run_sql;
use crate::history::Answer;
use crate::world::{Millis, World};

/// Of an answer: a key, the number of its rows, and one more aggregate.
type Line = [i64; 3];

/// An answer at the latest snapshot, or at the one that it names.
#[derive(Debug)]
struct Reading {
    sql: String,
    time: Range<Millis>,
    named: Option<Snapshot>,
    reply: Result<(Snapshot, Vec<Line>), Error>,
}

#[derive(Default)]
pub struct Record {
    readings: Vec<Reading>,
    versions: Vec<drafts::Version>,
    summaries: Vec<answers::Summary>,
    senders: Vec<fences::Sender>,
}

impl Record {
    pub fn replacements(&self) -> usize {
        self.versions.iter().filter(|it| it.replaced.is_some()).count()
    }

    fn readings_of(&self, sql: &str) -> impl Iterator<Item = &Reading> {
        self.readings.iter().filter(move |reading| reading.sql == sql)
    }
}

impl World {
    pub async fn write_in_other_ways(&self, until: Millis) -> Result<(), String> {
        try_join3(self.replace_sites(until), self.store_answers(until), self.take_over(until)).await.map(drop)
    }

    pub async fn read_writers_back(&self) -> Result<(), String> {
        let earlier = {
            let history = self.history.borrow();
            let readings = history.writers.readings.iter();
            let answered = readings.filter_map(|it| Some((it.sql.clone(), it.reply.as_ref().ok()?.0)));
            let kept = answered.filter(|(_, snapshot)| !history.lost.contains(snapshot));
            let last_of_each_table = BTreeMap::from_iter(kept.clone());
            [self.dice.some(16, kept), Vec::from_iter(last_of_each_table)].concat()
        };
        try_join_all(earlier.iter().map(|(sql, snapshot)| self.read(sql, Some(*snapshot)))).await.map(drop)
    }

    async fn read(&self, sql: &str, named: Option<Snapshot>) -> Result<(), String> {
        let began = self.now();
        let ask = |peer| run_sql(peer, sql.into(), Options { snapshot: named, ..Options::default() });
        let reply = self.insist(sql, ask).await?.map(|answer| {
            let Answer { snapshot, grid, .. } = Answer::of(answer, "");
            let number = |text: &Option<String>| text.as_ref()?.parse().ok();
            let line = |it: &Vec<_>| std::array::from_fn(|at| number(&it[at]).expect("all are integers"));
            let mut lines = Vec::from_iter(grid.iter().map(line));
            lines.sort_unstable();
            (snapshot, lines)
        });
        let reading = Reading { sql: sql.into(), time: began..self.now(), named, reply };
        tracing::info!(?reading);
        self.history.borrow_mut().writers.readings.push(reading);
        Ok(())
    }
}
