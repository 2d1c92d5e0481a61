//! The timed part: analysts, producers and faults, all at once.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::analysts::{self, Analysts, Asked, Desk};
use super::schedule::{Blow, Schedule};
use super::settings::Loss;
use super::watch::{Pace, Watch};
use super::{Run, conditions, faults, producers};
use crate::error::{At, Error};
use crate::load::Loader;
use crate::logs::{Millis, Random, SWITCHES, Switches};
use crate::report::{Appends, Fault, FaultKind, Health, Usage, degraded_spells};

/// Longer than any run.
const FOR_GOOD: Duration = Duration::from_secs(365 * 86_400);

/// The clock that the analysts, the producers and the faults share.
pub struct Stage {
    pub began: Instant,
    /// When queries and faults start: once every producer has sent for the first time.
    pub start: Instant,
    /// The logs' time at `began`.
    pub logs_began: Millis,
    pub stop: CancellationToken,
}

impl Stage {
    pub fn logs_time(&self, at: Instant) -> Millis {
        self.logs_began + (at - self.began).as_millis() as Millis
    }

    /// False if the timed part ends first.
    pub async fn wait_until(&self, at: Instant) -> bool {
        self.stop.run_until_cancelled(tokio::time::sleep_until(at)).await.is_some()
            && !self.stop.is_cancelled()
    }
}

/// Empty but on the leader.
pub struct Timed {
    /// The timed queries, and then the closing counts.
    pub asked: Vec<Asked>,
    /// How many of them were timed.
    pub queries: usize,
    pub appends: Option<Appends>,
    pub faults: Vec<Fault>,
    pub health: Vec<Health>,
    pub usage: Usage,
}

impl Run {
    pub(super) async fn timed_part(&mut self) -> Result<Timed, Error> {
        let settings = self.settings.clone();
        let (now, in_doubt) = (self.logs_now(), !self.ledger.doubts.is_empty());
        let (now, in_doubt) = self.crew.announce(|| (now, in_doubt)).await?;
        let mut rate = if settings.query_count() == 0 { 0 } else { settings.append_rate };
        if in_doubt && rate > 0 {
            // A producer that went on could never again learn what became of its last append.
            self.mishap("nothing was appended meanwhile, as earlier appends are still in doubt".into());
            rate = 0;
        }
        let mut random = Random::seed_from_u64(settings.seed ^ now as u64);
        let (peers, lost) = (self.roster.peers(), Vec::from_iter(self.lost_peers()));
        let starved =
            if settings.starved { conditions::draw_starved(peers, &lost, &mut random) } else { Vec::new() };
        // The end of a freeze would wake a starved peer, and the end of its hunger a frozen one.
        let spared = [&starved[..], &lost].concat();
        let schedule = settings.rough.then(|| Schedule::new(&settings, random.random(), peers, &spared));
        let hunger = |peer| Blow { time: Duration::ZERO..FOR_GOOD, peer, kind: FaultKind::Starved, seed: 0 };
        let lasting: Vec<Blow> =
            starved.into_iter().map(hunger).chain(lost.into_iter().map(|peer| self.loss(peer))).collect();
        if settings.cold {
            self.chill().await?;
        }
        let distances = if settings.distant { self.move_apart()? } else { Vec::new() };
        let desk = Desk::open().at(&std::env::temp_dir())?;
        let senders =
            if rate > 0 { self.open_ledger().await? } else { self.workers().await.map(|_| Vec::new())? };

        let (began, period) = (Instant::now(), Duration::from_millis(settings.period_ms));
        let start = began + if rate > 0 { period } else { Duration::ZERO };
        let stage = Arc::new(Stage { began, start, logs_began: now, stop: self.interrupted.child_token() });
        let (analysts, loader) = (self.analysts(&stage), self.loader(stage.stop.clone()));
        let loader = Loader { client: self.client.with(self.settings.policy()), ..loader };
        let (me, own_peers) = (self.crew.me(), self.roster.peers_of(self.crew.me()));
        let own_switches = (0..SWITCHES).filter(|&id| self.roster.sender_of(Switches::only(id)) == me);
        self.progress.begin("asking", 0);
        self.watch.set(if settings.lose.is_some() { Pace::Keen } else { Pace::Usual });
        self.monitor.lap();

        let asking = async {
            let mut asked = Vec::new();
            if self.crew.leads() {
                asked = desk.run(analysts.ask_all(random)).await;
                self.progress.begin("awaiting repair", 0);
                await_repair(&stage, &self.watch, Duration::from_secs(settings.await_repair)).await;
            }
            let heard = self.crew.announce(|| ()).await;
            stage.stop.cancel();
            self.progress.begin("last appends", 0);
            (asked, self.monitor.lap(), self.watch.since(began), heard)
        };
        let appending = producers::produce(&stage, loader, own_switches, settings.producers, rate, period);
        let troubling = faults::trouble(
            &stage,
            &self.cluster,
            own_peers.clone(),
            settings.distant,
            schedule.into_iter().flatten(),
        );
        let losing = faults::trouble(&stage, &self.cluster, own_peers, settings.distant, lasting.into_iter());
        let ((mut asked, usage, health, heard), (receipts, sent), troubled, lost) =
            tokio::join!(asking, appending, troubling, losing);
        drop(distances);
        heard?;

        self.book(&senders, receipts).await?;
        let usage = self.usage(usage).await;
        let sent = self.crew.gather(sent).await.into_values();
        let appends = (rate > 0).then(|| producers::sum_up(sent.collect(), usage.seconds, period));
        let faults = self.gather_faults([troubled, lost], &health).await;
        let queries = asked.len();
        if self.crew.leads() {
            if queries < settings.query_count() && settings.one_at_a_time.is_none() {
                self.mishap(format!(
                    "the analysts stopped after {queries} of {} queries",
                    settings.query_count()
                ));
            }
            self.say(analysts::first_look(&asked));
        }
        self.resolve_doubts().await?;
        if self.crew.leads() {
            self.progress.begin("counting everything", 0);
            let counting = self.analysts(&stage).count_everything(self.logs_now());
            asked.extend(desk.run(counting).await);
        }
        Ok(Timed { asked, queries, appends, faults, health, usage })
    }

    /// The logs' time. No append has arrived later.
    pub(super) fn logs_now(&self) -> Millis {
        self.ledger.last_arrival().max(self.world.past().end)
    }

    fn analysts(&mut self, stage: &Arc<Stage>) -> Arc<Analysts> {
        let all_asked = CancellationToken::new();
        Arc::new(Analysts {
            settings: self.settings.clone(),
            stage: stage.clone(),
            world: self.world.clone(),
            // With connections of their own, as analysts do not wait for a switch's.
            client: self.cluster.client_of(self.roster.addresses()),
            progress: self.progress.clone(),
            abandon: self.abandon_after(&all_asked),
            all_asked,
        })
    }

    /// The last peer, or all those of its machine.
    fn lost_peers(&self) -> Range<usize> {
        let peers = self.roster.peers();
        match self.settings.lose {
            None => 0..0,
            Some(Loss::Peer) => peers - 1..peers,
            Some(Loss::Machine) => self.roster.peers_of(self.roster.machine_of(peers - 1)),
        }
    }

    fn loss(&self, peer: usize) -> Blow {
        let at = Duration::from_secs(self.settings.lose_at);
        let time = at..at + self.settings.lose_for.map_or(FOR_GOOD, Duration::from_secs);
        Blow { time, peer, kind: FaultKind::Lost, seed: 0 }
    }

    async fn gather_faults(&mut self, own: [(Vec<Fault>, Vec<String>); 2], health: &[Health]) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (dealt, failures) in self.crew.gather(own).await.into_values().flatten() {
            faults.extend(dealt);
            self.mishaps.extend(failures);
        }
        faults.sort_by(|a, b| a.at_seconds.total_cmp(&b.at_seconds));
        for fault in &mut faults {
            let (before, after) =
                health.split_at(health.partition_point(|at| at.at_seconds <= fault.at_seconds));
            let leader = before.iter().rev().chain(after.first()).find_map(|health| health.leader.as_ref());
            fault.was_leader = leader.map(|leader| *leader == fault.peer);
        }
        faults
    }
}

/// Waits until stripes have been degraded and no longer are, for `limit` at most.
async fn await_repair(stage: &Stage, watch: &Watch, limit: Duration) {
    watch.set(if limit.is_zero() { Pace::Usual } else { Pace::Keen });
    let end = Instant::now() + limit;
    let repaired = || degraded_spells(&watch.since(stage.began)).last().is_some_and(|spell| spell.repaired);
    while Instant::now() < end
        && !repaired()
        && stage.wait_until(Instant::now() + Duration::from_secs(1)).await
    {}
}
