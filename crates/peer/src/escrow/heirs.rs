//! A keeper that leaves hands its masks on, for the peers that are away and so cannot find other keepers.
//!
//! Five *heirs* keep each such mask on their disks, give it only to its owner, and hand it on in turn. No heir is in its owner's
//! failure domain, so no machine has both a mask and its escrow.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use format::{Kind, record};
use futures::future::join_all;
use host::Disk;
use layout::Snapshot;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::{KEEPERS, Key, LASTING, PATIENCE, candidates, mask};
use crate::Peer;

const FILE: &str = "escrow-masks";
const KIND: Kind<Masks> = Kind::first(FILE, 1);
/// They take 40 bytes each.
const MOST_MASKS: usize = 1 << 14;
/// Each passes over the heirs that have failed.
const ROUNDS: u32 = 3;

/// Each with its owner and its first keeper.
type Masks = BTreeSet<(PeerId, PeerId, Key)>;

/// To a peer that is draining `since` this snapshot.
#[derive(Serialize, Deserialize)]
struct HandOn {
    since: Snapshot,
    /// The catalog may not know yet that these are away.
    silent: Vec<PeerId>,
}

/// From such a peer.
#[derive(Serialize, Deserialize)]
struct Inherit {
    since: Snapshot,
    masks: Masks,
}

#[derive(Serialize, Deserialize)]
struct Inherited;

impl Request for HandOn {
    type Reply = ();
    const NAME: &'static str = "hand masks on";
}

impl Request for Inherit {
    /// Whether they are on its disk.
    type Reply = bool;
    const NAME: &'static str = "inherit masks";
}

impl Request for Inherited {
    /// The asker's own, each with its first keeper.
    type Reply = Vec<(PeerId, Key)>;
    const NAME: &'static str = "inherited masks";
}

/// A damaged file has none, since other heirs have the same.
fn read(disk: &dyn Disk) -> io::Result<Masks> {
    let bytes = match disk.open(FILE).and_then(|file| file.read(file.len()? as usize, 0)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    let Some((&version, payload)) = record::split(&bytes).and_then(|it| it.0.split_first_chunk()) else {
        return Ok(Masks::new());
    };
    KIND.decode(u32::from_le_bytes(version), payload).map_err(|why| io::Error::other(why.in_file(FILE)))
}

fn write(disk: &dyn Disk, masks: &Masks) -> io::Result<()> {
    let bytes = record::push(Vec::new(), |bytes| {
        format::encode_after([&bytes[..], &KIND.version.to_le_bytes()].concat(), masks)
    });
    let draft = format!("{FILE}.draft");
    let file = disk.create(&draft)?;
    file.write_at(&bytes, 0).and_then(|()| file.sync())?;
    disk.rename(&draft, FILE)?;
    disk.sync_dir("")
}

impl Peer {
    pub(super) fn serve_heirs(&self) {
        let peer = self.clone();
        self.0.net.serve(move |from, request| {
            let peer = peer.clone();
            async move { _ = peer.hand_masks_on(from, request).await }
        });
        let (peer, writing) = (self.clone(), Arc::new(Mutex::new(())));
        self.0.net.serve(move |from, request| {
            let (peer, writing) = (peer.clone(), writing.clone());
            async move { peer.inherit(from, request, writing).await.is_some() }
        });
        let peer = self.clone();
        self.0.net.serve(move |asker, Inherited| {
            let peer = peer.clone();
            async move {
                let own = peer.inheritance().await.into_iter().filter(|it| it.0 == asker);
                own.map(|(_, keeper, mask)| (keeper, mask)).collect()
            }
        });
    }

    /// Comes before a peer is told that it may go. One that does not answer must be free to go all the same.
    pub(crate) async fn have_masks_handed_on(&self, peer: PeerId, since: Snapshot, silent: &[PeerId]) {
        let view = self.0.catalog.view();
        if view.gate().active >= format::V5 && view.is_up(peer) && !silent.contains(&peer) {
            let request = HandOn { since, silent: silent.into() };
            _ = timeout((ROUNDS + 1) * PATIENCE, self.0.net.call(peer, request)).await;
        }
    }

    async fn inheritance(&self) -> Masks {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || read(&*disk)).await.unwrap_or_default()
    }

    async fn hand_masks_on(&self, from: PeerId, HandOn { since, silent }: HandOn) -> Option<()> {
        let secret = &self.0.config.credentials.as_ref()?.key;
        let view = self.0.catalog.view_at(since, Some(from)).await.ok()?;
        view.peer(self.id()).filter(|it| it.draining)?;
        let away = view.peers_of(view.cell()).filter(|it| !it.up || silent.contains(&it.id));
        let mut masks = self.inheritance().await;
        masks.extend(away.map(|it| (it.id, self.id(), mask(secret, it.id, LASTING))));
        let mut failed = BTreeSet::from_iter(silent);
        for _ in 0..ROUNDS {
            let (mut shares, mut heirs) = (BTreeMap::<_, Masks>::new(), BTreeMap::new());
            for &mask in &masks {
                let Some(owner) = view.peer(mask.0) else { continue };
                let heirs =
                    heirs.entry(owner.id).or_insert_with(|| candidates(&view, owner.id, &owner.domain));
                for &heir in heirs.iter().filter(|it| !failed.contains(it)).take(KEEPERS) {
                    shares.entry(heir).or_default().insert(mask);
                }
            }
            let send = async |(heir, masks)| {
                let reply = timeout(PATIENCE, self.0.net.call(heir, Inherit { since, masks })).await;
                (!matches!(reply, Ok(Ok(true)))).then_some(heir)
            };
            let before = failed.len();
            failed.extend(join_all(Vec::from_iter(shares.into_iter().map(send))).await.into_iter().flatten());
            if failed.len() == before {
                break;
            }
        }
        Some(())
    }

    async fn inherit(
        &self,
        from: PeerId,
        Inherit { since, masks }: Inherit,
        writing: Arc<Mutex<()>>,
    ) -> Option<()> {
        let view = self.0.catalog.view_at(since, Some(from)).await.ok()?;
        view.peer(from).filter(|it| it.draining)?;
        let (disk, turn) = (self.0.host.disk().clone(), writing.lock_owned().await);
        let add = move || {
            let (_turn, before) = (turn, read(&*disk).ok()?);
            let all = Masks::from_iter(before.union(&masks).filter(|it| view.peer(it.0).is_some()).copied());
            (all == before || all.len() <= MOST_MASKS && write(&*disk, &all).is_ok()).then_some(())
        };
        self.0.host.blocking(add).await
    }

    /// This peer's masks that the others of its cell have inherited, each with its first keeper.
    pub(super) async fn masks_from_heirs(&self) -> BTreeSet<(PeerId, Key)> {
        let view = self.0.catalog.view();
        let others = view.peers_of(view.cell()).filter(|it| it.up && view.gate().active >= format::V5);
        let asked = Vec::from_iter(others.map(|it| timeout(PATIENCE, self.0.net.call(it.id, Inherited))));
        join_all(asked).await.into_iter().flatten().flatten().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_shapes_of_masks() {
        format::shape::check(super::KIND);
    }
}
