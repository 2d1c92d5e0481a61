//! Loads a [`Feed`], in real time or some times faster.
//!
//! The appends, their producers and their peers are the same at any speed. A machine's turns begin in order, and at most a
//! round of them is open. So a switch has one append in flight, and none overtakes one that is over five seconds older.
//! Machines wait for each other after each minute of the logs.

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::producers;
use crate::crew::Crew;
use crate::ledger::Receipts;
use crate::load::Loader;
use crate::logs::{Append, Feed, MINUTE, Sender, TURN};

const ROUNDS_BETWEEN_MEETINGS: u32 = (MINUTE / TURN) as u32;

pub struct Feeder {
    pub feed: Feed,
    /// This machine's, in the order of their turns.
    pub senders: Vec<Sender>,
    pub most_open: usize,
}

impl Feeder {
    /// All machines stop at the next meeting once one is stopped or has an append in doubt.
    pub async fn load(self, loader: Loader, crew: &mut Crew) -> Receipts {
        let (began, logs_began) = (Instant::now(), loader.world.past().end - self.feed.length());
        let start = |(sender, round): (&Sender, u32)| {
            let due = began + self.feed.time_to_send(sender.due(round) - logs_began);
            tokio::spawn(take_turn(loader.clone(), loader.world.turn(sender, round), due))
        };
        let mut receipts = Receipts::default();
        for first in (0..self.feed.rounds).step_by(ROUNDS_BETWEEN_MEETINGS as usize) {
            let rounds = first..self.feed.rounds.min(first + ROUNDS_BETWEEN_MEETINGS);
            let turns = rounds.flat_map(|round| self.senders.iter().map(move |sender| (sender, round)));
            let at_once = self.most_open.min(self.senders.len()).max(1);
            let mut turns = stream::iter(turns).map(start).buffered(at_once);
            while let Some(turn) = turns.next().await {
                let turn = turn.expect("a switch does not panic");
                receipts.entries.extend(turn.entries);
                receipts.doubts.extend(turn.doubts);
            }
            let stopped = crew.agree(loader.stop.is_cancelled(), |all| all.values().any(|&stopped| stopped));
            // If the leader is gone, the caller's next step reports that.
            if stopped.await.unwrap_or(true) {
                loader.stop.cancel();
                break;
            }
        }
        receipts
    }
}

async fn take_turn(loader: Loader, appends: Vec<Append>, due: Instant) -> Receipts {
    let mut receipts = Receipts::default();
    if due > Instant::now() {
        loader.stop.run_until_cancelled(sleep_until(due)).await;
    }
    for append in appends {
        if loader.stop.is_cancelled() {
            break;
        }
        let (producer, sequence) = producers::identity(&append);
        if loader.send(append, &producer, sequence, &mut receipts).await.is_none() {
            // A producer that went on could never again learn what became of this append.
            loader.stop.cancel();
        }
    }
    receipts
}
