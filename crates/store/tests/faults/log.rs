//! A piece that was acknowledged is found after a restart, or else the scrub says that it is not.

use std::sync::Arc;

use host::Disk;
use layout::AppendId;
use shardcount_store::{FragmentError, envelope};

use crate::disk::MemoryDisk;
use crate::open;
use crate::sample::Sample;

async fn found_after_power_loss(disk: &MemoryDisk) -> Vec<AppendId> {
    open(&disk.after_power_loss(false)).await.staged().map(|staged| staged.append).collect()
}

fn damage(disk: &MemoryDisk, change: impl FnOnce(&mut Vec<u8>)) {
    change(&mut disk.names.lock().values().next().unwrap().written.lock());
}

#[tokio::test]
async fn damage_to_any_byte_of_a_record_hides_no_piece_that_is_acknowledged_after_it() {
    let sample = Sample::new(1, 11, &[12, 30, 21]);
    let appends: Vec<_> = sample.staged.iter().map(|staged| staged.append).collect();
    let harms: [fn(&mut [u8]); 3] = [|rest| rest[0] ^= 4, |rest| rest[0] ^= 128, |rest| rest.fill(0xff)];
    for (at, harm) in (0..).flat_map(|at| harms.map(|harm| (at, harm))) {
        let disk = MemoryDisk::new();
        let store = open(&disk).await;
        store.put(sample.staged[0].clone()).await.unwrap();
        if at == disk.bytes_under("log") {
            break;
        }
        damage(&disk, |bytes| harm(&mut bytes[at..]));
        for staged in &sample.staged[1..] {
            store.put(staged.clone()).await.unwrap();
        }
        assert!(found_after_power_loss(&disk).await.ends_with(&appends[1..]), "damage at {at}");
    }
}

/// The search for the next record reads a little at a time, and the marker may lie across two reads.
#[tokio::test]
async fn a_piece_is_found_at_any_distance_from_the_last_sound_one() {
    let (sound, sample) = (MemoryDisk::new(), Sample::new(1, 11, &[12]));
    sample.commit(&open(&sound).await).await;
    for zeros in 1..9000 {
        let disk = sound.after_power_loss(false);
        damage(&disk, |bytes| _ = bytes.splice(..0, vec![0; zeros]));
        assert_eq!(open(&disk).await.usage().staged_pieces, 1, "after {zeros} zeros");
    }
}

/// A client's strings are in the log, and the search passes through those of a torn record.
#[tokio::test]
async fn an_envelope_inside_a_damaged_record_is_not_taken_for_a_piece() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 11, &[3000, 12]));
    open(&disk).await.put(sample.staged[0].clone()).await.unwrap();
    let forged = envelope::wrap(format::Kind::first("piece", 2), &sample.staged[1]);
    damage(&disk, |bytes| bytes[100..][..forged.len()].copy_from_slice(&forged));
    assert_eq!(found_after_power_loss(&disk).await, []);
}

#[tokio::test]
async fn a_scrub_finds_that_the_segment_of_an_open_stripe_was_deleted() {
    let (disk, sample) = (MemoryDisk::new(), Sample::new(1, 0, &[30, 40]));
    let store = open(&disk).await;
    sample.commit(&store).await;
    assert_eq!(store.verify(sample.name().id).await, Ok(()));
    disk.names.lock().clear();
    assert_eq!(store.verify(sample.name().id).await, Err(FragmentError::Corrupt));
    assert_eq!(sample.read(&store, 1), Err(FragmentError::Missing));
}

#[tokio::test]
async fn a_piece_that_is_put_again_does_not_rest_on_a_copy_that_was_never_synced() {
    let sample = Sample::new(1, 0, &[30]);
    let put_and_tidy = async |disk: &Arc<MemoryDisk>| {
        let store = open(disk).await;
        store.put(sample.staged[0].clone()).await?;
        store.tidy().await
    };
    for steps in 0.. {
        let disk = MemoryDisk::new();
        disk.fail_after(steps);
        let finished = put_and_tidy(&disk).await;
        disk.fail_after(i64::MAX);
        put_and_tidy(&disk).await.unwrap();
        assert_eq!(found_after_power_loss(&disk).await, [sample.staged[0].append], "after {steps} steps");
        if finished.is_ok() {
            break;
        }
    }
}

/// A rewrite was cut short before its sync, in a segment that stays for other pieces. The next rewrite worked.
#[tokio::test]
async fn a_copy_that_was_never_synced_does_not_displace_a_later_one_that_was() {
    let (disk, other, sample) = (MemoryDisk::new(), Sample::new(1, 0, &[300]), Sample::new(2, 0, &[30]));
    other.commit(&open(&disk).await).await;
    sample.commit(&open(&disk).await).await;
    let [(earlier, file), (_, synced)] = Vec::from_iter(disk.names.lock().clone()).try_into().ok().unwrap();
    let marker = u64::from_str_radix(earlier.split_once('-').unwrap().1, 16).unwrap().to_be_bytes();
    file.written.lock().extend([&marker, &synced.written.lock()[marker.len()..]].concat());

    open(&disk).await.tidy().await.unwrap();
    assert_eq!(found_after_power_loss(&disk).await, [other.staged[0].append, sample.staged[0].append]);
}

fn small_pieces(count: usize) -> Sample {
    Sample::new(1, 11, &vec![12; count])
}

#[tokio::test]
async fn few_of_many_small_writes_make_the_log_longer_and_all_are_found() {
    let (disk, sample, mut lengths) = (MemoryDisk::new(), small_pieces(400), Vec::new());
    let store = open(&disk).await;
    for staged in &sample.staged {
        store.put(staged.clone()).await.unwrap();
        lengths.push(disk.bytes_under("log"));
    }
    lengths.dedup();
    assert!(lengths.len() < 72, "it grew {} times", lengths.len());
    let mut appends = Vec::from_iter(sample.staged.iter().map(|staged| staged.append));
    let mut found = found_after_power_loss(&disk).await;
    appends.sort();
    found.sort();
    assert_eq!(found, appends);
}

#[tokio::test]
async fn a_scrub_finds_that_a_segment_was_put_back_to_a_copy_of_the_same_length() {
    let (disk, sample) = (MemoryDisk::new(), small_pieces(72));
    let store = open(&disk).await;
    for staged in &sample.staged[..71] {
        store.put(staged.clone()).await.unwrap();
    }
    let copy = disk.after_power_loss(false);
    store.put(sample.staged[71].clone()).await.unwrap();
    store.extend(sample.id, |from| sample.entries.iter().copied().skip(from));
    assert_eq!(store.verify(sample.id).await, Ok(()));
    assert_eq!(copy.bytes_under("log"), disk.bytes_under("log"));
    let copies = copy.names.lock().clone();
    disk.names.lock().extend(copies);
    assert_eq!(store.verify(sample.id).await, Err(FragmentError::Corrupt));
}

/// With zeros ahead of its records, an older copy is as long as the head.
#[tokio::test]
async fn no_piece_is_acknowledged_in_a_head_whose_place_a_copy_has_taken() {
    for later in [0, 1, 2] {
        let (disk, sample) = (MemoryDisk::new(), small_pieces(80));
        let store = open(&disk).await;
        for staged in &sample.staged[..70] {
            store.put(staged.clone()).await.unwrap();
        }
        let copy = disk.after_power_loss(false);
        for staged in &sample.staged[70..70 + later] {
            store.put(staged.clone()).await.unwrap();
        }
        assert_eq!(copy.bytes_under("log"), disk.bytes_under("log"));
        let copies = copy.names.lock().clone();
        disk.names.lock().extend(copies);
        let is_acknowledged = store.put(sample.staged[79].clone()).await.is_ok();
        disk.sync_dir("").unwrap();
        let is_found = found_after_power_loss(&disk).await.contains(&sample.staged[79].append);
        assert_eq!((is_acknowledged, is_found), (later > 0, later > 0), "{later} pieces after the copy");
    }
}
