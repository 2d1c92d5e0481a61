//! Dealing newcomers into cells.
//!
//! A peer keeps its cell. So newcomers wait and are dealt together: placed one by one as they came,
//! a cell would be the peers of a few machines, and its groups could not span 14 failure domains.

use std::collections::BTreeSet;

use net::PeerId;

use super::zones::allowances;
use crate::command::Proposal;
use crate::state::State;
use crate::{CellId, Command, WIDTH};

impl State {
    /// One entry of the log, which admits the waiting peers and forms the homes that their cells then need.
    pub fn welcome(&self) -> Vec<Proposal> {
        let (mut draft, mut entry) = (self.clone(), Vec::new());
        let mut add = |draft: &mut State, command| {
            let proposal = Proposal::new(0, self.snapshot, command);
            draft.apply(self.snapshot, vec![proposal.clone()]);
            entry.push(proposal);
        };
        if let Some(command) = self.take_back() {
            add(&mut draft, command);
        }
        let deal = draft.deal();
        add(&mut draft, deal);
        for cell in draft.view(CellId(0)).cells() {
            while let Some(command) = draft.view(cell).add_home(&self.settings) {
                add(&mut draft, command);
            }
        }
        entry
    }

    /// Those who bring fragments go to the fragments' cell. If `recover` gave up their joining, theirs may be the only copies.
    /// If it gave up their cell too, that is founded again, however few of them are back.
    fn take_back(&self) -> Option<Command> {
        let wishes = self.waiting.iter().filter_map(|(&peer, applicant)| Some((peer, applicant.cell?)));
        let peers: Vec<_> = wishes
            .filter(|(_, cell)| self.common.salvage.is_some() || self.common.cells.contains_key(cell))
            .collect();
        (!peers.is_empty()).then_some(Command::Admit(peers))
    }

    fn deal(&self) -> Command {
        let mut waiting: Vec<_> = self.waiting.iter().collect();
        waiting.sort_by_key(|(_, applicant)| (&applicant.zone, &applicant.domain));
        // Each cell's turns come at even intervals, so it gets its share of every zone and domain.
        let unused = (0..).map(CellId).filter(|cell| !self.common.cells.contains_key(cell));
        let mut turns: Vec<(u64, u64, CellId)> = (self.common.cells.keys().copied().chain(unused))
            .zip(self.quotas())
            .flat_map(|(cell, quota)| (0..quota).map(move |turn| (2 * turn + 1, quota, cell)))
            .collect();
        turns.sort_by(|a, b| (a.0 * b.1).cmp(&(b.0 * a.1)));
        Command::Admit(
            waiting.into_iter().zip(turns).map(|((&peer, _), (_, _, cell))| (peer, cell)).collect(),
        )
    }

    /// How many of the waiting peers each cell gets, new cells included.
    fn quotas(&self) -> Vec<u64> {
        // Those that are down or leaving do not count, so that their replacements go where they were.
        let stays = |id: &&PeerId| self.common.peers.get(*id).is_some_and(|peer| peer.up && !peer.draining);
        let mut sizes: Vec<usize> =
            self.common.cells.values().map(|peers| peers.iter().filter(stays).count()).collect();
        let (waiting, cell_size) = (self.waiting.len(), (self.settings.cell_size as usize).max(WIDTH));
        let wanted = (self.common.peers.len() + waiting + cell_size / 2) / cell_size;
        let domains: BTreeSet<_> = self.waiting.values().map(|applicant| &applicant.domain).collect();
        // Newcomers from a few machines would make a poor cell, unless they are the first. So would those of a few zones, but
        // a cluster may be built site by site, and its cells must not grow without bound.
        let zones = allowances(self.waiting.values().map(|applicant| applicant.zone.as_ref()));
        let has_zones_enough = zones.values().all(Option::is_some) || wanted > 2 * sizes.len();
        let possible =
            if domains.len() >= WIDTH && has_zones_enough || sizes.is_empty() { waiting / WIDTH } else { 0 };
        let old = sizes.len();
        sizes.resize(wanted.clamp(old, old + possible).max(1), 0);

        let mut quotas = vec![0; sizes.len()];
        for _ in 0..waiting {
            let neediest =
                (0..sizes.len()).min_by_key(|&cell| (cell < old || sizes[cell] >= WIDTH, sizes[cell]));
            let cell = neediest.expect("there is a cell");
            sizes[cell] += 1;
            quotas[cell] += 1;
        }
        quotas
    }
}
