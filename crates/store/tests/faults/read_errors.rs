//! An error of reading takes a fragment out of service, and deletes nothing.

use std::sync::atomic::Ordering::Relaxed;

use layout::Slot;
use shardcount_store::FragmentError;

use crate::disk::MemoryDisk;
use crate::open;
use crate::sample::Sample;

#[tokio::test]
async fn a_fragment_is_not_held_while_it_cannot_be_read_and_comes_back_afterwards() {
    for (seal, by_scrub) in [(false, false), (false, true), (true, false), (true, true)] {
        let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 3, &[12, 30, 21]));
        let (store, name) = (open(&disk).await, sample.name());
        sample.commit(&store).await;
        if seal {
            store.seal(&name).await.unwrap();
        }
        disk.fail_reads(true);
        match by_scrub {
            true => assert_eq!(store.verify(name.id).await, Err(FragmentError::Unreadable)),
            false => store.notice_missing().await,
        }
        store.tidy().await.unwrap();
        store.read_again(name.id).await;
        assert!(!store.holds(&name, sample.slot()));

        disk.fail_reads(false);
        sample.read(&open(&disk.after_power_loss(false)).await, 3).unwrap();
        store.read_again(name.id).await;
        sample.read(&store, 3).unwrap();
    }
}

#[tokio::test]
async fn a_start_keeps_the_files_that_it_cannot_read() {
    let (disk, sealed, logged) = (MemoryDisk::new(), Sample::new(1, 3, &[12]), Sample::new(2, 3, &[7, 9]));
    let store = open(&disk).await;
    sealed.commit(&store).await;
    store.seal(&sealed.name()).await.unwrap();
    logged.commit(&store).await;
    disk.fail_reads(true);
    let store = open(&disk).await;
    store.tidy().await.unwrap();
    store.erase_dead(Slot(3)).await.unwrap();

    disk.fail_reads(false);
    store.read_again(sealed.name().id).await;
    assert_eq!((sealed.read(&store, 1), logged.read(&store, 2)), (Ok(()), Ok(())));
}

#[tokio::test]
async fn a_segment_that_stays_unreadable_goes_once_it_is_given_up() {
    let disk = MemoryDisk::new();
    Sample::new(1, 3, &[12]).commit(&open(&disk).await).await;
    disk.fail_reads(true);
    let store = open(&disk).await;
    crate::cleared::give_up_unread(&store).await;
    store.tidy().await.unwrap();
    assert_eq!(disk.bytes_under("log"), 0);
}

/// As with a damaged inode. A peer that stores several slots erases before it takes any piece.
#[tokio::test]
async fn a_segment_that_cannot_be_removed_does_not_stop_the_erasing_of_others() {
    let (disk, dropped) = (MemoryDisk::new(), Sample::new(2, 4, &[7]));
    Sample::new(1, 3, &[12]).commit(&open(&disk).await).await;
    let stuck = disk.names.lock().values().next().unwrap().clone();
    stuck.is_stuck.store(true, Relaxed);
    disk.fail_reads(true);
    let store = open(&disk).await;
    crate::cleared::give_up_unread(&store).await;
    store.put(dropped.staged[0].clone()).await.unwrap();
    crate::cleared::drop_staged(&store, |_| true);
    assert_eq!((store.erase_dead(Slot(3)).await, disk.names.lock().len()), (Ok(()), 1));

    // One that is known to have another slot is not passed over.
    store.put(dropped.staged[0].clone()).await.unwrap();
    crate::cleared::drop_staged(&store, |_| true);
    disk.names.lock().values().for_each(|file| file.is_stuck.store(true, Relaxed));
    assert!(store.erase_dead(Slot(3)).await.is_err());
}

#[tokio::test]
async fn a_straggler_that_cannot_be_read_keeps_its_segment() {
    let (disk, sealed, straggler) =
        (MemoryDisk::new(), Sample::new(1, 4, &[40_000]), Sample::new(2, 3, &[7]));
    let store = open(&disk).await;
    straggler.commit(&store).await;
    sealed.commit(&store).await;
    store.seal(&sealed.name()).await.unwrap();
    let store = open(&disk).await;
    crate::cleared::drop_staged(&store, |it| it.append == sealed.entries[0].append);
    disk.fail_reads(true);
    assert!(store.tidy().await.is_err() && store.erase_dead(Slot(3)).await.is_err());
    assert_eq!(straggler.read(&open(&disk.after_power_loss(false)).await, 1), Ok(()));
}

#[tokio::test]
async fn pieces_behind_one_that_cannot_be_read_are_kept_and_joined_later() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 3, &[12, 30]));
    for staged in &sample.staged {
        open(&disk).await.put(staged.clone()).await.unwrap();
    }
    disk.names.lock().values().next().unwrap().fails.store(true, Relaxed);
    let store = open(&disk).await;
    store.keep_for(sample.name().id, sample.entries[1].append);
    crate::cleared::drop_staged(&store, |_| true);
    store.tidy().await.unwrap();
    assert_eq!(sample.read(&store, 2), Err(FragmentError::Missing));

    disk.fail_reads(false);
    store.read_again(sample.name().id).await;
    sample.read(&store, 2).unwrap();
    sample.read(&open(&disk.after_power_loss(false)).await, 2).unwrap();
}
