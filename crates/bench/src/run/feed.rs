//! Loads a [`Feed`], in real time or some times faster.
//!
//! The appends and their peers are the same at any speed. A machine begins its appends in order, and has a window of them
//! open, so none overtakes one that is a window older. Machines wait for each other after each minute of the logs.
//!
//! Stripes also close by the peers' clock. So the peers' age for a stripe must be shortened by the feed's speed while it is
//! sent, and that speed must be steady.

use std::ops::Range;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};

use crate::crew::Crew;
use crate::ledger::Receipts;
use crate::load::Loader;
use crate::logs::{Append, Feed, MINUTE, Sender, TURN};

const ROUNDS_BETWEEN_MEETINGS: u32 = (MINUTE / TURN) as u32;
/// The peers' default for `--stripe-seconds`.
pub const STRIPE_SECONDS: u32 = 1800;
/// What a core takes with room to spare, for all peers and the sender together.
const APPENDS_A_SECOND_OF_A_CORE: usize = 300;
/// Writers then stay with a home for 10 s, which is also how long an idle stripe stays open. Any faster, and they could
/// come back to a stripe that would really have closed.
const MOST_USUAL_SPEED: usize = 90;

/// The highest speed that so many cores keep up with, and that leaves a stripe a whole number of seconds.
pub fn steady_speed(switches: u16, cores: usize) -> u32 {
    let most = cores * APPENDS_A_SECOND_OF_A_CORE * TURN as usize / 1000 / (2 * usize::from(switches));
    (1..=most.min(MOST_USUAL_SPEED) as u32).rfind(|&speed| STRIPE_SECONDS.is_multiple_of(speed)).unwrap_or(1)
}

pub struct Feeder {
    pub feed: Feed,
    /// This machine's, in the order of their turns.
    pub senders: Vec<Sender>,
    /// They take the appends in turn, and each has one open at most.
    pub producers: Range<usize>,
}

impl Feeder {
    /// All machines stop at the next meeting once one is stopped or has an append in doubt.
    pub async fn load(self, loader: Loader, crew: &mut Crew) -> Receipts {
        let (began, logs_began) = (Instant::now(), loader.world.past().end - self.feed.length());
        let mut names = self.producers.clone().cycle().zip(1..);
        let mut start = |append: Append| {
            let due = began + self.feed.time_to_send(append.arrival.end - logs_began);
            let name = names.next().expect("a machine has producers");
            tokio::spawn(send(loader.clone(), append, name, due))
        };
        let mut receipts = Receipts::default();
        for first in (0..self.feed.rounds).step_by(ROUNDS_BETWEEN_MEETINGS as usize) {
            let rounds = first..self.feed.rounds.min(first + ROUNDS_BETWEEN_MEETINGS);
            let turns = rounds.flat_map(|round| self.senders.iter().map(move |sender| (sender, round)));
            let appends = turns.flat_map(|(sender, round)| loader.world.turn(sender, round));
            let mut sending = stream::iter(appends).map(&mut start).buffered(self.producers.len());
            while let Some(sent) = sending.next().await {
                let sent = sent.expect("sending does not panic");
                receipts.entries.extend(sent.entries);
                receipts.doubts.extend(sent.doubts);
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

async fn send(loader: Loader, append: Append, (producer, sequence): (usize, u64), due: Instant) -> Receipts {
    let mut receipts = Receipts::default();
    if due > Instant::now() {
        loader.stop.run_until_cancelled(sleep_until(due)).await;
    }
    if !loader.stop.is_cancelled()
        && loader.send(append, &format!("feed-{producer}"), sequence, &mut receipts).await.is_none()
    {
        // A producer that went on could never again learn what became of this append.
        loader.stop.cancel();
    }
    receipts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_speed_follows_the_cores_and_divides_a_stripes_age() {
        let speeds = [(140, 1), (140, 4), (140, 32), (9_000, 1)]
            .map(|(switches, cores)| steady_speed(switches, cores));
        assert_eq!(speeds, [5, 20, 90, 1]);
    }
}
