//! What `--trash` adds to a run: owners of small tables who make slips and take them back, and a time server that errs.
//!
//! Each table has a life of its own beside the usual load and faults, and `check` judges the record of it. Every change
//! carries a ticket, so none takes effect after the next one. `undated` adds the requests that have none.

mod check;
mod undated;

use std::ops::Range;

use futures::future::{join, try_join, try_join_all};
use layout::Snapshot;
use peer::{Error, Options, Peer};

pub use self::check::{comes_back, purged_for_good, restores_exactly};
pub use self::undated::{Remade, outlasts_late_copies};
use crate::clients::run_sql;
use crate::clocks::YEAR;
use crate::history::Answer;
use crate::table::{self, DDL, NAME, Question, Row, Shape};
use crate::world::{Millis, World};

/// No row is ever so old, unless a jump of the clocks is believed.
const LONG: &str = "SET (retention = '30 days')";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Drop,
    ShortRetention,
}

#[derive(Debug)]
pub struct Slip {
    pub kind: Kind,
    /// From before it was first sent until it was known to be taken back, or to be beyond that.
    pub time: Range<Millis>,
    /// If its owner purged it: the horizon from just before, or `i64::MAX` for the whole table.
    pub purged: Option<i64>,
}

/// An answer at the latest snapshot, or at the one that it names.
#[derive(Debug)]
pub struct Sight {
    pub time: Millis,
    pub question: Question,
    pub snapshot: Option<Snapshot>,
    pub reply: Result<Answer, Error>,
}

#[derive(Default)]
pub struct Life {
    pub table: String,
    /// How long the trash is kept.
    pub period: Millis,
    pub rows: Vec<Row>,
    pub slips: Vec<Slip>,
    pub sights: Vec<Sight>,
}

impl World {
    pub async fn make_slips(&self, period: Millis, until: Millis) -> Result<(), String> {
        let owner = async |owner| {
            for life in (0..).take_while(|_| self.now() < until) {
                let mut life = Life { table: format!("t{owner}_{life}"), period, ..Life::default() };
                let lived = self.live_carelessly(&mut life).await;
                self.history.borrow_mut().lives.push(life);
                lived?;
            }
            Ok(())
        };
        let owners = try_join(try_join_all((0..3).map(owner)), self.remake_tables(period, until));
        join(owners, self.serve_wrong_times(until)).await.0.map(drop)
    }

    async fn serve_wrong_times(&self, until: Millis) {
        let clocks = self.clocks.as_ref().expect("a run with a trash has clocks");
        while let wait = self.dice.roll(1000..12_000)
            && self.now() + wait < until
        {
            self.sleep(wait).await;
            let (error, span) = (self.dice.pick(&[YEAR, YEAR, -YEAR]), self.dice.roll(100..7000));
            tracing::warn!(error, span, "all clocks are wrong");
            self.history.borrow_mut().wrong_clocks.push(self.now()..self.now() + span);
            clocks.set_all_wrong_by(error);
            self.sleep(span).await;
            clocks.set_all_wrong_by(0);
        }
    }

    async fn live_carelessly(&self, life: &mut Life) -> Result<(), String> {
        let name = life.table.clone();
        for ddl in DDL {
            self.change(&ddl.replace(NAME, &name).replace("by_region", &format!("{name}_by_region"))).await?;
        }
        self.change(&format!("ALTER TABLE {name} {LONG}")).await?;
        for sequence in 1..=self.dice.roll(2..6) {
            let rows =
                table::invent(&self.dice, 0, self.now().saturating_sub(self.dice.roll(0..12_000)), false);
            self.fill(&name, sequence, &rows)
                .await?
                .map_err(|error| format!("an append to {name} got {error:?}"))?;
            life.rows.extend(rows);
        }
        self.look(life, None).await?;
        for _ in 0..self.dice.roll(1..4) {
            if life.sights.iter().rfind(|sight| sight.snapshot.is_none()).is_some_and(|it| it.reply.is_ok()) {
                self.slip(life).await?;
            }
        }
        self.change(&format!("DROP TABLE IF EXISTS {name}")).await
    }

    async fn slip(&self, life: &mut Life) -> Result<(), String> {
        let (name, began) = (life.table.clone(), self.now());
        let kind = self.dice.pick(&[Kind::Drop, Kind::ShortRetention]);
        let [slip, purge, undo] = match kind {
            Kind::Drop => ["DROP TABLE", "PURGE TABLE", "UNDROP TABLE"].map(|verb| format!("{verb} {name}")),
            Kind::ShortRetention => [
                format!("ALTER TABLE {name} SET (retention = '{} minutes')", self.dice.pick(&[1, 45, 100])),
                format!("PURGE EXPIRED FROM {name}"),
                format!("ALTER TABLE {name} {}", self.dice.pick(&[LONG, LONG, "RESET (retention)"])),
            ],
        };
        self.change(&slip).await?;
        self.sleep(self.dice.scale(2 * life.period) + self.dice.roll(0..3000)).await;
        let meanwhile = self.look(life, None).await?;
        let purged =
            self.dice.one_in(5).then(|| meanwhile.as_ref().map_or(i64::MAX, |answer| answer.horizon));
        if purged.is_some() {
            self.change(&purge).await?;
        }
        self.change(&undo).await?;
        life.slips.push(Slip { kind, time: began..self.now(), purged });
        // A deletion that was on its way has time to arrive.
        self.sleep(1 + self.dice.scale(2000)).await;
        self.look(life, None).await?;
        if let Some(answer) = meanwhile {
            self.look(life, Some(answer.snapshot)).await?;
        }
        Ok(())
    }

    pub async fn fill(
        &self,
        name: &str,
        sequence: u64,
        rows: &[Row],
    ) -> Result<Result<peer::Ack, Error>, String> {
        let append = |peer: Peer| {
            let (name, rows) = (name.to_owned(), rows.to_vec());
            async move {
                let table = peer.table_now(&name).await?;
                peer.append(&table, table::record_batch(&rows, &table), Some(("owner".into(), sequence)))
                    .await
            }
        };
        self.insist("an append", append).await
    }

    async fn look(&self, life: &mut Life, snapshot: Option<Snapshot>) -> Result<Option<Answer>, String> {
        let shape = self.dice.pick(&[Shape::Totals, Shape::Hours, Shape::Regions, Shape::Median]);
        let question = Question { shape, window: None };
        let (time, sql) = (self.now(), question.sql().replace(NAME, &life.table));
        let ask = |peer| run_sql(peer, sql.clone(), Options { snapshot, ..Options::default() });
        let reply = self.insist(&sql, ask).await?.map(|answer| Answer::of(answer, &life.table));
        let answer = reply.as_ref().ok().cloned();
        life.sights.push(Sight { time, question, snapshot, reply });
        Ok(answer)
    }
}
