//! The proofs that one peer holds, and their files.
//!
//! Each has a file of its own, so the directory of a later time can be laid over a backup's.
//! `restore` leaves it as the operator has put it. A peer that a restore left out sets it aside.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use format::{Kind, files};
use host::Disk;
use layout::log::{ClusterId, LOSSES};
use net::{Incarnation, PeerId, Signature};
use records::Author;
use serde::{Deserialize, Serialize};

/// One more than may be stolen.
pub(super) const SIGNERS: usize = LOSSES + 1;
/// Then the oldest goes. Each takes about 2.5 KB.
const MOST_PROOFS: usize = 2 * crate::tokens::MOST_REVOKED;
const DIRECTORY: &str = "revocations";
const FILE: Kind<Entry> = Kind::first("revocations/proof", 23);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Revoked {
    Token(Author),
    /// A restore lets the peer in again, since the copies may need its fragments.
    Peer(PeerId, Incarnation),
}

impl Revoked {
    /// What is signed.
    pub(super) fn statement(self, cluster: ClusterId) -> Vec<u8> {
        format::encode(&("revoked", cluster, self))
    }

    fn path(self) -> String {
        match self {
            Revoked::Token(Author::Token(start)) => format!("{DIRECTORY}/{:016x}", u64::from_be_bytes(start)),
            Revoked::Token(Author::Root) => format!("{DIRECTORY}/root"),
            Revoked::Token(Author::Peer) => format!("{DIRECTORY}/listeners"),
            Revoked::Peer(peer, Incarnation(after)) => format!("{DIRECTORY}/{peer}-after-{after}"),
        }
    }
}

/// Some peers' word that they have seen a revocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proof {
    pub revoked: Revoked,
    pub signatures: Vec<Signature>,
}

impl Proof {
    /// The thief of a revoked peer can sign anything, so that peer's word no longer counts.
    pub fn is_enough(&self, stolen: &BTreeSet<PeerId>) -> bool {
        let signers = BTreeSet::from_iter(self.signatures.iter().map(|it| it.signer));
        signers.difference(stolen).count() >= SIGNERS
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    /// The order in which this peer got them.
    serial: u64,
    proof: Arc<Proof>,
}

/// All their signatures are genuine.
#[derive(Default)]
pub(super) struct Proofs {
    held: BTreeMap<Revoked, Entry>,
    /// Those whose file is to be written or removed.
    unsaved: BTreeSet<Revoked>,
}

impl Proofs {
    /// A file that cannot be read counts as none, and its proof is fetched again.
    pub fn load(disk: &dyn Disk) -> Proofs {
        let names = disk.list(DIRECTORY).unwrap_or_default().into_iter().filter(|name| !name.contains('.'));
        let read = |name| files::parse(&files::read_bytes(disk, &format!("{DIRECTORY}/{name}"))?, FILE);
        let sound =
            |name| read(name).inspect_err(|error| tracing::warn!(%error, "cannot read a revocation")).ok();
        let entries = names.filter_map(sound).flat_map(|file| file.records);
        Proofs { held: entries.map(|it| (it.proof.revoked, it)).collect(), unsaved: BTreeSet::new() }
    }

    pub fn get(&self, revoked: Revoked) -> Option<&Arc<Proof>> {
        self.held.get(&revoked).map(|it| &it.proof)
    }

    pub fn subjects(&self) -> impl Iterator<Item = Revoked> {
        self.held.keys().copied()
    }

    pub fn insert(&mut self, proof: Proof) {
        let serial = self.held.values().map(|it| it.serial + 1).max().unwrap_or(0);
        self.unsaved.insert(proof.revoked);
        self.held.insert(proof.revoked, Entry { serial, proof: Arc::new(proof) });
        if self.held.len() > MOST_PROOFS
            && let Some((&oldest, _)) = self.held.iter().min_by_key(|(_, it)| it.serial)
        {
            self.held.remove(&oldest);
            self.unsaved.insert(oldest);
        }
    }

    pub fn is_saved(&self) -> bool {
        self.unsaved.is_empty()
    }

    /// Brings the files up to date. It blocks, but not while it holds the lock, and only one call may run at a time.
    pub fn save(proofs: &parking_lot::Mutex<Proofs>, disk: &dyn Disk) -> io::Result<()> {
        loop {
            let Some(revoked) = proofs.lock().unsaved.pop_first() else { return Ok(()) };
            let (entry, path) = (proofs.lock().held.get(&revoked).cloned(), revoked.path());
            let saved = match entry {
                Some(entry) => {
                    let mut bytes = files::header(FILE);
                    files::push_record(&mut bytes, &entry);
                    files::replace_in_chunks(disk, &path, [bytes], &|| {}).map(drop)
                }
                None => files::remove(disk, &path),
            };
            saved.inspect_err(|_| _ = proofs.lock().unsaved.insert(revoked))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use host::LocalDisk;

    use super::*;

    fn proof(token: usize, signers: &[u32]) -> Proof {
        let signatures = signers.iter().map(|&id| Signature::blank(PeerId(id))).collect();
        Proof { revoked: Revoked::Token(Author::Token((token as u64).to_be_bytes())), signatures }
    }

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(FILE);
    }

    #[test]
    fn it_takes_five_signers_that_are_not_revoked() {
        let is_enough = |signers| proof(0, signers).is_enough(&BTreeSet::from([PeerId(9)]));
        assert!(is_enough(&[1, 2, 3, 4, 5]) && is_enough(&[1, 2, 3, 4, 5, 9]));
        assert!(!is_enough(&[1, 2, 3, 4]) && !is_enough(&[1, 2, 3, 4, 4]) && !is_enough(&[1, 2, 3, 4, 9]));
    }

    #[test]
    fn the_oldest_proof_leaves_the_disk_also_after_a_restart() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let (disk, proofs) = (LocalDisk::new(root.path()), parking_lot::Mutex::<Proofs>::default());
        [2, 1].into_iter().for_each(|token| proofs.lock().insert(proof(token, &[1])));
        Proofs::save(&proofs, &disk)?;
        *proofs.lock() = Proofs::load(&disk);
        (3..=MOST_PROOFS).for_each(|token| proofs.lock().insert(proof(token, &[1])));
        proofs.lock().unsaved.clear();
        proofs.lock().insert(proof(0, &[1]));
        Proofs::save(&proofs, &disk)?;
        assert_eq!(Vec::from_iter(Proofs::load(&disk).subjects()), [0, 1].map(|it| proof(it, &[]).revoked));
        Ok(())
    }
}
