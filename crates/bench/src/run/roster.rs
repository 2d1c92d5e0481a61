//! Which machine holds which peers, and which sends each switch's rows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::crew::Machine;
use crate::logs::Switches;

/// What a machine tells the others of itself.
#[derive(Serialize, Deserialize)]
pub struct Card {
    /// Where it takes parcels.
    door: String,
    http: Vec<String>,
    can_drag: bool,
}

impl Card {
    pub fn new(cluster: &Cluster, door: u16) -> Card {
        let http: Vec<String> = cluster.peers().iter().map(|peer| peer.http.clone()).collect();
        // Its peers' name for it is one that other machines can reach.
        let host = http[0].rsplit_once(':').map_or("", |(host, _)| host);
        let can_drag = cluster.peers().iter().all(|peer| peer.drag.is_some());
        Card { door: format!("{host}:{door}"), http, can_drag }
    }
}

/// Peers are numbered through all machines, in the order of those.
pub struct Roster {
    cards: BTreeMap<Machine, Card>,
    /// Of each peer.
    machines: Vec<Machine>,
    /// Those that carry a share of the load. The others are bystanders, and may be lost.
    pub workers: Vec<Machine>,
}

impl Roster {
    pub fn new(cards: BTreeMap<Machine, Card>, first_bystander: Machine) -> Roster {
        let machines =
            cards.iter().flat_map(|(&machine, card)| card.http.iter().map(move |_| machine)).collect();
        let workers = cards.keys().copied().filter(|&machine| machine < first_bystander).collect();
        Roster { cards, machines, workers }
    }

    pub fn machines(&self) -> usize {
        self.cards.len()
    }

    pub fn peers(&self) -> usize {
        self.machines.len()
    }

    pub fn addresses(&self) -> Vec<String> {
        self.cards.values().flat_map(|card| card.http.clone()).collect()
    }

    pub fn door(&self, machine: Machine) -> String {
        self.cards[&machine].door.clone()
    }

    pub fn can_drag(&self) -> bool {
        self.cards.values().all(|card| card.can_drag)
    }

    /// The numbers of a machine's peers.
    pub fn peers_of(&self, machine: Machine) -> std::ops::Range<usize> {
        self.machines.partition_point(|&other| other < machine)
            ..self.machines.partition_point(|&other| other <= machine)
    }

    pub fn machine_of(&self, peer: usize) -> Machine {
        self.machines[peer]
    }

    /// Their peer's own machine, unless that is a bystander.
    pub fn sender_of(&self, switches: Switches) -> Machine {
        let peer = usize::from(switches.first) % self.peers();
        match self.machines[peer] {
            own if self.workers.binary_search(&own).is_ok() => own,
            _ => self.workers[peer % self.workers.len()],
        }
    }
}
