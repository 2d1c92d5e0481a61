//! Larchmont Fiber's logs, made up from a seed.
//!
//! An append's rows are a pure function of the seed and of the few numbers in its [`Append`]. So rows are
//! never kept: whoever needs them again, such as the oracle or another machine, makes them again, in any
//! order and in parallel.
//!
//! Ids say nothing about each other or about how busy their owners are, as a layout could profit from that.
//!
//! ```
//! use shardcount_bench::logs::World;
//!
//! let world = World::new(7);
//! let history = world.history(1_000_000, 100_000, 28);
//! let append = &history.bulk[0];
//! assert_eq!(world.record_batch(append).num_rows(), append.rows as usize);
//! ```

mod faults;
mod feed;
mod flows;
mod history;
mod network;
mod rhythm;
mod text;

use std::ops::Range;

use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

pub use faults::{CODES, FIRMWARES, Fault, SEVERITIES};
pub use feed::{Feed, Sender, TURN, spaced_switches};
pub use flows::{APPS, Flow, Protocol};
pub use history::History;
pub use network::{REGIONS, SWITCHES};
pub use text::timestamp;

use network::Network;
use rhythm::{Incident, Rhythm};

/// A generator whose stream is the same on every machine and in every version of `rand`.
pub type Random = rand::rngs::Xoshiro256PlusPlus;

/// Milliseconds since 1970, or a span of them.
pub type Millis = i64;

pub const MINUTE: Millis = 60_000;
pub const HOUR: Millis = 60 * MINUTE;
pub const DAY: Millis = 24 * HOUR;
pub const WEEK: Millis = 7 * DAY;
pub const MONTH: Millis = 30 * DAY;
pub const YEAR: Millis = 365 * DAY;

/// 2027-01-04, the day on which the history ends.
const LAST_DAY: Millis = 20_822 * DAY;
/// No row is older.
pub const DAWN: Millis = LAST_DAY - YEAR - DAY;
const LATE_SHARE: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    Traffic,
    Errors,
}

impl Table {
    pub const ALL: [Table; 2] = [Table::Traffic, Table::Errors];

    pub fn name(self) -> &'static str {
        match self {
            Table::Traffic => "traffic",
            Table::Errors => "errors",
        }
    }

    /// This table's share of all rows.
    pub fn share(self) -> f64 {
        match self {
            Table::Traffic => 0.95,
            Table::Errors => 0.05,
        }
    }
}

/// The switches whose id leaves the remainder `first` when divided by `step`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Switches {
    pub first: u16,
    pub step: u16,
}

impl Switches {
    pub const ALL: Switches = Switches { first: 0, step: 1 };

    pub fn only(switch: u16) -> Switches {
        Switches { first: switch, step: SWITCHES }
    }

    fn ids(self) -> impl Iterator<Item = u16> {
        (self.first..SWITCHES).step_by(self.step.into())
    }
}

/// All that it takes to make one append's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub table: Table,
    pub switches: Switches,
    /// When the rows were logged. Late rows carry an earlier time.
    pub arrival: Range<Millis>,
    pub rows: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Rows {
    Traffic(Vec<Flow>),
    Errors(Vec<Fault>),
}

/// One seed's Larchmont: its switches and subscribers, and the shape of its history.
pub struct World {
    seed: u64,
    past: Range<Millis>,
    /// A feed may fill only the end of the past.
    first_arrival: Millis,
    network: Network,
    incidents: Vec<Incident>,
    rhythms: [Rhythm; 2],
}

impl World {
    /// With a week of history.
    pub fn new(seed: u64) -> World {
        World::spanning(seed, WEEK, None)
    }

    /// With a history of this `length`, which is filled in bulk unless there is a `feed`.
    pub fn spanning(seed: u64, length: Millis, feed: Option<Feed>) -> World {
        assert!((WEEK..=YEAR).contains(&length));
        let mut random = Random::seed_from_u64(seed);
        let end = LAST_DAY + random.random_range(0..DAY);
        let (past, first_arrival) = (end - length..end, end - feed.map_or(length, Feed::length));
        let network = Network::new(&mut random);
        let incidents = Incident::plan(&past, &mut random);
        let rhythms = Table::ALL.map(|table| Rhythm::new(table, &past, &incidents));
        World { seed, past, first_arrival, network, incidents, rhythms }
    }

    /// When the rows of the history arrived. Live appends carry on from its end.
    pub fn past(&self) -> Range<Millis> {
        self.first_arrival..self.past.end
    }

    /// The history's last week.
    pub fn week(&self) -> Range<Millis> {
        self.past.end - WEEK..self.past.end
    }

    /// These switches' share of all rows.
    pub fn share(&self, switches: Switches) -> f64 {
        switches.ids().map(|id| self.network.switch(id).share).sum()
    }

    /// The append's rows, in order of arrival.
    pub fn rows(&self, append: &Append) -> Rows {
        let Append { table, switches, arrival, rows } = append;
        let name = [*table as u64, switches.first.into(), switches.step.into(), arrival.start as u64];
        let random = &mut Random::seed_from_u64(name.into_iter().fold(self.seed, scramble));
        let picker = self.network.picker(*switches);
        let arrivals = self.rhythms[*table as usize].arrivals(arrival, *rows, random).into_iter();
        match table {
            Table::Traffic => Rows::Traffic(arrivals.map(|at| self.flow(at, &picker, random)).collect()),
            Table::Errors => Rows::Errors(arrivals.map(|at| self.fault(at, &picker, random)).collect()),
        }
    }

    fn incident(&self, at: Millis) -> Option<&Incident> {
        self.incidents.iter().find(|incident| incident.time.contains(&at))
    }
}

/// The time that a row carries, given when it arrived.
fn row_time(arrival: Millis, random: &mut Random) -> Millis {
    if random.random_bool(LATE_SHARE) { arrival - random.random_range(0..DAY) } else { arrival }
}

/// Random-looking bits that depend only on the two arguments.
fn scramble(salt: u64, value: u64) -> u64 {
    let mut bits = salt ^ value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    for _ in 0..2 {
        bits = (bits ^ (bits >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
    }
    bits ^ (bits >> 32)
}

/// An index below `count`, the low ones far more often: roughly Zipf with exponent 1, from one number in 0..1.
fn skewed(unit: f64, count: usize) -> usize {
    (((count + 1) as f64).powf(unit) as usize - 1).min(count - 1)
}

/// Log-normal around `median`.
fn spread(median: f64, sigma: f64, random: &mut Random) -> f64 {
    median * (sigma * random.sample::<f64, _>(rand_distr::StandardNormal)).exp()
}

#[cfg(test)]
mod tests;
