//! What a peer has heard of commits.

use std::sync::atomic::Ordering::Relaxed;

use layout::log::{EntryId, Leader, Process};
use layout::{AppendId, Snapshot};
use shardcount_store::{Readable, Receipt, Source, Spared, Store};

use crate::disk::MemoryDisk;
use crate::open;
use crate::sample::Sample;

fn receipt(append: AppendId, term: u64, index: u64) -> Receipt {
    let heard = EntryId { leader: Leader { term, peer: 0 }, index, process: Process(1) };
    Receipt { append, snapshot: Snapshot(index), heard, source: Source::Feed }
}

async fn all(store: &Store) -> Vec<Receipt> {
    let mut all = store.receipts(|_| true).await.receipts;
    all.sort_by_key(|it| it.snapshot);
    all.dedup();
    all
}

async fn forget(store: &Store, of_earlier_processes: bool) -> bool {
    store.forget_receipts(Spared { of_earlier_processes, others: |_: &Receipt| false }).await.is_ok()
}

#[tokio::test]
async fn synced_receipts_outlast_the_power_and_the_last_of_each_leader_is_told() {
    let disk = MemoryDisk::new();
    let (store, noted) =
        (open(&disk).await, [(1, 5), (1, 6), (2, 7)].map(|it| receipt(AppendId(it.1), it.0, it.1)));
    store.note_receipts(noted);
    assert_eq!(all(&store).await, noted);
    store.sync_receipts().await.unwrap();
    for torn in [false, true] {
        let store = open(&disk.after_power_loss(torn)).await;
        assert_eq!(all(&store).await, noted);
        assert_eq!(store.last_receipted().await.receipts, noted[1..]);
    }
}

#[tokio::test]
async fn receipts_that_could_not_be_written_are_still_told_and_are_written_later() {
    let (disk, noted) = (MemoryDisk::new(), [receipt(AppendId(1), 1, 5)]);
    let store = open(&disk).await;
    disk.fail_after(0);
    store.note_receipts(noted);
    assert!(store.sync_receipts().await.is_err());
    disk.fail_after(i64::MAX);
    assert_eq!(all(&store).await, noted);
    store.sync_receipts().await.unwrap();
    assert_eq!(all(&open(&disk.after_power_loss(false)).await).await, noted);
}

#[tokio::test]
async fn a_receipt_stays_while_a_restart_would_find_its_piece_wherever_the_power_fails() {
    let (sealed, loose) = (Sample::new(1, 3, &[5]), Sample::new(2, 3, &[7]));
    let noted = [sealed.entries[0].append, loose.entries[0].append, AppendId(99)];
    let noted = [0, 1, 2].map(|it| receipt(noted[it], 1, it as u64));
    for steps in 0.. {
        let disk = MemoryDisk::new();
        let store = open(&disk).await;
        sealed.commit(&store).await;
        store.put(loose.staged[0].clone()).await.unwrap();
        store.seal(&sealed.name()).await.unwrap();
        store.note_receipts(noted);
        store.sync_receipts().await.unwrap();
        assert!(forget(&store, false).await);
        assert_eq!(all(&store).await, noted, "a writer's receipt lasts for one round");
        disk.fail_after(steps);
        let is_finished = forget(&store, false).await;
        let left = all(&open(&disk.after_power_loss(false)).await).await;
        assert_eq!(left[..2], noted[..2], "after {steps} steps");
        if is_finished && left.len() == 2 {
            break;
        }
        assert!(steps < 100, "the needless receipt is never forgotten");
    }
}

#[tokio::test]
async fn those_of_an_earlier_process_can_be_spared_and_no_file_is_left_in_the_end() {
    let (disk, noted) = (MemoryDisk::new(), [receipt(AppendId(1), 1, 5)]);
    let store = open(&disk).await;
    store.note_receipts(noted);
    store.sync_receipts().await.unwrap();
    let store = open(&disk).await;
    assert!(forget(&store, true).await && forget(&store, true).await);
    assert_eq!(all(&store).await, noted);
    assert!(forget(&store, false).await);
    assert_eq!(disk.bytes_under("receipts"), 0);
}

#[tokio::test]
async fn a_receipt_that_was_put_outlasts_the_power_and_its_segment_wherever_that_fails() {
    let noted = receipt(AppendId(1), 1, 5);
    for steps in 0.. {
        let disk = MemoryDisk::new();
        let store = open(&disk).await;
        store.put_receipts(vec![noted]).await.unwrap();
        assert_eq!(all(&open(&disk.after_power_loss(false)).await).await, [noted]);
        disk.fail_after(steps);
        _ = store.tidy().await;
        for torn in [false, true] {
            assert_eq!(all(&open(&disk.after_power_loss(torn)).await).await, [noted], "after {steps} steps");
        }
        if disk.bytes_under("log") == 0 {
            break;
        }
        assert!(steps < 100, "a segment with nothing but receipts is never freed");
    }
}

#[tokio::test]
async fn it_outlasts_them_too_if_the_disk_fails_only_for_a_while() {
    let noted = [1, 2].map(|it| receipt(AppendId(it), 1, it));
    for steps in 0..12 {
        let disk = MemoryDisk::new();
        let store = open(&disk).await;
        store.put_receipts(noted[..1].to_vec()).await.unwrap();
        assert!(store.write_receipt(noted[1]).await);
        disk.fail_after(steps);
        _ = store.sync_receipts().await;
        disk.fail_after(i64::MAX);
        store.tidy().await.unwrap();
        assert_eq!(disk.bytes_under("log"), 0);
        assert_eq!(all(&open(&disk.after_power_loss(false)).await).await, noted, "after {steps} steps");
    }
}

#[tokio::test]
async fn a_full_disk_frees_a_segment_and_keeps_its_receipts() {
    let (disk, noted) = (MemoryDisk::new(), receipt(AppendId(1), 1, 5));
    let store = open(&disk).await;
    store.put_receipts(vec![noted]).await.unwrap();
    disk.free_bytes.store(1 << 20, Relaxed);
    store.tidy().await.unwrap();
    assert_eq!(disk.bytes_under("log"), 0);
    assert_eq!(all(&open(&disk.after_power_loss(false)).await).await, [noted]);
}

#[tokio::test]
async fn receipts_that_cannot_be_read_are_not_taken_to_be_none() {
    for is_in_the_log in [false, true] {
        let (disk, noted) = (MemoryDisk::new(), receipt(AppendId(1), 1, 5));
        let store = open(&disk).await;
        store.put_receipts(vec![noted]).await.unwrap();
        if !is_in_the_log {
            store.tidy().await.unwrap();
        }
        disk.fail_reads(true);
        let store = open(&disk).await;
        assert_eq!(store.last_receipted().await, Readable { receipts: vec![], are_all: false });
        disk.fail_reads(false);
        assert_eq!(store.last_receipted().await, Readable { receipts: vec![noted], are_all: true });
    }
}

#[tokio::test]
async fn receipts_and_the_pieces_around_them_are_found_in_one_segment() {
    let (disk, sample, noted) = (MemoryDisk::new(), Sample::new(1, 3, &[5, 7]), receipt(AppendId(1), 1, 5));
    let store = open(&disk).await;
    let (put, receipted) = tokio::join!(store.put(sample.staged[0].clone()), store.put_receipts(vec![noted]));
    put.and(receipted).unwrap();
    store.put(sample.staged[1].clone()).await.unwrap();
    assert_eq!(disk.bytes_under("receipts"), 0, "the log's sync is the only one");
    let store = open(&disk.after_power_loss(false)).await;
    assert_eq!((store.staged().count(), all(&store).await), (2, vec![noted]));
}

#[tokio::test]
async fn only_the_first_beginning_counts() {
    let store = open(&MemoryDisk::new()).await;
    assert_eq!(store.receipts_since().await, None);
    for since in [7, 9] {
        store.begin_receipts(Snapshot(since)).await.unwrap();
    }
    assert_eq!(store.receipts_since().await, Some(Snapshot(7)));
}
