//! Records that have a sound checksum, and that another version of the program wrote.

use futures::FutureExt;
use shardcount_store::{FragmentError, Parcel, Staged, Store, StoreError};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::MemoryDisk;
use crate::fuzz::{damaged, forge};
use crate::open;
use crate::sample::Sample;

fn files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    disk.names.lock().iter().map(|(name, file)| (name.clone(), file.written.lock().clone())).collect()
}

#[tokio::test]
async fn a_sound_record_that_does_not_decode_keeps_the_store_shut_and_its_files_as_they_are() {
    type Change = fn(&mut u8, &mut Vec<u8>);
    let changes: [(Change, &str); 4] = [
        (|version, _| *version = 1, "has version 1"),
        (|version, _| *version = 200, "has version 200"),
        (|_, content| content.push(0), "does not decode"),
        (|_, content| content.truncate(content.len() - 1), "does not decode"),
    ];
    let sample = Sample::new(1, 11, &[12, 30, 21]);
    for (seal, (change, why)) in [false, true].into_iter().flat_map(|seal| changes.map(|it| (seal, it))) {
        let disk = damaged(&sample, seal, |file| forge(file, seal, change)).await;
        let name = files(&disk).remove(0).0;
        disk.host().disk().create("fragments/unfinished").unwrap();
        let before = files(&disk);
        let Err(StoreError::Undecodable(message)) = Store::open(disk.host()).await else {
            panic!("{name} {why}")
        };
        assert!(message.starts_with(&name) && message.contains(why), "{message}");
        assert_eq!(files(&disk), before);
    }
}

#[tokio::test]
async fn a_sound_section_that_does_not_decode_stops_the_peer_and_is_not_condemned() {
    let sample = Sample::new(1, 11, &[12, 30, 21]);
    // The directory is the first section, so it is the prefix of the body whose checksum the header has.
    let replace_directory = |file: &mut Vec<u8>| {
        let (header, body) = format::record::split(file).unwrap();
        let place_of = |len| header[1..].windows(8).position(|it| it == xxh3_64(&body[..len]).to_le_bytes());
        let (len, place) = (1..body.len()).find_map(|len| Some((len, place_of(len)?))).unwrap();
        let (start, other) = (file.len() - body.len(), vec![0xff; len]);
        file[start..][..len].copy_from_slice(&other);
        forge(file, true, |_, header| header[place..][..8].copy_from_slice(&xxh3_64(&other).to_le_bytes()));
    };
    let disk = damaged(&sample, true, replace_directory).await;
    let (before, store) = (files(&disk), open(&disk).await);
    assert_eq!(store.met_another_version().now_or_never(), None);
    assert_eq!(sample.read(&store, 3), Err(FragmentError::Undecodable));
    assert!(store.met_another_version().now_or_never().unwrap().to_string().starts_with("fragments/1 "));
    assert!(store.holds(&sample.name(), sample.slot()), "repair would replace it");
    assert_eq!(files(&disk), before);
}

#[tokio::test]
async fn a_piece_that_would_not_decode_is_never_logged() {
    let Staged { append, table, group, born, piece, .. } = Sample::new(1, 11, &[12]).staged.remove(0);
    let (disk, whole) = (MemoryDisk::new(), Parcel::from(piece).bytes().to_vec());
    for bytes in [whole[..whole.len() - 1].to_vec(), [&whole[..], &[0]].concat()] {
        let piece: Parcel = format::decode(&format::encode(&bytes)).unwrap();
        let put = open(&disk).await.put(Staged { append, table, group, born, provenance: None, piece }).await;
        assert_eq!((put, disk.bytes_under("log")), (Err(FragmentError::Corrupt.into()), 0));
    }
}
