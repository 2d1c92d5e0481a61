//! No append is acknowledged before five members have synced its receipt.

use std::sync::atomic::AtomicBool;

use store::Source;

use super::*;
use crate::append::deliver::PutWithReceipts;

impl Cluster {
    /// The first `count` members that are sent a receipt get such disks just then, which is after the commit.
    fn spoil_first_asked(&self, count: usize, syncs: Syncs) -> Arc<AtomicBool> {
        let (spoilt, is_over) = (Arc::new(Mutex::new(0)), Arc::new(AtomicBool::new(false)));
        for (peer, switch) in self.peers.iter().zip(self.switches.clone()) {
            let (spoilt, is_over) = (spoilt.clone(), is_over.clone());
            peer.net().on_frame(move |frame| {
                let mut spoilt = spoilt.lock();
                if frame.name == PutWithReceipts::NAME
                    && !frame.is_reply
                    && *spoilt < count
                    && !is_over.load(Relaxed)
                {
                    *spoilt += 1;
                    *switch.0.lock() = syncs;
                }
            });
        }
        is_over
    }

    /// The peers that a writer has had sync a receipt of the only append.
    async fn keepers(&self) -> BTreeSet<PeerId> {
        let view = self.peers[0].fresh_view().await.unwrap();
        let stripe = view.all_stripes().next().unwrap();
        let entry = stripe.entries(0).unwrap().next().unwrap();
        let is_its = move |it: &store::Receipt| {
            (it.append, it.snapshot, it.source) == (entry.append, entry.snapshot, Source::Reply)
        };
        let mut keepers = BTreeSet::new();
        for peer in &self.peers {
            keepers.extend(peer.0.store.receipts(is_its).await.receipts.first().map(|_| peer.id()));
        }
        assert!(keepers.iter().all(|keeper| view.group(stripe.group).unwrap().members.contains(keeper)));
        keepers
    }
}

#[tokio::test]
async fn four_members_whose_disks_give_out_after_the_commit_are_passed_by() {
    for syncs in [Syncs::Hang, Syncs::Fail] {
        let cluster = Cluster::start(14).await;
        cluster.spoil_first_asked(4, syncs);
        assert_eq!(cluster.append(0, 1, 30).await.unwrap().rows, 30);
        assert_eq!(cluster.switches.iter().filter(|it| *it.0.lock() == syncs).count(), 4);
        assert!(cluster.keepers().await.len() >= 5);
    }
}

#[tokio::test]
async fn without_five_receipts_the_outcome_is_unknown_and_a_retry_gets_them_for_the_first_attempt() {
    let cluster = Cluster::start(14).await;
    let is_over = cluster.spoil_first_asked(10, Syncs::Fail);
    assert_eq!(cluster.append(0, 1, 30).await, Err(Error::NoQuorum));
    assert_eq!((cluster.committed_rows().await, cluster.keepers().await.len()), (30, 4));
    assert_eq!(
        cluster.append(1, 1, 30).await,
        Err(Error::NoQuorum),
        "no group takes its pieces, but it is not refused"
    );

    is_over.store(true, Relaxed);
    (0..14).for_each(|peer| cluster.set(PeerId(peer), Syncs::Work));
    assert_eq!(cluster.append(2, 1, 30).await.unwrap().rows, 30);
    assert!(cluster.keepers().await.len() >= 5);
    assert_eq!(cluster.committed_rows().await, 30);
}

#[tokio::test]
async fn a_retry_in_another_cell_has_the_first_attempts_group_sync_them() {
    let mut settings = Settings::default();
    settings.catalog.cell_size = 14;
    let cluster = Cluster::with_settings(28, settings).await;
    let cell_of = |peer: &Peer| peer.0.catalog.view().cell();
    let abroad = cluster.peers.iter().position(|peer| cell_of(peer) != cell_of(&cluster.peers[0])).unwrap();
    let is_over = cluster.spoil_first_asked(13, Syncs::Fail);
    assert_eq!(cluster.append(0, 1, 30).await, Err(Error::NoQuorum));

    is_over.store(true, Relaxed);
    (0..28).for_each(|peer| cluster.set(PeerId(peer), Syncs::Work));
    assert_eq!(cluster.append(abroad, 1, 30).await.unwrap().rows, 30);
    assert!(cluster.keepers().await.len() >= 5);
}
