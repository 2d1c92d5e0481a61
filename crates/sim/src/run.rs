//! One seed from start to end: found a cluster, load it under faults, let it heal, perhaps lose the end of the
//! catalog's log, do without some voters or their logs, replace some peers, destroy four, perhaps cut the power, and read everything back.

use futures::future::{OptionFuture, join, join_all, join3, join4, try_join_all};
use layout::{PARITY, Snapshot, WIDTH};
use net::PeerId;
use peer::Status;

use crate::history::{Answer, Ask, Send};
use crate::nemesis::Nemesis;
use crate::table::{DDL, Question};
use crate::world::{Millis, SCRUB, World};

/// For each thing that must happen while no fault is in force.
const LIMIT: Millis = 60_000;
/// One run in so many loses the end of the catalog's log.
const RECOVERS: u64 = 6;

impl World {
    pub async fn play(&self) {
        let nemesis = Nemesis::new(self);
        let outcome = async {
            let stumble = OptionFuture::from(self.dice.one_in(4).then(|| nemesis.stumble()));
            join(self.found(), stumble).await.0?;
            let founded = self.whole().await?;
            nemesis.forgive();
            if self.trash_period.is_some() {
                // The first time that a cluster reads from its clocks is believed.
                self.sleep(6000).await;
            }
            // A long run outlasts the peers' slower timers, which fold detours and drop unclaimed pieces.
            let until = self.now() + if self.dice.one_in(12) { 70_000 } else { 16_000 };
            let switches = [Some("north"), Some("south"), None].map(|name| self.switch(name, until));
            let analysts = [(); 3].map(|()| self.analyst(until));
            let administrators = join(self.administrator(until), self.operator(until));
            let (_, _, ((), operated), ()) =
                join4(join_all(switches), join_all(analysts), administrators, nemesis.rage(until)).await;
            operated?;
            self.heal(&nemesis).await?;
            if self.has_writers && self.dice.one_in(2) {
                nemesis.lose_four_beside_a_deaf_peer().await;
                self.heal(&nemesis).await?;
            }
            let mut given_up = Vec::new();
            if self.dice.one_in(RECOVERS) && !self.takes_turns {
                given_up = self.lose_and_recover(&nemesis).await?;
            }
            if self.dice.one_in(6) {
                self.go_on_without_voters(&nemesis).await?;
            }
            if self.dice.one_in(8) && !self.takes_turns {
                self.play_on_old_logs(&nemesis).await?;
            }
            self.check_mirrors().await;
            self.check_passed_over().await;
            if self.takes_turns {
                self.await_a_turn().await?;
            }
            let replaced = self.replace(&nemesis).await?;
            nemesis.destroy(&self.dice.some(PARITY as u64, self.running()));
            // Those four stay dead, and some are voters as a rule.
            if self.dice.one_in(6) {
                nemesis.cut_power(&self.running()).await;
            }
            self.read_back(founded).await?;
            self.read_writers_back().await?;
            self.restore_given_up(given_up).await?;
            self.excuse_purged_rows().await?;
            self.let_all_expire(&replaced).await
        };
        let stuck = outcome.await.err();
        self.history.borrow_mut().stuck = stuck;
    }

    /// In place of [`World::play`], since it needs a cluster in which a quorum of the voters is under half.
    pub async fn play_giving_up(&self, seed: u64) {
        let outcome = async {
            self.found().await?;
            self.whole().await?;
            // An early cut may come before the leader has widened the panel beyond the 14 seeds, or while it does.
            let is_early = seed % 2 == 1;
            self.sleep(if is_early { self.dice.scale(5000) } else { 5000 }).await;
            Nemesis::new(self).give_up_living_voters(is_early).await
        };
        let stuck = outcome.await.err();
        self.history.borrow_mut().stuck = stuck;
    }

    pub async fn eventually<T>(&self, what: &str, attempt: impl AsyncFn() -> Option<T>) -> Result<T, String> {
        let attempts = async {
            loop {
                match attempt().await {
                    Some(done) => return done,
                    None => self.sleep(500).await,
                }
            }
        };
        self.within(LIMIT, attempts).await.ok_or_else(|| format!("waited in vain until {what}"))
    }

    pub async fn found(&self) -> Result<(), String> {
        let start = async |peer| {
            self.sleep(self.dice.scale(300)).await;
            self.start(peer);
        };
        join_all(self.peers().map(start)).await;
        for ddl in [DDL[0], self.create_rollup()] {
            self.eventually(ddl, async || self.execute(self.any_peer(), ddl).await.then_some(())).await?;
        }
        Ok(())
    }

    pub async fn whole(&self) -> Result<Snapshot, String> {
        let status = self.settled("whole", |_| 0).await?;
        status.catalog.lost_snapshot.map_or(Ok(status.at), |snapshot| {
            Err(format!("the catalog's alarm says that {snapshot} was lost"))
        })
    }

    /// Waits until nothing is left to do, and only the stripes that `excused` counts are degraded.
    async fn settled(&self, how: &str, excused: fn(&Status) -> usize) -> Result<Status, String> {
        let settled = async || {
            let status = self.status(self.any_running()).await?;
            let peers = status.peers.up == self.running().len() && status.peers.full.is_empty();
            let idle = status.stripes.moving == 0 && status.rollups.pending == 0;
            let stripes =
                idle && status.stripes.degraded == excused(&status) && status.stripes.unreadable == 0;
            // With under 14 peers it must go on committing, and must not claim to bear four more losses.
            let catalog = status.catalog.writable && status.catalog.robust == (self.running().len() >= WIDTH);
            (peers && stripes && catalog).then_some(status)
        };
        self.eventually(&format!("all peers are up, and all stripes rolled up and {how}"), settled).await
    }

    /// No fault may have ended the turns.
    async fn await_a_turn(&self) -> Result<(), String> {
        let voters = async || Some(self.status(self.any_running()).await?.catalog.voters);
        let before = self.eventually("the voters are known", voters).await?;
        self.eventually("a vote is handed on", async || (voters().await? != before).then_some(())).await
    }

    pub async fn answer(
        &self,
        peer: PeerId,
        question: Question,
        snapshot: Option<Snapshot>,
    ) -> Result<Answer, String> {
        let ask = Ask { question, snapshot, routing: Default::default() };
        let query =
            self.eventually(&format!("{peer} answers"), async || self.ask(peer, ask.clone()).await).await?;
        Ok(self.history.borrow().queries[query].success().expect("it was answered").clone())
    }

    pub async fn heal(&self, nemesis: &Nemesis<'_>) -> Result<(), String> {
        tracing::warn!("all faults are mended");
        let stay = async |peer| {
            let stays = async || self.drain(self.any_peer(), peer, false).await.then_some(());
            self.eventually("no peer is draining", stays).await
        };
        try_join_all(self.peers().map(stay)).await?;
        self.answer(self.any_peer(), Question::CENSUS, None).await?;
        if nemesis.has_rotted() {
            self.sleep(2 * SCRUB).await;
        }
        self.whole().await?;
        nemesis.forgive();
        self.append_once().await
    }

    /// Clients go on all through it. Their appends name no producer, whose record would go back with the log.
    /// Returns the tables in the trash that have the rows which were given up.
    async fn lose_and_recover(&self, nemesis: &Nemesis<'_>) -> Result<Vec<u64>, String> {
        let until = self.now() + 22_000;
        let switches = join_all([(); 3].map(|()| self.switch(None, until)));
        let (lost, ..) = join3(nemesis.lose_end_of_log(), switches, self.analyst(until)).await;
        self.history.borrow_mut().lose(lost.ok_or("`recover` never succeeded")?);
        self.await_salvage().await?;
        self.heal(nemesis).await?;
        self.await_salvage().await
    }

    /// In some runs of one cell, peers are lost for good. The rest must repair all that they
    /// can, and as many newcomers must do for the remainder.
    /// Returns the lost ones.
    async fn replace(&self, nemesis: &Nemesis<'_>) -> Result<Vec<PeerId>, String> {
        if self.peers().count() >= 2 * WIDTH || !self.dice.one_in(3) {
            return Ok(Vec::new());
        }
        let lost = self.dice.pick(&[1, 1, 2, 3, PARITY as u64]);
        let gone = self.dice.some(lost, self.peers());
        nemesis.destroy(&gone);
        if self.running().len() >= WIDTH {
            self.append_once().await?;
        }
        let status = self.settled("whole or stranded", |status| status.stripes.stranded).await?;
        if status.stripes.stranded > 0 || self.running().len() < WIDTH {
            tracing::warn!(lost, "newcomers join");
            (0..lost).for_each(|_| self.enrol());
            self.append_once().await?;
            self.whole().await?;
        }
        nemesis.forgive();
        Ok(gone)
    }

    /// Under load, some voters are cut off alive and the rest restart. They must answer while the cut lasts.
    async fn go_on_without_voters(&self, nemesis: &Nemesis<'_>) -> Result<(), String> {
        let load = self.switch(None, self.now() + 3000);
        let answer = async |peer| self.answer(peer, Question::CENSUS, None).await;
        join(load, nemesis.strand_voters(answer)).await.1?;
        self.heal(nemesis).await
    }

    async fn play_on_old_logs(&self, nemesis: &Nemesis<'_>) -> Result<(), String> {
        let load = join_all([(); 3].map(|()| self.switch(None, self.now() + 1500)));
        match self.dice.one_in(2) {
            true => nemesis.outnumber_the_latecomers(load).await,
            false => nemesis.count_on_a_forgotten_acknowledgement().await,
        }
        self.heal(nemesis).await
    }

    pub async fn append_once(&self) -> Result<(), String> {
        self.append_once_at(|| self.any_running()).await
    }

    pub async fn append_once_at(&self, peer: impl Fn() -> PeerId) -> Result<(), String> {
        let append = async || {
            let batch = self.new_batch(None);
            self.append(peer(), Send { batch, superseded: false }).await.then_some(())
        };
        self.eventually("an append is acknowledged", append).await
    }

    pub async fn read_back(&self, founded: Snapshot) -> Result<(), String> {
        let shapes = Question::SHAPES.into_iter().cycle();
        let answers = self
            .running()
            .into_iter()
            .zip(shapes)
            .map(|(it, shape)| self.answer(it, Question { shape, window: None }, None));
        try_join_all(answers).await?;

        let census = self.answer(self.any_running(), Question::CENSUS, None).await?;
        let batches = self.history.borrow().batches.len();
        // Where rows expire, the old snapshots cannot be searched.
        for batch in (0..batches).filter(|&batch| census.rows_of(batch) > 0 && self.clocks.is_none()) {
            if self.history.borrow().batches[batch].snapshot.is_none() {
                let snapshot = self.first_snapshot_with(batch, founded).await?;
                self.history.borrow_mut().batches[batch].snapshot = Some(snapshot);
            }
        }
        self.history.borrow_mut().last_census = Some(census);
        Ok(())
    }

    /// For a batch that was committed but never acknowledged. The answers on the way are checked like any other.
    /// Before `founded` there may be no table to ask.
    async fn first_snapshot_with(&self, batch: usize, founded: Snapshot) -> Result<Snapshot, String> {
        loop {
            let (mut without, mut with) = (founded.0, u64::MAX);
            for (query, answer) in self.history.borrow().answers() {
                match answer.rows_of(batch) {
                    _ if query.request.question != Question::CENSUS => {}
                    0 => without = without.max(answer.snapshot.0),
                    _ => with = with.min(answer.snapshot.0),
                }
            }
            let lost = self.history.borrow().lost.clone();
            if lost.contains(&Snapshot(without + 1)) {
                without = lost.end.0;
            }
            if without + 1 >= with {
                return Ok(Snapshot(with));
            }
            let middle = Snapshot(without.midpoint(with));
            let middle = if lost.contains(&middle) { Snapshot(lost.start.0 - 1) } else { middle };
            self.answer(self.any_running(), Question::CENSUS, Some(middle)).await?;
        }
    }
}
