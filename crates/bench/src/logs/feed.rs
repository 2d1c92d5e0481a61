//! The rows as switches send them: every five seconds a switch's traffic, and then its errors if it has any.

use std::f64::consts::{GOLDEN_RATIO, SQRT_2};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Append, Millis, SWITCHES, Switches, Table, World};

/// From one of a switch's turns to the next.
pub const TURN: Millis = 5_000;
/// What Larchmont's mean switch logs in a turn: 120,000 rows a second come from 9,000.
const ROWS_A_TURN: f64 = 120_000.0 / SWITCHES as f64 * TURN as f64 / 1e3;

/// The ids of `count` switches, evenly spaced.
pub fn spaced_switches(count: u16) -> impl Iterator<Item = u16> + Clone {
    (0..SWITCHES).filter(move |&id| u32::from(id) * u32::from(count) % u32::from(SWITCHES) < count.into())
}

/// The end of the history, as some of the switches sent it. In a *round* each of them has one turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub switches: u16,
    pub rows: u64,
    pub rounds: u32,
    /// How many times faster than in real time it is sent, at most.
    pub speed: u32,
}

impl Feed {
    /// As many rounds as the rows take at Larchmont's pace. If those would not fit within `most`, the pace is higher.
    pub fn new(switches: u16, rows: u64, most: Millis, speed: u32) -> Feed {
        let rounds = (rows as f64 / (ROWS_A_TURN * f64::from(switches))).round() as u32;
        Feed { switches, rows, rounds: rounds.clamp(1, (most / TURN - 1) as u32), speed }
    }

    pub fn length(self) -> Millis {
        Millis::from(self.rounds) * TURN
    }

    /// How long it takes to send so much of the logs' time, if the cluster keeps up.
    pub fn time_to_send(self, logs: Millis) -> Duration {
        Duration::from_millis(logs.unsigned_abs()) / self.speed
    }
}

/// One switch's part in a feed.
pub struct Sender {
    pub switch: u16,
    /// From the start of its first turn's rows to the end of its last one's.
    time: Range<Millis>,
    rows: f64,
}

impl Sender {
    /// When it sends in this round.
    pub fn due(&self, round: u32) -> Millis {
        self.time.start + Millis::from(round + 1) * TURN
    }
}

impl World {
    /// In the order of their turns.
    pub fn senders(&self, feed: Feed) -> Vec<Sender> {
        let share = |switch| self.share(Switches::only(switch));
        let total: f64 = spaced_switches(feed.switches).map(share).sum();
        let sender = |switch: u16| {
            let end = self.past.end - ((f64::from(switch) * GOLDEN_RATIO).fract() * TURN as f64) as Millis;
            Sender { switch, time: end - feed.length()..end, rows: feed.rows as f64 * share(switch) / total }
        };
        let mut senders: Vec<Sender> = spaced_switches(feed.switches).map(sender).collect();
        senders.sort_by_key(|sender| sender.time.start);
        senders
    }

    /// What a switch sends in one round, in order.
    pub fn turn(&self, sender: &Sender, round: u32) -> Vec<Append> {
        let arrival = sender.due(round) - TURN..sender.due(round);
        // Fractions of a row carry over. They start out spread, so that they do not all ripen together.
        let head_start = (f64::from(sender.switch) * SQRT_2).fract();
        let append = |table: Table| {
            let rhythm = &self.rhythms[table as usize];
            let volume = |at| rhythm.volume(at) - rhythm.volume(sender.time.start);
            let rows_by = |at| {
                (head_start + sender.rows * table.share() * volume(at) / volume(sender.time.end)).floor()
            };
            let rows = (rows_by(arrival.end) - rows_by(arrival.start)) as u32;
            Append { table, switches: Switches::only(sender.switch), arrival: arrival.clone(), rows }
        };
        Table::ALL.into_iter().map(append).filter(|append| append.rows > 0).collect()
    }
}
