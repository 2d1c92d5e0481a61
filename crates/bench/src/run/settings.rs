//! What a run may be told. The defaults are the main job on one machine.

use std::path::PathBuf;
use std::time::Duration;

use client::Policy;
use serde::Serialize;
use serde_json::Value;

use super::feed::steady_speed;
use crate::error::Error;
use crate::logs::{Feed, SWITCHES};
use crate::mix::{Mix, Query, Span};
use crate::past::{Load, Past};

/// One of Larchmont's cells.
const LEAST_FEED_SWITCHES: usize = 140;
/// For a cluster that runs already, whose cores are not known.
const CAUTIOUS_FEED_SPEED: u32 = 10;

#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Settings {
    /// Peers to start
    #[arg(long, default_value_t = 28, help_heading = "Cluster")]
    pub peers: usize,
    /// Peers in a cell [default: dev's]
    #[arg(long, value_name = "PEERS", help_heading = "Cluster")]
    pub cell_size: Option<usize>,
    /// The binary whose `dev` starts the cluster [default: this one]
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    pub binary: Option<PathBuf>,
    /// Keep the cluster's data here. A later run on the same directory does not load again
    #[arg(long, help_heading = "Cluster")]
    pub dir: Option<PathBuf>,
    /// Use the running cluster of this cluster.json, loading it unless an earlier run has
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    #[arg(conflicts_with_all = ["peers", "cell_size", "binary", "dir", "dev_flags"])]
    pub cluster: Option<PathBuf>,
    /// An administrator's token, if that cluster.json has none
    #[arg(long, env = "SHARDCOUNT_TOKEN", hide_env_values = true, help_heading = "Cluster")]
    #[serde(skip)]
    pub token: Option<String>,
    /// More flags for `dev`
    #[arg(last = true)]
    pub dev_flags: Vec<String>,

    /// How many machines run this command, each with the --cluster that lists its own peers
    #[arg(long, default_value_t = 1, requires_all = ["machine", "meet"], help_heading = "Several machines")]
    pub machines: usize,
    /// Which of them this is. Machine 0 asks the queries, keeps the ledger and writes the report
    #[arg(
        long,
        value_name = "INDEX",
        default_value_t = 0,
        requires = "machines",
        help_heading = "Several machines"
    )]
    pub machine: usize,
    /// Where machine 0 waits for the others. Each also listens on the first free port above this one
    #[arg(long, value_name = "HOST:PORT", requires_all = ["machines", "cluster"], help_heading = "Several machines")]
    pub meet: Option<String>,
    /// So many of the last machines hold peers but carry none of the load, and may be destroyed at any time
    #[arg(long, value_name = "MACHINES", default_value_t = 0, help_heading = "Several machines")]
    pub bystanders: usize,

    /// Rows in the history, as in 500k or 100M
    #[arg(long, default_value = "100M", value_parser = count, help_heading = "Data")]
    pub rows: u64,
    /// How they are loaded [default: bulk]
    #[arg(long, help_heading = "Data")]
    pub load: Option<Load>,
    /// How many switches send a feed, each 13 rows a second on average [default: one for each peer, and at least 140]
    #[arg(long, value_name = "SWITCHES", value_parser = clap::value_parser!(u16).range(1..=i64::from(SWITCHES)), help_heading = "Data")]
    pub feed_switches: Option<u16>,
    /// How many times faster than in real time a feed is sent. With --cluster, divide its --stripe-seconds by this [default: what the cores keep up with, at most 90; 10 with --cluster]
    #[arg(long, value_name = "TIMES", value_parser = clap::value_parser!(u32).range(1..), help_heading = "Data")]
    pub feed_speed: Option<u32>,
    /// The length of the longest queries, and of a new cluster's history [default: the history's, or a week]
    #[arg(long, help_heading = "Data")]
    pub span: Option<Span>,
    /// In bulk, how many of the rows come in appends of about 65 [default: a tenth, at most 10M]
    #[arg(long, value_name = "ROWS", value_parser = count, help_heading = "Data")]
    pub small_rows: Option<u64>,
    /// Load so many more into the history of a cluster that is loaded in bulk already
    #[arg(long, value_name = "ROWS", value_parser = count, help_heading = "Data")]
    pub more_rows: Option<u64>,
    /// Rows that a machine has in flight during the bulk load [default: 100k for each core, and 100k more]
    #[arg(long, value_name = "ROWS", value_parser = count, help_heading = "Data")]
    pub load_window: Option<u64>,
    /// The statements that create the tables [default: examples/larchmont/schema.sql, built in]
    #[arg(long, value_name = "FILE", help_heading = "Data")]
    pub schema: Option<PathBuf>,
    /// Decides the rows, the questions and the faults [default: a new one]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true, help_heading = "Data")]
    pub seed: u64,

    /// Queries to ask. With 0 the run only loads
    #[arg(long, default_value_t = 2_000, help_heading = "Load")]
    pub queries: usize,
    /// Ask for this long instead
    #[arg(long, value_name = "SECONDS", conflicts_with = "queries", help_heading = "Load")]
    pub duration: Option<u32>,
    /// Queries an hour
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Load")]
    pub rate: u32,
    // Off by default, since the main job is an open loop. Turn it on to time each query with no other beside it, as
    // against other engines. That is another workload, and no gain. See journal/scanning.md.
    /// Instead of the open loop, ask each query this many times over the whole --span, one at a time
    #[arg(long, value_name = "TIMES", conflicts_with_all = ["queries", "duration", "rate"], help_heading = "Load")]
    pub one_at_a_time: Option<usize>,
    /// Which queries to ask
    #[arg(long, value_enum, default_value_t = Mix::Main, help_heading = "Load")]
    pub mix: Mix,
    /// Ask only these queries or classes, separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',', help_heading = "Load")]
    pub only: Vec<String>,
    // Off by default, since analysts' windows have edges. Turn it on to time the coded route, which then needs no
    // holders. That is another workload, and no gain. See journal/stragglers.md.
    /// Widen every query's time range to whole hours
    #[arg(long, help_heading = "Load")]
    pub whole_hours: bool,
    // This and the next are off by default. `query::Options` says why, and when to turn them on.
    /// Have every query pass over the rollups
    #[arg(long, help_heading = "Load")]
    pub no_rollups: bool,
    /// Have every query wait for slow holders
    #[arg(long, help_heading = "Load")]
    pub no_hedges: bool,
    // Off by default, since `top_networks` then moves over twice the bytes. Set it to weigh those against the CPU that
    // screening takes. See journal/screening.md.
    /// Have every top-k number all its rows
    #[arg(long, help_heading = "Load")]
    pub no_screen: bool,
    // Off by default, so that each query takes its cheapest route. Set it to test or time another. It gains nothing.
    // See journal/routes.md.
    /// Force this route wherever it can serve
    #[arg(long, value_parser = ["coded", "two_phase", "rebuilt"], help_heading = "Load")]
    pub route: Option<String>,
    /// Rows a second that are appended meanwhile
    #[arg(long, value_name = "ROWS", default_value = "120k", value_parser = count, help_heading = "Load")]
    pub append_rate: u64,
    /// How many of the 9,000 switches send them, spread evenly over the peers
    #[arg(long, default_value_t = SWITCHES, value_parser = clap::value_parser!(u16).range(1..=i64::from(SWITCHES)), help_heading = "Load")]
    pub producers: u16,
    /// How often each producer sends
    #[arg(long, value_name = "MS", default_value_t = 5_000, value_parser = clap::value_parser!(u64).range(10..), help_heading = "Load")]
    pub period_ms: u64,
    /// How long clients and producers bear a peer's silence. They ping it three times as often
    #[arg(long, value_name = "MS", default_value_t = 50, value_parser = clap::value_parser!(u64).range(10..), help_heading = "Load")]
    pub silence_ms: u64,
    // Off by default, since it only makes a run longer. Set it to see what heartbeats and feeds cost in a large
    // cluster. It gains nothing. See journal/fleet.md.
    /// First measure what the peers take while nothing is asked of them, for this long
    #[arg(long, value_name = "SECONDS", help_heading = "Load")]
    pub idle: Option<u64>,

    // Off by default, so that a run gives the calm figures. Turn it on to see what stragglers and deaths cost. It
    // gains nothing. See journal/slow-peers.md.
    /// Slow and kill peers while queries run
    #[arg(long, help_heading = "Faults")]
    pub rough: bool,
    /// The share of peers that are slow at any time, rounded up
    #[arg(long, value_name = "PERCENT", default_value_t = 1.0, requires = "rough", help_heading = "Faults")]
    pub slow_percent: f64,
    /// The ways in which they are slow, a spell of each in turn [default: all that the cluster allows]
    #[arg(long, value_name = "KINDS", value_delimiter = ',', requires = "rough", help_heading = "Faults")]
    pub slow: Vec<Slow>,
    /// How long a killed peer stays away, and the longest time between deaths. With 0 none dies
    #[arg(long, value_name = "SECONDS", default_value_t = 60, requires = "rough", help_heading = "Faults")]
    pub outage: u32,
    // This and the next two are off by default, so that a rough run is the main job. Turn one on to see what it costs.
    // They gain nothing. See journal/feed-and-conditions.md.
    /// Drop the peers' files from the page cache before the timed part
    #[arg(long, requires = "rough", help_heading = "Faults")]
    pub cold: bool,
    /// Keep 1% of peers, rounded up, to a tenth of a core each
    #[arg(long, requires = "rough", help_heading = "Faults")]
    pub starved: bool,
    /// Put the peers into three zones, with round trips of 6 to 30 ms
    #[arg(long, requires = "rough", help_heading = "Faults")]
    pub distant: bool,
    // Off by default, since repair competes with the queries that are timed. Set it, with --await-repair, to time a
    // repair. It gains nothing. See journal/fleet.md.
    /// Kill the last peer, or all peers of the last machine, and empty their disks
    #[arg(long, value_name = "WHAT", help_heading = "Faults")]
    pub lose: Option<Loss>,
    /// How long after the first query
    #[arg(long, value_name = "SECONDS", default_value_t = 10, requires = "lose", help_heading = "Faults")]
    pub lose_at: u64,
    /// How long they stay away [default: until the timed part ends]
    #[arg(long, value_name = "SECONDS", requires = "lose", help_heading = "Faults")]
    pub lose_for: Option<u64>,
    /// After the last query, keep appending until what was degraded has been repaired, for at most this long
    #[arg(long, value_name = "SECONDS", default_value_t = 0, help_heading = "Faults")]
    pub await_repair: u64,

    /// Go on without the machines that have not come by then
    #[arg(long, value_name = "SECONDS", default_value_t = 60, help_heading = "Limits")]
    pub meet_limit: u64,
    /// End the bulk load or the small appends after this long, or a feed that is this late, and go on with the rows that are in
    #[arg(long, value_name = "SECONDS", default_value_t = 3_600, help_heading = "Limits")]
    pub load_limit: u64,
    /// How long to wait for seals, rollups and mirrors after loading
    #[arg(long, value_name = "SECONDS", default_value_t = 300, help_heading = "Limits")]
    pub settle_limit: u64,
    // Off by default, since a run that is cut short cannot be compared with a whole one. Set it where machines' time
    // is scarce and the cluster may collapse. What it saves was not measured. See journal/results.md.
    /// Ask no more once this many queries are open or have failed
    #[arg(long, value_name = "QUERIES", help_heading = "Limits")]
    pub give_up: Option<usize>,
    /// How long the queries and appends that are open at the end of a step are waited for
    #[arg(long, value_name = "SECONDS", default_value_t = 300, help_heading = "Limits")]
    pub grace: u64,
    /// Report the answers as unchecked if checking takes longer
    #[arg(long, value_name = "SECONDS", default_value_t = 3_600, help_heading = "Limits")]
    pub check_limit: u64,
    // Off by default, since a wrong answer would pass. Turn it on only if the check takes too much time or memory.
    // What it saves was not measured. See journal/benchmark-harness.md.
    /// Do not check the answers
    #[arg(long, help_heading = "Limits")]
    pub no_check: bool,

    /// Also write the report, with every query's wait, to this file
    #[arg(long, value_name = "FILE", help_heading = "Output")]
    pub json: Option<PathBuf>,
    /// Write the rows that the first query saw as Parquet files, for other engines
    #[arg(long, value_name = "DIR", help_heading = "Output")]
    pub export: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Slow {
    Frozen,
    Disk,
    Link,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    Peer,
    Machine,
}

impl Settings {
    pub(super) fn validate(&self) -> Result<(), Error> {
        if self.machine.max(self.bystanders) >= self.machines {
            return Err(Error::NoSuchMachine);
        }
        let unknown =
            self.only.iter().find(|name| !self.mix.queries().iter().any(|query| is_named(query, name)));
        unknown.map_or(Ok(()), |name| Err(Error::UnknownQuery(name.clone())))
    }

    /// What the cluster is to hold, given what an earlier run has `loaded`.
    pub(super) fn past(&self, loaded: Option<Past>, peers: usize) -> Result<Past, Error> {
        let past = loaded.unwrap_or_else(|| {
            let span = self.longest_span();
            let switches =
                self.feed_switches.unwrap_or(peers.clamp(LEAST_FEED_SWITCHES, SWITCHES.into()) as u16);
            let usual = if self.cluster.is_some() {
                CAUTIOUS_FEED_SPEED
            } else {
                steady_speed(switches, crate::cores())
            };
            let speed = self.feed_speed.unwrap_or(usual);
            let feed =
                (self.load == Some(Load::Feed)).then(|| Feed::new(switches, self.rows, span.length(), speed));
            Past { span, feed }
        });
        let other_feed = past.feed.is_some_and(|feed| {
            self.feed_switches.is_some_and(|switches| switches != feed.switches)
                || self.feed_speed.is_some_and(|speed| speed != feed.speed)
        });
        if other_feed || self.span > Some(past.span) || self.load.is_some_and(|load| load != past.load()) {
            return Err(Error::OtherPast(past));
        }
        let misplaced = match past.load() {
            Load::Feed => self.small_rows.or(self.more_rows).is_some(),
            Load::Bulk => self.feed_switches.is_some() || self.feed_speed.is_some(),
        };
        if misplaced { Err(Error::WrongLoad) } else { Ok(past) }
    }

    pub(crate) fn longest_span(&self) -> Span {
        self.span.unwrap_or_default()
    }

    pub(super) fn policy(&self) -> Policy {
        Policy { silence: Duration::from_millis(self.silence_ms), ..Policy::EAGER }
    }

    /// What all machines of a run must have been told alike.
    pub(super) fn terms(&self) -> String {
        let (cluster, meet, json, export, schema) = Default::default();
        format!("{:?}", Settings { machine: 0, seed: 0, cluster, meet, json, export, schema, ..self.clone() })
    }

    /// The kinds of slowness to impose on a cluster whose disks and links can be slowed, or cannot.
    pub(super) fn slow_kinds(&self, can_drag: bool) -> Result<Vec<Slow>, Error> {
        match (&self.slow[..], can_drag) {
            _ if !self.rough => Ok(Vec::new()),
            (_, false) if self.distant => Err(Error::NoDistance),
            ([], true) => Ok(vec![Slow::Frozen, Slow::Disk, Slow::Link]),
            ([], false) => Ok(vec![Slow::Frozen]),
            (kinds, false) if kinds.iter().any(|&kind| kind != Slow::Frozen) => Err(Error::NoDrag),
            (kinds, _) => Ok(kinds.to_vec()),
        }
    }

    pub(super) fn chosen_queries(&self) -> Vec<&'static Query> {
        let chosen =
            |query: &&Query| self.only.is_empty() || self.only.iter().any(|name| is_named(query, name));
        self.mix.queries().iter().filter(chosen).collect()
    }

    /// What goes with every query. Nothing unless asked for, as older versions refuse keys that they lack.
    pub(super) fn query_options(&self) -> Value {
        let route = self.route.as_deref().map(|route| ("route", Value::from(route)));
        let keys = [("rollups", self.no_rollups), ("hedges", self.no_hedges), ("screen", self.no_screen)];
        let off = keys.into_iter().filter(|(_, off)| *off);
        Value::from_iter(route.into_iter().chain(off.map(|(key, _)| (key, false.into()))))
    }

    pub(super) fn query_count(&self) -> usize {
        self.duration.map_or(self.queries, |seconds| seconds as usize * self.rate as usize / 3_600)
    }
}

fn is_named(query: &Query, name: &str) -> bool {
    query.name == name || query.class == name
}

fn count(text: &str) -> Result<u64, String> {
    let scaled =
        [('k', 1e3), ('M', 1e6), ('G', 1e9)].map(|(unit, scale)| Some((text.strip_suffix(unit)?, scale)));
    let (digits, scale) = scaled.into_iter().flatten().next().unwrap_or((text, 1.0));
    match digits.replace('_', "").parse::<f64>() {
        Ok(number) if number.is_finite() && number >= 0.0 => Ok((number * scale).round() as u64),
        _ => Err("expected a number, perhaps with k, M or G after it".into()),
    }
}
