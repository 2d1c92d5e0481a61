//! Zones: the machines of a site or a region, which may all be off or cut off together. They have nothing to do with the zones
//! of a stripe, which are runs of lines.
//!
//! The operator names them. Where none is named, machines with neighbouring addresses are taken to fail together. That guess
//! changes with every peer that joins, so it moves votes and breaks ties, and never moves a fragment.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use layout::PARITY;
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::{Common, PeerInfo, WIDTH};

const LONGEST_NAME: usize = 64;
/// One in so many of the peers without a zone are taken to fail together.
const GUESSED_ZONES: usize = 12;
/// Of so few, that share is no more than may be lost anyway.
const TOO_FEW_TO_GUESS: usize = GUESSED_ZONES * PARITY;
/// A zone may always have so many of the voters, or of a group's members. Its loss then leaves room for as many more.
pub(crate) const HARMLESS: usize = PARITY / 2;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FailureZone(Box<str>);

#[derive(Debug, thiserror::Error)]
#[error("name a zone with 1 to {LONGEST_NAME} letters, digits or -_./")]
pub struct BadZoneName;

impl FromStr for FailureZone {
    type Err = BadZoneName;

    fn from_str(name: &str) -> Result<Self, BadZoneName> {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte));
        (is_plain && (1..=LONGEST_NAME).contains(&name.len())).then(|| Self(name.into())).ok_or(BadZoneName)
    }
}

impl fmt::Display for FailureZone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl PeerInfo {
    /// `None` if it is reached by a name.
    pub fn ip(&self) -> Option<IpAddr> {
        self.address.parse().ok().map(|address: SocketAddr| address.ip())
    }
}

/// A zone, named or guessed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Area<'a> {
    Named(&'a FailureZone),
    /// One of 14 equal runs of addresses, so that a group can have a member from each.
    Neighbours(usize),
}

/// Of one cell's peers. Those without a zone are left out if they are few.
pub(crate) fn areas<'a>(cell: &[&'a PeerInfo]) -> BTreeMap<PeerId, Area<'a>> {
    let named = cell.iter().filter_map(|peer| Some((peer.id, Area::Named(peer.zone.as_ref()?))));
    let unnamed = by_address(cell.iter().copied());
    let guessed = unnamed.iter().enumerate().filter(|_| unnamed.len() > TOO_FEW_TO_GUESS);
    named
        .chain(guessed.map(|(rank, peer)| (peer.id, Area::Neighbours(rank * WIDTH / unnamed.len()))))
        .collect()
}

/// Those without a zone.
fn by_address<'a>(peers: impl Iterator<Item = &'a PeerInfo>) -> Vec<&'a PeerInfo> {
    let mut unnamed = Vec::from_iter(peers.filter(|peer| peer.zone.is_none()));
    unnamed.sort_by_cached_key(|peer| (peer.ip(), peer.id));
    unnamed
}

/// Which peers of the whole cluster may fail together, for spreading its voters.
#[derive(Debug)]
pub struct Geography {
    /// For each peer without a zone, how many such machines have lower addresses. Empty if they are few.
    ranks: BTreeMap<PeerId, usize>,
    /// So many of those machines in a row may fail together, wherever the row begins.
    run: usize,
    /// Each machine without a zone counts as one.
    zones: usize,
}

impl Common {
    pub fn geography(&self) -> &Geography {
        self.geography.get_or_init(|| {
            let (peers, mut machines) = (|| self.peers.values().map(|peer| &**peer), BTreeMap::new());
            let mut ranks = BTreeMap::new();
            for peer in by_address(peers()) {
                let next = machines.len();
                ranks.insert(peer.id, *machines.entry(&peer.domain).or_insert(next));
            }
            ranks.retain(|_, _| machines.len() > TOO_FEW_TO_GUESS);
            let named = BTreeSet::from_iter(peers().filter_map(|peer| peer.zone.as_ref())).len();
            Geography { ranks, run: machines.len().div_ceil(GUESSED_ZONES), zones: named + machines.len() }
        })
    }
}

impl Geography {
    /// How many of `others` may fail together with `peer`.
    pub fn beside<'a>(&self, peer: &PeerInfo, others: impl Iterator<Item = &'a PeerInfo>) -> usize {
        let Some(&own) = self.ranks.get(&peer.id) else {
            return others.filter(|other| other.zone.is_some() && other.zone == peer.zone).count();
        };
        let ranks = others.filter_map(|other| self.ranks.get(&other.id).copied());
        let near = Vec::from_iter(ranks.filter(|rank| rank.abs_diff(own) < self.run));
        let in_run_from =
            |first| near.iter().filter(|&rank| (first..first + self.run).contains(rank)).count();
        near.iter().map(|&rank| in_run_from(rank.min(own))).max().unwrap_or(0)
    }

    /// How many of so many voters it is fair for the zone of `peer` to have.
    pub fn fair_share(&self, peer: &PeerInfo, voters: usize) -> usize {
        // Guessed zones overlap, and only evenly spaced voters would leave two in each.
        if peer.zone.is_some() { voters.div_ceil(self.zones).max(HARMLESS) } else { HARMLESS + 1 }
    }
}
