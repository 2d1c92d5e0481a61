//! The appends that a recovery cuts off a stripe.

use layout::{Snapshot, StripeId, StripeName};

use crate::disk::MemoryDisk;
use crate::sample::Sample;
use crate::{SIZES, open};

#[tokio::test]
async fn a_tail_is_copied_alike_whether_the_stripe_was_sealed_with_it_without_it_or_not_at_all() {
    let sample = Sample::new(1, 3, &SIZES);
    let copy = StripeName { id: StripeId(2), ..sample.name() };
    for kept in 1..SIZES.len() {
        let mut copies = Vec::new();
        for sealed in [Some(sample.name()), Some(sample.prefix(kept)), None] {
            let disk = MemoryDisk::new();
            let mut store = open(&disk).await;
            sample.commit(&store).await;
            match sealed {
                Some(name) => store.seal(&name).await.unwrap(),
                None => {
                    store = open(&disk).await;
                    store.extend(StripeId(1), |_| sample.entries[..kept].to_vec());
                }
            }
            store.withhold(sample.entries.iter().map(|entry| entry.append));
            store.tidy().await.unwrap();
            store.copy_with_tail(sample.prefix(kept), &sample.entries[kept..], copy).await.unwrap();
            let whole = store.fragment(&copy).unwrap().whole().unwrap();
            let shown = whole.directory.zones().skip(whole.directory.hidden_zones());
            assert_eq!(
                shown.map(|zone| i64::from(zone.rows)).sum::<i64>(),
                SIZES[kept..].iter().sum::<i64>()
            );
            sample.read(&store, kept).unwrap();
            copies.push((whole.manifest, whole.directory));
        }
        assert!(copies[0].0.edition.is_some() && copies.iter().all(|it| *it == copies[0]));
    }
}

#[tokio::test]
async fn a_sealed_piece_that_a_restart_stages_again_is_known_to_be_spent() {
    let (disk, sealed, other) = (MemoryDisk::new(), Sample::new(1, 3, &[5, 6]), Sample::new(2, 3, &[7]));
    let store = open(&disk).await;
    sealed.commit(&store).await;
    other.commit(&store).await;
    store.seal(&sealed.name()).await.unwrap();

    let store = open(&disk.after_power_loss(false)).await;
    let inventory = store.inventory(Snapshot(9), false, |_| None).await;
    assert_eq!((inventory.pieces.len(), inventory.spent.len()), (3, 1));
    assert!(inventory.spent[0].appends.iter().map(|(entry, _)| entry).eq(&sealed.entries));
    assert!(store.obsolete_spent().await.is_empty());
    crate::cleared::drop_staged(&store, |_| true);
    store.tidy().await.unwrap();
    assert_eq!(store.obsolete_spent().await, ["spent/1"]);
}

#[tokio::test]
async fn a_later_piece_in_doubt_is_listed_only_for_forgotten_commits() {
    let (store, sample) = (open(&MemoryDisk::new()).await, Sample::new(1, 3, &[5]));
    store.put(sample.staged[0].clone()).await.unwrap();
    store.withhold([sample.entries[0].append]);
    for (with_withheld, listed) in [(false, 0), (true, 1)] {
        assert_eq!(store.inventory(Snapshot(0), with_withheld, |_| None).await.pieces.len(), listed);
    }
}
