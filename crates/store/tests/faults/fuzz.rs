//! Stored files, mangled at random. `PROPTEST_CASES` makes a longer run of it.

use std::sync::Arc;

use layout::{ColumnId, Lane};
use proptest::prelude::*;
use proptest::sample::Index;
use shardcount_store::{Store, StoreError};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::MemoryDisk;
use crate::sample::Sample;
use crate::{MARKER_BYTES, open};

/// What replaces how many bytes, and where.
type Splice = (Index, usize, Vec<u8>);

fn splices() -> impl Strategy<Value = Vec<Splice>> {
    let overwrite = prop::collection::vec(any::<u8>(), 1..4).prop_map(|bytes| (bytes.len(), bytes));
    let huge_varint = (1..10usize).prop_map(|len| (1, [vec![0xff; len], vec![1]].concat()));
    let hole = (0..200usize, 0..200usize).prop_map(|(cut, zeros)| (cut, vec![0; zeros]));
    let splice = (any::<Index>(), prop_oneof![overwrite, huge_varint, hole]);
    prop::collection::vec(splice.prop_map(|(at, (cut, bytes))| (at, cut, bytes)), 1..4)
}

fn mangle(bytes: &mut Vec<u8>, splices: Vec<Splice>) {
    for (at, cut, new) in splices {
        let at = at.index(bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + cut), new);
    }
}

/// A disk with one file, a log segment or a sealed fragment, which `damage` has changed.
pub async fn damaged(sample: &Sample, seal: bool, damage: impl FnOnce(&mut Vec<u8>)) -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new();
    let store = open(&disk).await;
    sample.commit(&store).await;
    if seal {
        store.seal(&sample.name()).await.unwrap();
        store.tidy().await.unwrap();
    }
    damage(&mut disk.names.lock().values().next().unwrap().written.lock());
    disk
}

fn run(test: impl AsyncFnOnce(Sample)) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(test(Sample::new(1, 11, &[12, 30, 21])));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 4, ..Default::default() })]

    #[test]
    fn a_mangled_file_gives_what_was_written_or_an_error(seal: bool, splices in splices()) {
        run(async |sample| {
            let store = open(&damaged(&sample, seal, |file| mangle(file, splices)).await).await;
            (1..=3).for_each(|appends| _ = sample.read(&store, appends));
        });
    }

    #[test]
    fn a_forged_envelope_does_not_panic(seal: bool, splices in splices()) {
        read_forged(seal, |content| mangle(content, splices));
    }
}

/// Random splices meet a given field only now and then. This meets each, among them the slot, which once went unchecked.
#[test]
fn no_forged_byte_of_a_header_panics() {
    const HEADER_BYTES: usize = 100;
    for seal in [false, true] {
        for (at, byte) in (0..HEADER_BYTES).flat_map(|at| [0, 14, 0x7f, 0xff].map(|byte| (at, byte))) {
            read_forged(seal, |content| content[at] = byte);
        }
    }
}

/// Changes the version or the content of the file's first envelope, and makes its checksum good.
pub fn forge(file: &mut Vec<u8>, is_sealed: bool, change: impl FnOnce(&mut u8, &mut Vec<u8>)) {
    let marker: Vec<u8> = file.drain(..if is_sealed { 0 } else { MARKER_BYTES }).collect();
    let end = 12 + u32::from_le_bytes(file[..4].try_into().unwrap()) as usize;
    let mut content = file[13..end].to_vec();
    change(&mut file[12], &mut content);
    content.insert(0, file[12]);
    let (len, checksum) = ((content.len() as u32).to_le_bytes(), xxh3_64(&content).to_le_bytes());
    file.splice(..end, [&marker[..], &len, &checksum, &content].concat());
}

/// With its checksum made good, damage gets as far as the parsers. They may believe it or refuse it, but must not panic.
fn read_forged(seal: bool, damage: impl FnOnce(&mut Vec<u8>)) {
    run(async |sample| {
        let disk = damaged(&sample, seal, |file| forge(file, seal, |_, content| damage(content))).await;
        let store = match Store::open(disk.host()).await {
            Err(StoreError::Undecodable(_)) => return,
            opened => opened.unwrap(),
        };
        store.extend(sample.name().id, |from| sample.entries.iter().copied().skip(from));
        for fragment in (1..=3).filter_map(|appends| store.fragment(&sample.prefix(appends)).ok()) {
            _ = (fragment.directory(), fragment.whole());
            for lane in (0..3).map(ColumnId).flat_map(Lane::of) {
                _ = fragment.lane(lane);
            }
        }
        _ = store.seal(&sample.name()).await;
    });
}
