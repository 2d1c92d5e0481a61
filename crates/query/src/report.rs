//! How a query was answered: the figures in a reply's `stats`, and the text of EXPLAIN ANALYZE.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use catalog::View;
use layout::{GroupId, Slot, SlotSet};
use net::PeerId;
use serde::{Deserialize, Serialize};

/// A fleet has over a thousand groups, and nobody reads that many lines.
const MAX_DECODINGS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    /// One linear function went to all 14, and the first ten replies were decoded.
    Coded,
    /// The holders of the columns passed bitmaps and group numbers between them.
    TwoPhase,
    /// As two-phase, with a stand-in for a holder that was out.
    Rebuilt,
}

impl Route {
    pub const ALL: [Route; 3] = [Route::Coded, Route::TwoPhase, Route::Rebuilt];

    pub fn name(self) -> &'static str {
        match self {
            Route::Coded => "coded",
            Route::TwoPhase => "two_phase",
            Route::Rebuilt => "rebuilt",
        }
    }
}

/// One group's replies to one linear question.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decoding {
    pub group: GroupId,
    /// The rollup that was read, or `None` for the stripes themselves.
    pub rollup: Option<String>,
    pub stripes: usize,
    pub decoded: SlotSet,
    /// Those of `decoded` that answered from parity.
    pub parity: SlotSet,
    /// Replies beyond the tenth that came in time to be checked against the answer.
    pub checked: SlotSet,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// By [`Route`].
    rows: [u64; 3],
    pub peers_asked: u64,
    pub network_bytes: u64,
    /// For each table of which rows have expired, the time before which they were left out. The root sets it.
    #[serde(skip)]
    pub horizons: BTreeMap<String, i64>,
    pub rounds: u32,
    pub(crate) tasks: u64,
    /// How many of the rounds were for a range of groups.
    pub(crate) ranges: u32,
    /// How many of those were finished by other peers than the root.
    #[serde(skip)]
    pub(crate) delegated: u32,
    pub decodings: Vec<Decoding>,
    pub more_decodings: usize,
    /// The peer in each slot of the groups of `decodings`. Only a traced query has them.
    pub members: BTreeMap<GroupId, Vec<PeerId>>,
    /// The leads whose replies were used, and how many tasks each led. Only a traced query has them.
    pub leads: BTreeMap<PeerId, u64>,
    /// The members that tasks did without. Only a traced query has them.
    pub bypassed: BTreeSet<PeerId>,
}

impl Report {
    /// The routes that took any rows.
    pub fn routes(&self) -> Vec<Route> {
        Route::ALL.into_iter().filter(|&route| self.rows(route) > 0).collect()
    }

    /// The rows in the query's range that took `route`, before any filter that bounds do not settle.
    pub fn rows(&self, route: Route) -> u64 {
        self.rows[route as usize]
    }

    pub(crate) fn count(&mut self, route: Route, rows: u64) {
        self.rows[route as usize] += rows;
    }

    pub(crate) fn forget_rows(&mut self) {
        self.rows = <_>::default();
    }

    pub(crate) fn note(&mut self, decoding: Decoding) {
        match self.decodings.len() {
            MAX_DECODINGS => self.more_decodings += 1,
            _ => self.decodings.push(decoding),
        }
    }

    pub(crate) fn name_members(&mut self, view: &View) {
        let groups = self.decodings.iter().filter_map(|decoding| view.group(decoding.group));
        self.members = groups.map(|group| (group.id, group.members.to_vec())).collect();
    }

    /// Adds the report of work that other peers did.
    pub(crate) fn add(&mut self, other: Report) {
        Route::ALL.into_iter().for_each(|route| self.count(route, other.rows(route)));
        self.peers_asked += other.peers_asked;
        self.network_bytes += other.network_bytes;
        self.rounds += other.rounds;
        self.tasks += other.tasks;
        self.ranges += other.ranges;
        self.delegated += other.delegated;
        self.more_decodings += other.more_decodings;
        self.members.extend(other.members);
        self.bypassed.extend(other.bypassed);
        other.leads.into_iter().for_each(|(lead, tasks)| *self.leads.entry(lead).or_default() += tasks);
        other.decodings.into_iter().for_each(|decoding| self.note(decoding));
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for route in self.routes() {
            writeln!(f, "route {}: {} rows", route.name(), self.rows(route))?;
        }
        for decoding in &self.decodings {
            writeln!(f, "  {decoding}")?;
        }
        if self.more_decodings > 0 {
            writeln!(f, "  and {} more groups", self.more_decodings)?;
        }
        writeln!(
            f,
            "rounds: {}, slice tasks: {}, peers asked: {}",
            self.rounds, self.tasks, self.peers_asked
        )?;
        if self.ranges > 0 {
            writeln!(f, "ranges of groups: {}, finished by other peers: {}", self.ranges, self.delegated)?;
        }
        write!(f, "network bytes: {}", self.network_bytes)
    }
}

impl fmt::Display for Decoding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "group {}, {} stripes", self.group, self.stripes)?;
        if let Some(rollup) = &self.rollup {
            write!(f, " by rollup {rollup}")?;
        }
        let ignored = Slot::all().collect::<SlotSet>().without(self.decoded).without(self.checked);
        write!(f, ": decoded slots {:?}", self.decoded)?;
        for (what, slots) in [("parity", self.parity), ("checked", self.checked), ("ignored", ignored)] {
            if !slots.is_empty() {
                write!(f, ", {what} {slots:?}")?;
            }
        }
        Ok(())
    }
}
