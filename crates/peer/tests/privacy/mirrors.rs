//! Mirrors are sent ahead of any query, so the spies watch them through moves and second slots.

use std::collections::BTreeSet;

use layout::{Family, Slice, class_of};

use crate::spy::Spy;
use crate::{Cluster, TABLES};

impl Cluster {
    async fn until_mirrored(&self) {
        self.until(|status| {
            let (stripes, mirrors) = (status.stripes, status.mirrors);
            (stripes.degraded, stripes.moving, mirrors.pending) == (0, 0, 0) && mirrors.kept > 0
        })
        .await;
    }

    /// What each peer was sent as a mirror since the last haul, and what its disk has.
    fn spies_on_mirrors(&self) -> Vec<[Spy; 2]> {
        let spies = |(id, watched): (usize, &crate::Watched)| {
            let [mut sent, mut disk] = <[Spy; 2]>::default();
            for (name, frame) in watched.inbox.lock().iter().filter(|(name, _)| *name == "rebuild.mirror") {
                sent.read(&self.secrets, name, frame.clone());
            }
            disk.read_dir(&self.secrets, &self.dir.path().join(id.to_string()).join("mirrors"));
            [sent, disk]
        };
        self.peers.iter().enumerate().map(spies).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_mirror_is_of_one_family_of_a_row_and_its_file_shows_nothing() {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    cluster.load().await;
    cluster.until(|status| status.stripes.total - status.stripes.unsealed == TABLES.len()).await;
    cluster.until_mirrored().await;
    let spies = cluster.spies_on_mirrors();
    assert!(spies.iter().all(|[_, disk]| disk.rows_seen().next().is_none()));
    assert!(
        spies.iter().flat_map(|[sent, _]| sent.rows_seen()).count() > 2 * 3 * 400,
        "the spies missed them"
    );

    let view = cluster.peers[0].peer.catalog().view();
    for (watched, [sent, _]) in cluster.peers.iter().zip(&spies) {
        let mut rows = BTreeSet::new();
        for (table, line, column, slice) in sent.rows_seen() {
            let table = view.table(TABLES[table].0).unwrap();
            let (family, diagonal): (Family, _) =
                (table.schema.columns()[column].family, table.schema.diagonal());
            let stripe = view.stripes(table.id).find(|stripe| stripe.is_sealed()).unwrap();
            let slot = view.group(stripe.group).unwrap().slot_of(watched.peer.id()).unwrap();
            let slice = Slice(slice as u8);
            assert!(
                diagonal.mirrored_at(class_of(stripe.id), slot).any(|it| (it.0, it.1) == (family, slice))
            );
            assert!(diagonal.all().iter().all(|family| diagonal.holder(family, slice) != slot));
            assert!(rows.insert((line, slice)), "{slot:?} was sent two families of a row");
        }
    }
    cluster.assert_no_complete_record();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn mirrors_that_follow_a_repair_give_nobody_a_complete_record() {
    let mut cluster = Cluster::start(17, 500).await;
    cluster.load().await;
    cluster.until_mirrored().await;
    // The spies are first shown all that they may see, so that one family more completes a record.
    cluster.ask_everything(Some(query::Route::Rebuilt)).await;
    cluster.assert_no_complete_record();
    for dead in [3, 8, 11] {
        cluster.peers[dead].peer.net().shutdown();
    }
    cluster.until(|status| status.peers.up == 14).await;
    cluster.until_mirrored().await;
    let was_sent_some = |[sent, _]: &[Spy; 2]| sent.rows_seen().next().is_some();
    assert!(cluster.spies_on_mirrors().iter().any(was_sent_some), "the spies missed the new mirrors");
    cluster.peers[5].peer.net().shutdown();
    cluster.ask_everything(None).await;
    cluster.assert_no_complete_record();
}

/// A peer that has kept a secret copy of what it was sent could join two slots. Its disk and its memory must not.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_peer_that_takes_a_second_slot_keeps_no_mirror_of_its_first() {
    let mut cluster = Cluster::start(15, 500).await;
    cluster.load().await;
    cluster.until(|status| status.stripes.total - status.stripes.unsealed >= TABLES.len()).await;
    cluster.until_mirrored().await;
    let root = cluster.peers[0].peer.clone();
    let view = root.catalog().view();
    let id = view.stripes(view.table("three").unwrap().id).find(|it| it.is_sealed()).unwrap().id;
    let members = || {
        let view = root.catalog().view();
        view.group(view.stripe(id).unwrap().group).unwrap().members
    };
    let diagonal = view.table("three").unwrap().schema.diagonal();
    let slices = |slot| BTreeSet::from_iter(diagonal.mirrored_at(class_of(id), slot).map(|it| it.1.0));
    let parity_slot = |family| {
        let mut slots = diagonal.parity_slots(Family(family)).into_iter();
        slots.find(|slot| members()[usize::from(slot.0)] != root.id()).unwrap()
    };
    let [first, second] = [0, 1].map(parity_slot);
    let [mover, lost] = [first, second].map(|slot| members()[usize::from(slot.0)]);
    let mirrored = || {
        let files = std::fs::read_dir(cluster.dir.path().join(mover.0.to_string()).join("mirrors")).unwrap();
        let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
        BTreeSet::from_iter(
            names.filter_map(|name| name.strip_prefix(&format!("{id}."))?.split('.').next()?.parse().ok()),
        )
    };
    assert!(mirrored() == slices(first) && slices(first) != slices(second));

    let drain =
        async |draining| root.drain(root.authorize("root").await.unwrap(), mover, draining).await.unwrap();
    drain(true).await;
    cluster.until(|status| !members().contains(&mover) && status.stripes.moving == 0).await;
    cluster.peers[lost.0 as usize].peer.net().shutdown();
    cluster.until(|status| status.stripes.stranded > 0).await;
    drain(false).await;
    cluster.until(|_| members()[usize::from(second.0)] == mover).await;
    assert!(mirrored().is_subset(&slices(second)));
    cluster.until(|_| mirrored() == slices(second)).await;

    let mut thief = Spy::default();
    thief.read_dir(&cluster.secrets, &cluster.dir.path().join(mover.0.to_string()).join("mirrors"));
    assert!(thief.rows_seen().next().is_none());
}
