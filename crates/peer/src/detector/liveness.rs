//! From heartbeats to who is down, and who has been away for too long. No I/O.
//!
//! It counts rounds, not time, so a detector that was itself frozen blames nobody for it.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Command, PeerInfo, View};
use net::PeerId;

/// Rounds missed in a row.
pub(super) const DOWN_AFTER: u32 = 3;
/// The same while more than a few, and more than a fifth of the cell, are silent. The likely cause is then load, and
/// the detours that follow a mark would add to it.
const DOWN_IN_A_CROWD_AFTER: u32 = 10;
/// Rounds in which most are silent, after which a detector that still hears enough peers to rebuild from believes it.
const OUTNUMBERED_ROUNDS: u32 = 10;

#[derive(Clone, Copy, Default)]
struct Record {
    missed: u32,
    /// Up one for each round in which the peer is of no use, and down one otherwise. So a peer that keeps crashing or
    /// freezing uses up its grace too, though it is never away for long.
    debt: u32,
    /// Its disk has room again only because its fragments were moved away.
    was_full: bool,
}

impl Record {
    /// If the peer is of no use, the rounds `cost` so much of its grace.
    fn after(self, rounds: u32, cost: u32, here: bool, peer: &PeerInfo) -> Record {
        let is_of_use = here && !peer.is_full();
        Record {
            missed: if here { 0 } else { self.missed.saturating_add(rounds) },
            debt: if is_of_use { self.debt.saturating_sub(rounds) } else { self.debt.saturating_add(cost) },
            was_full: self.was_full || peer.is_full(),
        }
    }
}

/// Every peer keeps one, also while it stands by, so that a change of detector gives nobody a new grace.
pub(super) struct Liveness {
    grace_rounds: u32,
    /// A peer that is away with its zone uses up its grace more slowly, in so many rounds. So once most of the zone is back,
    /// the last to start still have what is left of theirs.
    zone_grace_rounds: u32,
    away_with_zone: BTreeSet<PeerId>,
    /// The rounds counted so far.
    counted: u64,
    outnumbered: u32,
    records: BTreeMap<PeerId, Record>,
}

impl Liveness {
    pub fn new(grace_rounds: u32) -> Liveness {
        let (grace_rounds, (away_with_zone, counted, outnumbered, records)) =
            (grace_rounds.max(DOWN_AFTER), Default::default());
        Liveness {
            grace_rounds,
            zone_grace_rounds: grace_rounds,
            away_with_zone,
            counted,
            outnumbered,
            records,
        }
    }

    /// It is never shorter than the usual grace.
    pub fn with_zone_grace(self, rounds: u32) -> Liveness {
        Liveness { zone_grace_rounds: rounds.max(self.grace_rounds), ..self }
    }

    pub fn note_outages(&mut self, away_with_zone: BTreeSet<PeerId>) {
        self.away_with_zone = away_with_zone;
    }

    /// How much of its grace the next rounds cost a peer that is of no use in them.
    fn cost(&self, rounds: u32, peer: PeerId) -> u32 {
        let slowed =
            |counted: u64| counted * u64::from(self.grace_rounds) / u64::from(self.zone_grace_rounds);
        match self.away_with_zone.contains(&peer) {
            true => (slowed(self.counted + u64::from(rounds)) - slowed(self.counted)) as u32,
            false => rounds,
        }
    }

    /// For rounds in which this peer has not seen for itself, and goes by the catalog's marks.
    pub fn follow<'a>(&mut self, peers: impl Iterator<Item = &'a PeerInfo>, rounds: u32) {
        let earlier = std::mem::take(&mut self.records);
        for peer in peers {
            let cost = self.cost(rounds, peer.id);
            let record =
                earlier.get(&peer.id).copied().unwrap_or_default().after(rounds, cost, peer.up, peer);
            let debt = record.debt.min(self.grace_rounds);
            if debt > 0 || record.was_full {
                self.records.insert(peer.id, Record { missed: 0, debt, ..record });
            }
        }
        self.counted += u64::from(rounds);
    }

    /// How much of their grace peers have used up, for a detector that has just begun.
    pub fn debts(&self) -> Vec<(PeerId, u32)> {
        self.records.iter().map(|(&peer, record)| (peer, record.debt)).filter(|it| it.1 > 0).collect()
    }

    /// Takes another peer's word for how long one that is down has been away. This peer may have restarted meanwhile.
    pub fn inherit(&mut self, peer: PeerId, debt: u32) {
        let record = self.records.entry(peer).or_default();
        record.debt = record.debt.max(debt.min(self.grace_rounds));
    }

    /// Takes each peer of the cell, and whether it answered. Returns what the catalog should be told, or `None` if
    /// most of those who are thought to be up were silent: then it is likelier that the detector is cut off. But only
    /// a detector marks peers down, so if that lasts it must be believed, or the cell would never be repaired again.
    pub fn record<'a>(
        &mut self,
        answers: impl Iterator<Item = (&'a PeerInfo, bool)> + Clone,
    ) -> Option<Vec<Command>> {
        let answered = answers.clone().filter(|(_, here)| *here).count();
        let up = answers.clone().filter(|(peer, _)| peer.up).count();
        self.outnumbered = if answered * 2 < up { self.outnumbered.saturating_add(1) } else { 0 };
        if self.outnumbered > 0 && (answered < layout::DATA || self.outnumbered <= OUTNUMBERED_ROUNDS) {
            self.follow(answers.map(|(peer, _)| peer), 1);
            return None;
        }
        let crowd = up.saturating_sub(answered) > (2 * layout::PARITY).max(up / 5);
        let down_after = if crowd { DOWN_IN_A_CROWD_AFTER } else { DOWN_AFTER };
        let (earlier, mut commands) = (std::mem::take(&mut self.records), Vec::new());
        for (peer, here) in answers {
            let record = earlier.get(&peer.id).copied().unwrap_or_default().after(
                1,
                self.cost(1, peer.id),
                here,
                peer,
            );
            if here != peer.up && (here || record.missed >= down_after) {
                tracing::info!(peer = %peer.id, up = here, "a peer of the cell has come or gone");
                commands.push(Command::SetUp { peer: peer.id, up: here });
            }
            self.records.insert(peer.id, Record { debt: record.debt.min(self.grace_rounds), ..record });
        }
        self.counted += 1;
        Some(commands)
    }

    /// The peers whose fragments should go to others.
    pub fn leaving(&self, view: &View) -> Vec<PeerId> {
        let peers = view.peers_of(view.cell());
        peers.filter(|peer| peer.draining || self.has_no_grace(peer.id)).map(|peer| peer.id).collect()
    }

    /// The peers that have not yet been back for as long as they were away, or for a whole grace, and those that
    /// would only fill up again.
    pub fn unsteady(&self) -> Vec<PeerId> {
        self.records
            .iter()
            .filter(|(_, record)| record.debt > 0 || record.was_full)
            .map(|(&peer, _)| peer)
            .collect()
    }

    pub fn were_full(&self) -> Vec<PeerId> {
        self.records.iter().filter(|(_, record)| record.was_full).map(|(&peer, _)| peer).collect()
    }

    fn has_no_grace(&self, peer: PeerId) -> bool {
        self.records.get(&peer).is_some_and(|record| record.debt >= self.grace_rounds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays rounds in which peers below `silent` do not answer, and applies the commands.
    fn play(liveness: &mut Liveness, peers: &mut [PeerInfo], silent: &[u32]) {
        for &silent in silent {
            let commands = liveness.record(peers.iter().map(|peer| (peer, peer.id.0 >= silent)));
            for command in commands.unwrap_or_default() {
                let Command::SetUp { peer, up } = command else { panic!("{command:?}") };
                peers[peer.0 as usize].up = up;
            }
        }
    }

    fn cell() -> Vec<PeerInfo> {
        let (address, domain, cell, condition) = Default::default();
        let first = PeerInfo {
            id: PeerId(0),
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
        (0..28).map(|id| PeerInfo { id: PeerId(id), ..first.clone() }).collect()
    }

    #[test]
    fn a_restart_is_noticed_but_only_a_long_or_repeated_absence_ends_the_grace() {
        let (mut liveness, mut peers) = (Liveness::new(8), cell());
        play(&mut liveness, &mut peers, &[1, 1]);
        assert!(peers[0].up);
        play(&mut liveness, &mut peers, &[1]);
        assert!(!peers[0].up);
        play(&mut liveness, &mut peers, &[0, 0, 0]);
        assert!(peers[0].up && !liveness.has_no_grace(PeerId(0)));
        play(&mut liveness, &mut peers, &[0, 1, 1].repeat(8));
        assert!(peers[0].up && liveness.has_no_grace(PeerId(0)));
    }

    #[test]
    fn the_loss_of_most_of_a_cell_is_believed_in_the_end() {
        let (mut liveness, mut peers) = (Liveness::new(8), cell());
        play(&mut liveness, &mut peers, &[16; 15]);
        assert!(peers.iter().all(|peer| peer.up));
        play(&mut liveness, &mut peers, &[16; 5]);
        assert_eq!(peers.iter().filter(|peer| peer.up).count(), 12);
    }

    #[test]
    fn a_new_detector_gives_nobody_a_new_grace() {
        let (mut standing_by, mut restarted, mut peers) = (Liveness::new(8), Liveness::new(8), cell());
        peers[0].up = false;
        standing_by.follow(peers.iter(), 7);
        standing_by.debts().into_iter().for_each(|(peer, debt)| restarted.inherit(peer, debt));
        for mut liveness in [standing_by, restarted] {
            assert!(!liveness.has_no_grace(PeerId(0)));
            play(&mut liveness, &mut peers, &[1]);
            assert!(liveness.has_no_grace(PeerId(0)));
        }
    }

    #[test]
    fn a_zone_uses_up_its_grace_slowly_and_its_last_peer_keeps_the_rest() {
        let (mut liveness, mut peers) = (Liveness::new(10).with_zone_grace(100), cell());
        let expired =
            |liveness: &Liveness| Vec::from_iter((0..4).filter(|&id| liveness.has_no_grace(PeerId(id))));
        liveness.note_outages([0, 1, 2].map(PeerId).into());
        play(&mut liveness, &mut peers, &[4; 50]);
        assert_eq!(expired(&liveness), [3]);

        let (mut staying_out, mut same) = (Liveness::new(10).with_zone_grace(100), peers.clone());
        liveness.debts().into_iter().for_each(|(peer, debt)| staying_out.inherit(peer, debt));
        staying_out.note_outages([0, 1, 2].map(PeerId).into());
        staying_out.follow(same.iter(), 49);
        assert_eq!(expired(&staying_out), [3]);
        play(&mut staying_out, &mut same, &[4]);
        assert_eq!(expired(&staying_out), [0, 1, 2, 3]);

        liveness.note_outages(BTreeSet::new());
        play(&mut liveness, &mut peers, &[1; 4]);
        assert_eq!(expired(&liveness), [0u32; 0]);
        play(&mut liveness, &mut peers, &[1]);
        assert_eq!(expired(&liveness), [0]);
    }

    #[test]
    fn a_detector_that_is_cut_off_blames_nobody() {
        let (mut liveness, mut peers) = (Liveness::new(8), cell());
        play(&mut liveness, &mut peers, &[27; 20]);
        assert!(peers.iter().all(|peer| peer.up && !liveness.has_no_grace(peer.id)));
    }
}
