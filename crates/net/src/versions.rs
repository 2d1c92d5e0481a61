//! Which version's messages this peer sends, and keeping out the programs that are too old for the cluster's files.
//!
//! Two peers refuse each other if one's floor is above all that the other speaks. A floor never falls, so no stale
//! word can keep two peers apart that could work together.
//!
//! A program also refuses an older one while neither knows of a floor that it serves. It would migrate that cluster, by an
//! entry that the older one cannot read.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use format::{Gate, Program, Unsupported, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use crate::{Net, PeerId};

/// One more than may be faulty.
const CONVINCING: usize = 5;

/// What a hello says of its sender.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Speaks {
    pub gate: Gate,
    pub newest: Version,
}

impl Default for Speaks {
    fn default() -> Speaks {
        Speaks { gate: Gate::default(), newest: Version::FIRST_GATED }
    }
}

#[derive(Default)]
pub(crate) struct Versions {
    state: Mutex<State>,
    unsupported: SetOnce<Unsupported>,
}

#[derive(Default)]
struct State {
    program: Program,
    gate: Gate,
    /// Until then the gate is a guess, which other peers' hellos correct.
    follows_catalog: bool,
    /// The peers that last greeted with an older program than this one.
    older: BTreeMap<PeerId, Version>,
    /// Whether this peer has begun to migrate the cluster.
    migrates: bool,
    /// Those by whose hellos this program is too old, or too new.
    objectors: BTreeSet<PeerId>,
}

impl Net {
    /// Call it before any connection is made. `floor` is the highest that this peer's disk has known.
    pub fn run_as(&self, program: Program, floor: Option<Version>) {
        let gate = floor.map(Gate::at).unwrap_or_default();
        *self.0.versions.state.lock() = State { program, gate, ..State::default() };
    }

    pub fn program(&self) -> Program {
        self.0.versions.state.lock().program
    }

    /// Send no message that is newer than its `active`, and write no format that is newer than its `floor`.
    /// It may lag behind the catalog's, so a peer serves and reads all that it knows, whatever its own gate says.
    pub fn gate(&self) -> Gate {
        self.0.versions.state.lock().gate
    }

    /// Takes the catalog's gate, and hangs up on those that its floor leaves behind. They may have been paused meanwhile.
    pub fn set_gate(&self, gate: Gate) {
        let mut state = self.0.versions.state.lock();
        (state.gate, state.follows_catalog) = (gate, true);
        let left_behind = Vec::from_iter(state.older.extract_if(.., |_, newest| *newest < gate.floor));
        drop(state);
        left_behind.into_iter().for_each(|(peer, _)| self.link(peer).hang_up());
    }

    /// Comes before a migration, or the leap after a restore. A disk that a restore has left out may know of a higher floor than the log has.
    pub fn keep_out_older_programs(&self) {
        let mut state = self.0.versions.state.lock();
        state.migrates = true;
        let older = std::mem::take(&mut state.older);
        drop(state);
        older.into_keys().for_each(|peer| self.link(peer).hang_up());
    }

    /// Resolves if five peers show that this program does not fit before it has heard from the catalog, which it then may never.
    pub async fn found_unsupported(&self) -> Unsupported {
        *self.0.versions.unsupported.wait().await
    }

    pub(crate) fn speaks(&self) -> Speaks {
        let state = self.0.versions.state.lock();
        Speaks { gate: state.gate, newest: state.program.newest }
    }

    /// Fails unless this peer can work with one that has greeted so.
    pub(crate) fn meet(&self, peer: PeerId, theirs: Speaks) -> io::Result<()> {
        let mut state = self.0.versions.state.lock();
        let (own, floor) = (state.program, state.gate.floor.max(theirs.gate.floor));
        let is_too_new = theirs.newest < own.newest && floor < own.oldest;
        let too_new = is_too_new.then_some(Unsupported::TooNew { oldest: own.oldest });
        if !state.follows_catalog
            && let Some(why) = own.check(theirs.gate).err().or(too_new)
            && state.objectors.insert(peer)
        {
            tracing::warn!("{peer} says that {why}");
            if state.objectors.len() >= CONVINCING {
                _ = self.0.versions.unsupported.set(why);
            }
        }
        if is_too_new || state.migrates && theirs.newest < own.newest {
            return Err(io::Error::other(format!(
                "{peer} runs an older program, in a cluster that must be migrated"
            )));
        }
        if own.newest.min(theirs.newest) < floor {
            return Err(io::Error::other(format!("{peer} or this peer lacks version {floor}")));
        }
        if !state.follows_catalog {
            // The others may no longer serve the messages of the floor that this disk remembers.
            state.gate.active = state.gate.active.max(floor);
        }
        match theirs.newest < own.newest {
            true => state.older.insert(peer, theirs.newest),
            false => state.older.remove(&peer),
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use host::Host;

    use super::*;
    use crate::Request;

    #[derive(Serialize, Deserialize)]
    struct Knock;

    impl Request for Knock {
        type Reply = ();
        const NAME: &'static str = "knock";
    }

    const NEXT: Program = Program { newest: Version(3), oldest: Version(2), release: [0; 3] };

    #[tokio::test]
    async fn an_older_program_is_served_until_the_floor_passes_it() {
        let nets = Net::loopback(&Host::real("unused"), 2).await.unwrap();
        nets.iter().for_each(|net| net.serve(|_, Knock| async {}));
        nets[1].run_as(NEXT, None);
        nets[1].set_gate(Gate { active: Version(3), floor: Version(2) });
        assert_eq!(nets[0].call(PeerId(1), Knock).await, Ok(()));
        nets[1].set_gate(Gate::at(Version(3)));
        for _ in 0..2 {
            assert!(nets[0].call(PeerId(1), Knock).await.is_err());
            assert!(nets[1].call(PeerId(0), Knock).await.is_err());
        }
    }

    #[tokio::test]
    async fn an_older_program_is_refused_until_either_knows_of_a_floor_that_both_serve() {
        let net = Net::loopback(&Host::real("unused"), 1).await.unwrap().remove(0);
        let (own, old) = (Program { newest: Version(4), oldest: Version(3), ..NEXT }, Version(2));
        let meets = |floor, newest| net.meet(PeerId(1), Speaks { gate: Gate::at(floor), newest }).is_ok();
        for noted in [None, Some(old)] {
            net.run_as(own, noted);
            assert!(!meets(old, NEXT.newest) && meets(own.oldest, NEXT.newest) && meets(old, own.newest));
        }
        net.run_as(own, Some(own.oldest));
        assert!(meets(old, NEXT.newest) && !meets(old, old));
        net.keep_out_older_programs();
        assert!(!meets(old, NEXT.newest) && meets(old, own.newest));
    }

    #[tokio::test]
    async fn only_five_peers_can_end_one_and_only_before_it_knows_the_gate() {
        let nets = Net::loopback(&Host::real("unused"), 2).await.unwrap();
        nets[1].set_gate(Gate::default());
        let later = Speaks { gate: Gate::at(Version(9)), newest: Version(9) };
        for peer in [2, 3, 4, 5, 5, 6] {
            assert_eq!(nets[0].found_unsupported().now_or_never(), None);
            assert!(nets.iter().all(|net| net.meet(PeerId(peer), later).is_err()));
        }
        let why = Unsupported::BelowFloor { newest: Version(2), floor: Version(9) };
        assert_eq!(
            Vec::from_iter(nets.iter().map(|it| it.found_unsupported().now_or_never())),
            [Some(why), None]
        );
        assert!(nets.iter().all(|net| net.gate() == Gate::default()));
    }
}
