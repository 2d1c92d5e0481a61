//! The *arbiters*: a sample of ordinary peers who decide between the voters and a `recover` that would give them up.
//!
//! A confirmation (`catalog::arbiters::confirm`), a recovery's claim (`catalog::recovery::claim`) and a change of the panel each need a quorum of it. Whatever
//! a quorum has stored, an arbiter of every later quorum remembers, though 4 peers have empty or old disks or run twice. For a
//! panel names a process for each arbiter, and there are two ways to make a quorum:
//!
//! - over half of those very processes, which have forgotten nothing and are in one place each;
//! - a few more of any processes, so many that they share five arbiters with the other quorum.
//!
//! Nothing here does I/O: `catalog::arbiters` asks and answers.

mod shares;

use std::collections::{BTreeMap, BTreeSet};

use layout::log::{LOSSES, Process};
use net::PeerId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::shares::{Count, Counts};
use crate::view::Common;
use crate::{FailureZone, WIDTH};

/// Few enough to call at once, and enough that a quorum of them is up when most peers are.
const MOST_ARBITERS: usize = 127;

/// Those who have said yes.
pub type Ayes = BTreeMap<PeerId, Process>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arbiter {
    pub id: PeerId,
    pub address: String,
    pub process: Option<Process>,
}

/// In the same order, whoever draws it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panel(pub Vec<Arbiter>);

fn lot(peer: PeerId) -> u64 {
    xxh3_64(&peer.0.to_le_bytes())
}

/// Whether a peer is drained, whether it is down, and whether it is draining. One that is down may come back, but one that is
/// drained may be switched off for good at any time.
type Absence = (bool, bool, bool);
const SERVING: Absence = (false, false, false);

/// How many of the largest domains, up to four, a panel of so many can lose in a blackout, if those that serve are in these.
fn spare_domains<'a>(arbiters: usize, domains: impl Iterator<Item = &'a str>) -> usize {
    let mut sizes = BTreeMap::<&str, usize>::new();
    domains.for_each(|domain| *sizes.entry(domain).or_default() += 1);
    let mut sizes = Vec::from_iter(sizes.into_values());
    sizes.sort_unstable();
    let left = |lost| sizes.iter().rev().skip(lost).sum::<usize>();
    (1..=LOSSES).take_while(|&lost| left(lost) >= Quorum::Change.sizes(arbiters).1).count()
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Quorum {
    /// Two of these meet too, so that voters that run twice cannot serve on both sides of a cut.
    Confirm,
    /// As many but for one, if that leaves just half. It still meets every claim, in one arbiter fewer.
    Half,
    Claim,
    /// As for a claim, but a panel of under 16 must be able to replace four peers that a blackout took. It then shares only
    /// four arbiters with a confirmation from named processes (see bug 150 in the journal).
    Change,
    /// So many that there would be a confirmation without any four of them, even after a blackout.
    Reserve,
}

impl Quorum {
    /// How many of so many arbiters it takes: of the processes that the panel names, and of any.
    fn sizes(self, arbiters: usize) -> (usize, usize) {
        let over_half = arbiters / 2 + 1;
        // With fewer than nine, a confirmation could not spare four arbiters after a blackout.
        let most = over_half.max(2 * LOSSES + 1).min(arbiters);
        let sharing_five_with = |other: usize| (arbiters + LOSSES + 1 - other).min(arbiters);
        match self {
            Quorum::Confirm => (over_half, sharing_five_with(most)),
            Quorum::Half => (arbiters.div_ceil(2), sharing_five_with(most)),
            Quorum::Claim => (most, sharing_five_with(over_half)),
            Quorum::Change => (most, sharing_five_with(most)),
            Quorum::Reserve => (sharing_five_with(most) + LOSSES, sharing_five_with(most) + LOSSES),
        }
    }

    /// By so many ayes of the processes that the panel names, among so many of any.
    fn is_met(self, arbiters: usize, named: usize, any: usize) -> bool {
        let sizes = self.sizes(arbiters);
        named >= sizes.0 || any >= sizes.1
    }
}

impl Panel {
    pub fn of(peers: impl IntoIterator<Item = (PeerId, String)>) -> Panel {
        let mut peers = Vec::from_iter(peers);
        peers.sort_by_key(|&(id, _)| lot(id));
        let arbiter = |(id, address)| Arbiter { id, address, process: None };
        Panel(peers.into_iter().take(MOST_ARBITERS).map(arbiter).collect())
    }

    /// Of the peers that are up and not drained, so that those that went one by one are not needed. Others make up 14,
    /// since a smaller panel could not spare any four.
    pub fn wanted(common: &Common) -> Panel {
        let peers = common.peers.values().filter(|it| !common.access.is_revoked(it.id));
        Panel::spread(peers.map(|it| {
            ((it.drained, !it.up, it.draining), it.id, &*it.address, it.zone.as_ref(), &*it.domain)
        }))
    }

    /// Of these ids, with their addresses and domains.
    pub fn of_founders<'a>(peers: impl Iterator<Item = (PeerId, &'a str, &'a str)>) -> Panel {
        Panel::spread(peers.map(|(id, address, domain)| (SERVING, id, address, None, domain)))
    }

    /// A machine is one loss, however many peers it runs. So the domains give an arbiter each in turn, zone by zone, and the panel is
    /// the largest of those that can spare the most domains.
    fn spread<'a>(
        peers: impl Iterator<Item = (Absence, PeerId, &'a str, Option<&'a FailureZone>, &'a str)>,
    ) -> Panel {
        let (mut peers, mut turns) = (Vec::from_iter(peers), BTreeMap::<&str, usize>::new());
        peers.sort_by_cached_key(|&(absence, id, ..)| (absence, lot(id)));
        let mut turns_of_zones = BTreeMap::<_, usize>::new();
        peers.sort_by_cached_key(|&(absence, .., zone, domain)| {
            let turn = *turns.entry(domain).and_modify(|turn| *turn += 1).or_default();
            (absence, turn, *turns_of_zones.entry((turn, zone)).and_modify(|turn| *turn += 1).or_default())
        });
        let serving = peers.iter().filter(|&&(absence, ..)| absence == SERVING).count();
        let spared =
            |size: &usize| spare_domains(*size, peers.iter().take(*size).map(|&(.., domain)| domain));
        let size = (WIDTH..=serving.min(MOST_ARBITERS)).max_by_key(spared).unwrap_or(WIDTH);
        Panel::of(peers.into_iter().take(size).map(|(_, id, address, ..)| (id, address.to_owned())))
    }

    /// Names the processes that have answered, and for the others those that `before` named.
    pub fn naming(mut self, answered: &Ayes, before: &Panel) -> Panel {
        for arbiter in &mut self.0 {
            let former = || before.0.iter().find(|it| it.id == arbiter.id)?.process;
            arbiter.process = answered.get(&arbiter.id).copied().or_else(former);
        }
        self
    }

    /// How many of them a confirmation can do without, even if all the others have restarted.
    pub(crate) fn spare(&self) -> usize {
        self.0.len() - Quorum::Confirm.sizes(self.0.len()).1
    }

    /// Whether the others can confirm, as the processes that it names.
    pub fn confirms_without(&self, absent: usize) -> bool {
        let left = self.0.len() - absent;
        Quorum::Confirm.is_met(self.0.len(), left, left)
    }

    pub fn has_quorum(&self, quorum: Quorum, ayes: &Ayes) -> bool {
        let is_named = || self.0.iter().filter_map(|it| Some(it.process == Some(*ayes.get(&it.id)?)));
        quorum.is_met(self.0.len(), is_named().filter(|&it| it).count(), is_named().count())
    }
}

/// Orders all [`Panels`] that a cluster ever has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Edition {
    /// Where the log began anew at the last recovery.
    pub recovery: u64,
    step: u64,
}

impl Edition {
    /// After a restore the steps go on from `first_step`. Such editions outrank all others, which may be of the abandoned history.
    pub fn rank(self, first_step: u64) -> (bool, Edition) {
        (self.step >= first_step, self)
    }
}

/// The panel, and during a change also the one that takes over. A quorum is then one of each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panels {
    pub edition: Edition,
    pub sitting: Panel,
    pub next: Option<Panel>,
}

impl Panels {
    pub fn first(sitting: Panel) -> Panels {
        Panels { sitting, ..Panels::default() }
    }

    fn then(&self, sitting: Panel, next: Option<Panel>) -> Panels {
        Panels { edition: Edition { step: self.edition.step + 1, ..self.edition }, sitting, next }
    }

    pub fn changing_to(&self, next: Panel) -> Panels {
        self.then(self.sitting.clone(), Some(next))
    }

    /// See [`Edition::rank`].
    #[must_use]
    pub fn at_least_at(self, step: u64) -> Panels {
        Panels { edition: Edition { step: self.edition.step.max(step), ..self.edition }, ..self }
    }

    /// The end of the change. It may be committed only once a quorum has `self` on disk.
    pub fn changed(&self) -> Option<Panels> {
        Some(self.then(self.next.clone()?, None))
    }

    pub fn recovered_at(&self, recovery: u64) -> Panels {
        Panels { edition: Edition { recovery, ..self.edition }, ..self.clone() }
    }

    /// Each once, and with its latest address.
    pub fn arbiters(&self) -> impl Iterator<Item = &Arbiter> {
        let mut seen = BTreeSet::new();
        self.next.iter().chain([&self.sitting]).flat_map(|it| &it.0).filter(move |it| seen.insert(it.id))
    }

    pub fn ids(&self) -> impl Iterator<Item = PeerId> {
        self.arbiters().map(|arbiter| arbiter.id)
    }

    pub fn have_quorum(&self, quorum: Quorum, ayes: &Ayes) -> bool {
        self.next.iter().chain([&self.sitting]).all(|panel| panel.has_quorum(quorum, ayes))
    }

    /// Like [`Quorum::Reserve`], but without any four failure domains.
    pub fn spare_four_domains(&self, ayes: &Ayes, common: &Common) -> bool {
        self.next.iter().chain([&self.sitting]).all(|Panel(arbiters)| {
            let serving = arbiters.iter().filter(|it| ayes.contains_key(&it.id));
            let domains = serving.filter_map(|it| Some(&*common.peers.get(&it.id)?.domain));
            spare_domains(arbiters.len(), domains) == LOSSES
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    #[test]
    fn quorums_share_one_process_or_five_arbiters_and_only_a_claim_cannot_spare_four() {
        let sizes = |arbiters| [Quorum::Confirm, Quorum::Claim, Quorum::Change].map(|it| it.sizes(arbiters));
        for arbiters in 9..=MOST_ARBITERS {
            let meet = |(named, any): (usize, usize), other: (usize, usize)| {
                let fewest = (named + other.1).min(any + other.0).min(any + other.1);
                named + other.0 > arbiters && fewest > arbiters + LOSSES
            };
            let [confirm, claim, change] = sizes(arbiters);
            assert!(meet(claim, confirm) && meet(claim, claim) && meet(claim, change));
            assert!(meet(change, confirm) && meet(confirm, confirm) || arbiters < 16);
            assert!(Quorum::Half.sizes(arbiters).0 + claim.0.min(claim.1) > arbiters);
            assert!(confirm.1.max(change.1) + LOSSES <= arbiters);
            assert!(
                confirm.0 <= claim.0 && confirm.1 <= claim.1,
                "whoever took a claim can confirm the new voters"
            );
        }
        assert_eq!([14, 24].map(sizes), [[(8, 10), (9, 11), (9, 10)], [(13, 16); 3]]);
    }

    #[test]
    fn a_panel_leaves_out_only_the_peers_that_make_four_machines_too_many() {
        let size = |machines: &[(usize, usize)]| {
            let peers = machines.iter().flat_map(|&(count, peers)| vec![peers; count]);
            let domains = Vec::from_iter(peers.enumerate().flat_map(|(n, peers)| vec![n.to_string(); peers]));
            Panel::of_founders((0..).zip(&domains).map(|(id, domain)| (PeerId(id), "", &**domain))).0.len()
        };
        assert_eq!([(24, 1), (14, 2), (1, 20), (250, 36)].map(|alike| size(&[alike])), [24, 28, 20, 127]);
        assert_eq!([size(&[(14, 1), (4, 4)]), size(&[(13, 1), (1, 30)])], [20, 14]);
    }

    #[test]
    fn four_arbiters_to_spare_are_not_four_machines() {
        let mut common = Common::default();
        for id in (0..20).map(PeerId) {
            let (address, domain) = (String::new(), (id.0 % 18).to_string());
            let (cell, condition) = (crate::CellId(0), crate::Condition::Sound);
            let peer = crate::PeerInfo {
                id,
                address,
                cell,
                domain,
                up: true,
                draining: false,
                drained: false,
                condition,
                program: None,
                zone: None,
                stopping: false,
            };
            common.peers.insert(id, peer.into());
        }
        let panels = Panels::first(Panel::wanted(&common));
        let spare = |silent: u32| {
            let ayes = Ayes::from_iter((0..20).filter(|&id| id != silent).map(|id| (PeerId(id), Process(1))));
            (panels.have_quorum(Quorum::Reserve, &ayes), panels.spare_four_domains(&ayes, &common))
        };
        assert_eq!([20, 5].map(spare), [(true, true), (true, false)]);
    }

    #[test]
    fn a_change_needs_both_panels_and_restarted_arbiters_count_for_less() {
        let ayes = |ids: Range<u32>, process| Ayes::from_iter(ids.map(|id| (PeerId(id), Process(process))));
        let panel = |ids: Range<u32>| {
            Panel::of(ids.clone().map(|id| (PeerId(id), String::new())))
                .naming(&ayes(ids, 1), &Panel::default())
        };
        let changing = Panels::first(panel(0..24)).changing_to(panel(10..24));
        let suffice = |(ids, process)| changing.have_quorum(Quorum::Change, &ayes(ids, process));
        assert_eq!([(0..18, 1), (12..24, 1), (11..24, 1)].map(suffice), [false, false, true]);
        assert_eq!([(9..24, 2), (8..24, 2)].map(suffice), [false, true]);
        assert!(changing.changed().unwrap().have_quorum(Quorum::Change, &ayes(15..24, 1)));
    }
}
