//! A round of heartbeats. An answer counts in the round in which it comes, so peers on a crowded machine, whose answers all
//! take a few rounds, are not taken for absent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use catalog::View;
use flow::CellLag;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use net::{Net, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use super::clocks::Bounds;
use super::probes::Timings;
use super::stopwatch::Lap;

const LONGEST_ANSWER: Duration = Duration::from_secs(5);
const SMALL_CELL: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Heartbeat {
    /// Whether the detector has just begun, and wants [`Answer::debts`].
    pub is_new: bool,
    /// By the last round's answers.
    pub lag: CellLag<PeerId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Answer {
    pub timings: Timings,
    /// See [`flow::Lag`].
    pub lag: Duration,
    pub clock: SystemTime,
    pub lap: Option<Lap>,
    /// Whether its disk has no room. One that fails in another way is not full.
    pub is_full: bool,
    pub debts: Vec<(PeerId, u32)>,
    /// From when the detector asked until it had this answer.
    #[serde(skip)]
    pub call: Option<(Instant, Instant)>,
}

impl Answer {
    /// Not if the detector has been frozen since.
    fn is_fresh(&self) -> bool {
        self.call.is_some_and(|(asked, _)| asked.elapsed() < super::ROUND * 2)
    }

    /// What the peer's wall clock says `now`.
    pub fn clock_at(&self, now: Instant, pace: u32) -> Bounds {
        let if_read_at = |read: Instant| {
            let time =
                self.clock.duration_since(SystemTime::UNIX_EPOCH).ok()?.checked_add((now - read) * pace)?;
            time.as_micros().try_into().ok()
        };
        let (asked, answered) = self.call.unzip();
        Bounds { least: answered.and_then(if_read_at), most: asked.and_then(if_read_at) }
    }
}

impl Request for Heartbeat {
    type Reply = Answer;
    const NAME: &'static str = "peer.heartbeat";
}

/// Whether a peer that has answered is left in peace for a round. Heartbeats are most of an idle peer's work, and only a
/// small cluster is quick enough at all else for a second to matter.
pub(super) fn has_rests(peers_of_cell: usize) -> bool {
    peers_of_cell > SMALL_CELL
}

#[derive(Default)]
pub(super) struct Heartbeats {
    calls: FuturesUnordered<BoxFuture<'static, Option<(PeerId, Answer)>>>,
    rounds: u32,
    /// Of the first round.
    began: Option<Instant>,
    lag: CellLag<PeerId>,
    /// When each peer last answered.
    heard: BTreeMap<PeerId, Instant>,
    /// The answers that count for the next round too.
    resting: BTreeMap<PeerId, Answer>,
}

impl Heartbeats {
    /// The others of `cell` who answer by `deadline`, or are resting.
    pub async fn call(&mut self, net: &Net, cell: &[PeerId], deadline: Instant) -> BTreeMap<PeerId, Answer> {
        let (is_new, longest) = (self.rounds == 0, net.stretched(LONGEST_ANSWER));
        self.rounds += 1;
        self.began.get_or_insert_with(Instant::now);
        let mut rested = std::mem::take(&mut self.resting);
        rested.retain(|peer, answer| cell.contains(peer) && !net.is_down(*peer) && answer.is_fresh());
        for &peer in cell.iter().filter(|&&peer| peer != net.me() && !rested.contains_key(&peer)) {
            let (net, lag) = (net.clone(), self.lag.clone());
            let call = async move {
                let asked = Instant::now();
                let answer = timeout(longest, net.call(peer, Heartbeat { is_new, lag })).await.ok()?.ok()?;
                Some((peer, Answer { call: Some((asked, Instant::now())), ..answer }))
            };
            self.calls.push(call.boxed());
        }
        let mut answers = BTreeMap::<PeerId, Answer>::new();
        while let Ok(Some(answer)) = timeout_at(deadline, self.calls.next()).await {
            answers.extend(answer);
        }
        self.heard.extend(answers.keys().map(|&peer| (peer, Instant::now())));
        // Half rest in each round, so that news of the lag keeps coming.
        let rests = |peer: PeerId| has_rests(cell.len()) && peer.0 % 2 == self.rounds % 2;
        let resting = answers.iter().filter(|&(&peer, _)| rests(peer));
        self.resting = resting.map(|(&peer, answer)| (peer, answer.clone())).collect();
        rested.append(&mut answers);
        // Too few answers say nothing of the cell.
        if rested.len() > layout::PARITY {
            self.lag = CellLag::of(rested.iter().map(|(&peer, answer)| (peer, answer.lag)).collect());
            net.hear_of_cell(self.lag.clone());
        }
        rested
    }

    /// Those who gave this round's `answers`, and those whose silence is no longer than is `borne`. The clocks are read
    /// from the answers, so the others cannot make up for too few of those.
    pub fn present(
        &self,
        net: &Net,
        view: &View,
        answers: &BTreeMap<PeerId, Answer>,
        borne: Duration,
    ) -> BTreeSet<PeerId> {
        let mut excused = Vec::from_iter(view.peers_of(view.cell()).filter(|it| it.up).map(|it| it.id));
        let most_answered = answers.len() * 2 >= excused.len();
        let has_just_answered = |peer| self.silence_of(peer) < borne;
        excused.retain(|&peer| most_answered && has_just_answered(peer) && !net.is_down(peer));
        answers.keys().copied().chain(excused).collect()
    }

    /// Those of the `missed` from whom no byte has come for as long as is `borne`. Only they are worth a second opinion.
    /// That costs nine handshakes for each, which on crowded cores would make still more peers late.
    pub fn unheard(&self, net: &Net, missed: &[PeerId], borne: Duration) -> Vec<PeerId> {
        let is_quiet =
            |peer| net.estimate(peer).heard.is_none_or(|it| Instant::from_std(it).elapsed() >= borne);
        missed.iter().copied().filter(|&peer| self.silence_of(peer) >= borne && is_quiet(peer)).collect()
    }

    /// Since its last answer, or else since it was first called.
    fn silence_of(&self, peer: PeerId) -> Duration {
        self.heard.get(&peer).copied().or(self.began).map_or(Duration::ZERO, |since| since.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn half_of_a_large_cell_rests_in_each_round_and_all_hear_its_lag() {
        let nets = Net::loopback(&host::Host::real("unused"), SMALL_CELL as u32 + 1).await.unwrap();
        let (cell, lag) = (Vec::from_iter(nets.iter().map(Net::me)), Duration::from_secs(1));
        for net in &nets {
            let served = net.clone();
            net.serve(move |_, heartbeat: Heartbeat| {
                served.hear_of_cell(heartbeat.lag);
                let (timings, lap, is_full, debts, call) = Default::default();
                std::future::ready(Answer {
                    timings,
                    lag,
                    clock: SystemTime::UNIX_EPOCH,
                    lap,
                    is_full,
                    debts,
                    call,
                })
            });
        }
        let (mut heartbeats, mut calls) = (Heartbeats::default(), Vec::new());
        for _ in 0..3 {
            let answers = heartbeats.call(&nets[0], &cell, Instant::now() + Duration::from_secs(60)).await;
            assert_eq!(answers.len(), SMALL_CELL);
            calls.push(nets[0].calls()[Heartbeat::NAME]);
            // However long this machine has taken.
            let just_now = Some((Instant::now(), Instant::now()));
            heartbeats.resting.values_mut().for_each(|answer| answer.call = just_now);
        }
        assert_eq!(calls, [64, 96, 128]);
        assert!(nets.iter().all(|net| net.usual().lag >= lag));
    }
}
