//! The store under restarts, power loss, damage and a failing disk.

mod cleared;
mod copies;
mod disk;
mod fuzz;
mod given_up;
mod log;
mod read_errors;
mod receipts;
mod register;
mod sample;
mod strings;
mod versions;

use layout::{ColumnId, Digest, Lane, Slot, Snapshot, StripeName};
use pack::{Packed, Selection};
use shardcount_store::{FragmentError, Replaceable, Store, StoreError};

use crate::disk::MemoryDisk;
use crate::sample::Sample;

const SIZES: [i64; 7] = [1, 65, 13, 6000, 10, 11, 300];
/// What comes before each envelope in the log.
const MARKER_BYTES: usize = 8;

async fn open(disk: &std::sync::Arc<MemoryDisk>) -> Store {
    Store::open(disk.host()).await.unwrap()
}

#[tokio::test]
async fn every_prefix_reads_alike_open_sealed_and_after_a_restart() {
    for slot in 0..14 {
        let (disk, sample) = (MemoryDisk::new(), Sample::new(1, slot, &SIZES));
        let check = |store: &Store| {
            [1, 2, 3, 7, 2, 4, 6, 5].into_iter().for_each(|appends| sample.read(store, appends).unwrap());
            for appends in [3, 7] {
                let other_attempt = StripeName { digest: Digest(1), ..sample.prefix(appends) };
                assert_eq!(store.fragment(&other_attempt).err(), Some(FragmentError::Stale));
            }
            assert!(!store.holds(&StripeName { appends: 8, ..sample.name() }, sample.slot()));
            assert!(store.holds(&sample.prefix(3), sample.slot()) && !store.holds(&sample.name(), Slot(14)));
            assert!(!store.holds(&StripeName { digest: Digest(1), ..sample.prefix(3) }, sample.slot()));
        };
        let store = open(&disk).await;
        sample.commit(&store).await;
        check(&store);
        check(&open(&disk.after_power_loss(false)).await);

        let before_sealing = store.fragment(&sample.name()).unwrap();
        store.seal(&sample.name()).await.unwrap();
        store.tidy().await.unwrap();
        assert_eq!(disk.bytes_under("log"), 0);
        assert_eq!(before_sealing.manifest(), store.fragment(&sample.name()).unwrap().manifest());
        check(&store);
        check(&open(&disk.after_power_loss(false)).await);
    }
}

#[tokio::test]
async fn power_loss_at_any_step_keeps_every_acknowledged_piece() {
    let (sealed, straggler) = (Sample::new(1, 3, &[20, 40_000, 5]), Sample::new(2, 3, &[7, 9]));
    for (steps, torn) in (0..).flat_map(|steps| [(steps, false), (steps, true)]) {
        let disk = MemoryDisk::new();
        let mut store = open(&disk).await;
        disk.fail_after(steps);
        let mut acknowledged = [0, 0];
        let finished: Result<(), StoreError> = async {
            for (which, sample) in [&straggler, &sealed].into_iter().enumerate() {
                for staged in &sample.staged {
                    store.put(staged.clone()).await?;
                    acknowledged[which] += 1;
                }
            }
            // A restart retires the segment, so that tidying has to carry the stragglers over.
            store = Store::open(disk.host()).await?;
            store.extend(sealed.name().id, |from| sealed.entries.iter().copied().skip(from));
            store.seal(&sealed.name()).await?;
            store.tidy().await
        }
        .await;

        let store = open(&disk.after_power_loss(torn)).await;
        for (sample, appends) in [&straggler, &sealed].into_iter().zip(acknowledged).filter(|(_, n)| *n > 0) {
            assert_eq!(sample.read(&store, appends), Ok(()), "after {steps} steps");
        }
        if finished.is_ok() {
            assert!(disk.bytes_under("log") < 1000, "two small pieces pin a large segment");
            break;
        }
    }
}

#[tokio::test]
async fn a_kill_while_stragglers_are_carried_over_and_then_a_power_loss_keep_them() {
    let (sealed, straggler) = (Sample::new(1, 3, &[40_000]), Sample::new(2, 3, &[7, 9]));
    for steps in 0.. {
        let disk = MemoryDisk::new();
        let store = open(&disk).await;
        straggler.commit(&store).await;
        sealed.commit(&store).await;
        store.seal(&sealed.name()).await.unwrap();
        let restart_and_tidy = async |steps| {
            let store = open(&disk).await;
            store.extend(straggler.name().id, |from| straggler.entries.iter().copied().skip(from));
            cleared::drop_staged(&store, |_| true);
            disk.fail_after(steps);
            let tidied = store.tidy().await;
            disk.fail_after(i64::MAX);
            tidied
        };
        let finished = restart_and_tidy(steps).await;
        restart_and_tidy(i64::MAX).await.unwrap();
        let store = open(&disk.after_power_loss(false)).await;
        assert_eq!(straggler.read(&store, 2), Ok(()), "after {steps} steps");
        if finished.is_ok() {
            break;
        }
    }
}

#[tokio::test]
async fn any_flipped_bit_or_truncation_is_noticed_and_gives_nothing_wrong() {
    let sample = Sample::new(1, 11, &[12, 30, 21]);
    for seal in [false, true] {
        let sound = MemoryDisk::new();
        let store = open(&sound).await;
        sample.commit(&store).await;
        if seal {
            store.seal(&sample.name()).await.unwrap();
            store.tidy().await.unwrap();
        }
        for (at, truncate) in (0..sound.bytes_under(if seal { "fragments" } else { "log" }))
            .flat_map(|at| [(at, false), (at, true)])
        {
            let disk = sound.after_power_loss(false);
            let running = open(&disk).await;
            running.extend(sample.name().id, |from| sample.entries.iter().copied().skip(from));
            let file = disk.names.lock().values().next().unwrap().clone();
            match truncate {
                true => file.written.lock().truncate(at),
                false => file.written.lock()[at] ^= 1 << (at % 8),
            }
            for store in [running, open(&disk).await] {
                let read = sample.read(&store, 2).and(sample.read(&store, 3));
                assert!(
                    read.is_err() && !store.holds(&sample.name(), sample.slot()),
                    "damage at {at} went unseen"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_few_lines_are_read_by_themselves_and_checked_every_time() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 11, &[200_000]));
    let store = open(&disk).await;
    sample.commit(&store).await;
    store.seal(&sample.name()).await.unwrap();
    store.tidy().await.unwrap();
    let (fragment, [lane, ..]) = (store.fragment(&sample.name()).unwrap(), Lane::of(ColumnId(1)));
    let mut lines = Selection::none(fragment.lines());
    lines.set_range(5000..5200);
    let whole = fragment.lane(lane).unwrap();
    let read =
        || fragment.excerpts(&[lane], &lines).map(|lanes| (lanes[0].byte_len(), lanes[0].sum(5000..5200)));
    assert_eq!(read(), Ok((whole.byte_len(), whole.sum(5000..5200))));
    assert!(read().is_ok_and(|(bytes, sum)| bytes * 8 < whole.byte_len() && sum == whole.sum(5000..5200)));

    let file = disk.names.lock().values().next().unwrap().clone();
    file.written.lock().iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
    assert_eq!((read(), store.holds(&sample.name(), sample.slot())), (Err(FragmentError::Corrupt), false));
}

#[tokio::test]
async fn the_lines_of_sparse_hours_are_read_from_the_disk_only_once() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 11, &[210_000]));
    let store = open(&disk).await;
    sample.commit(&store).await;
    store.seal(&sample.name()).await.unwrap();
    store.tidy().await.unwrap();
    let (fragment, [lane, ..]) = (store.fragment(&sample.name()).unwrap(), Lane::of(ColumnId(1)));
    let (whole, strays) = (fragment.lane(lane).unwrap().to_vec(), fragment.directory().unwrap().strays());
    let read = |line: usize| {
        let (mut lines, mut symbols) = (Selection::none(whole.len()), Vec::new());
        lines.set(line);
        fragment.excerpts(&[lane], &lines)?[0].select(&lines, &mut symbols);
        Ok(symbols[0])
    };
    let first = strays.next_from(0).unwrap();
    assert_eq!(read(first), Ok(whole[first]));

    let file = disk.names.lock().values().next().unwrap().clone();
    file.written.lock().iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
    assert!(strays.ones().all(|line| read(line) == Ok(whole[line])));
    assert_eq!(read(strays.ones().last().unwrap() + 1), Err(FragmentError::Corrupt));
}

#[tokio::test]
async fn a_scrub_finds_a_missing_file_and_only_the_true_fragment_replaces_it() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 12, &SIZES));
    let (store, name) = (open(&disk).await, sample.name());
    sample.commit(&store).await;
    store.seal(&name).await.unwrap();
    let whole = store.fragment(&name).unwrap().whole().unwrap();
    assert_eq!(store.verify(name.id).await, Ok(()));

    disk.names.lock().retain(|name, _| name.starts_with("log"));
    assert_eq!(store.verify(name.id).await, Err(FragmentError::Corrupt));
    assert_eq!((store.holds(&name, sample.slot()), *store.damaged().borrow()), (false, 1));

    let (mut off_by_one, mut other_slot) = (whole.clone(), whole.clone());
    let mut symbols = whole.lanes[0].1.to_vec();
    symbols[17] += 1;
    off_by_one.lanes[0].1 = Packed::encode(&symbols);
    other_slot.slot.0 = 13;
    for wrong in [off_by_one, other_slot] {
        assert_eq!(store.install(wrong).await, Err(StoreError::WrongDigest));
    }
    store.install(whole).await.unwrap();
    sample.read(&store, SIZES.len()).unwrap();
}

#[tokio::test]
async fn a_full_disk_lets_a_rotten_fragment_go_first_only_if_others_have_all_of_it() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 3, &SIZES));
    let (store, name) = (open(&disk).await, sample.name());
    sample.commit(&store).await;
    store.seal(&name).await.unwrap();
    let whole = store.fragment(&name).unwrap().whole().unwrap();
    *disk.names.lock()[&format!("fragments/{}", name.id)].written.lock().last_mut().unwrap() ^= 1;
    assert_eq!(store.verify(name.id).await, Err(FragmentError::Corrupt));

    // This disk gains no room by a removal, so nothing is written after it.
    let bytes = disk.bytes_under("fragments");
    disk.free_bytes.store((24 << 20) + 100, std::sync::atomic::Ordering::Relaxed);
    assert_eq!(store.install(whole.clone()).await, Err(StoreError::Full));
    assert_eq!(disk.bytes_under("fragments"), bytes);
    let own = Replaceable::made_without_it(&whole);
    assert_eq!(store.install_over(whole, Some(own)).await, Err(StoreError::Full));
    assert_eq!(disk.bytes_under("fragments"), 0);
}

#[tokio::test]
async fn a_piece_is_not_written_to_a_log_that_was_deleted() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 0, &[30, 40]));
    let store = open(&disk).await;
    store.put(sample.staged[0].clone()).await.unwrap();
    disk.names.lock().retain(|name, _| !name.starts_with("log"));
    store.put(sample.staged[1].clone()).await.unwrap();
    let found: Vec<_> = open(&disk).await.staged().map(|staged| staged.append).collect();
    assert_eq!(found, [sample.staged[1].append]);
}

#[tokio::test]
async fn a_full_disk_refuses_loses_nothing_and_recovers() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 0, &[30, 40]));
    let store = open(&disk).await;
    store.put(sample.staged[0].clone()).await.unwrap();
    disk.fail_after(1);
    assert_eq!(store.put(sample.staged[1].clone()).await, Err(StoreError::Full));
    assert_eq!((sample.read(&store, 1), sample.read(&store, 2)), (Ok(()), Err(FragmentError::Missing)));
    assert_eq!(store.seal(&sample.prefix(1)).await, Err(StoreError::Full));
    store.tidy().await.unwrap();
    assert_eq!(store.trouble(), Some(StoreError::Full));

    disk.fail_after(i64::MAX);
    store.tidy().await.unwrap();
    assert_eq!(store.trouble(), None);
    store.put(sample.staged[1].clone()).await.unwrap();
    sample.read(&open(&disk.after_power_loss(false)).await, 2).unwrap();
}

#[tokio::test]
async fn warming_reads_the_new_pieces_ahead_of_the_query() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 4, &[5; 70]));
    let store = open(&disk).await;
    sample.commit(&store).await;
    store.warm().await;
    disk.names.lock().values().for_each(|file| file.written.lock().clear());
    sample.read(&store, 70).unwrap();
}

#[tokio::test]
async fn dropping_unclaimed_pieces_spares_those_in_a_stripe() {
    let (disk, committed, abandoned) =
        (MemoryDisk::new(), Sample::new(1, 0, &[30]), Sample::new(2, 0, &[5, 5]));
    let store = open(&disk).await;
    committed.commit(&store).await;
    for staged in &abandoned.staged {
        store.put(staged.clone()).await.unwrap();
    }
    cleared::drop_staged(&store, |it| it.born < Snapshot(1));
    assert_eq!(store.oldest_staged().into_values().collect::<Vec<_>>(), [Snapshot(1)]);
    assert_eq!((committed.read(&store, 1), abandoned.read(&store, 1)), (Ok(()), Err(FragmentError::Missing)));
}
