//! Room on the disk for the next checkpoint, which is written beside the last.
//!
//! The store leaves only so much of a full disk free, and a checkpoint may be far larger. Other peers of the same disk know
//! nothing of it either. So a voter holds the room in a file, and gives that up while it needs it.

use std::io;

use format::files::CHUNK_BYTES;
use host::Disk;
use xxhash_rust::xxh3::xxh3_64;

const FILE: &str = "catalog/room";
/// What the store leaves free at the least, and what it leaves as long as it takes rows.
const LEAST_FREE: u64 = 20 << 20;
const USUALLY_FREE: u64 = 64 << 20;
/// Such checkpoints fit into the first, also if all voters share one disk.
const SMALL_BYTES: u64 = 512 << 10;

fn held(disk: &dyn Disk) -> u64 {
    disk.open(FILE).and_then(|file| file.len()).unwrap_or(0)
}

pub(crate) fn give_up(disk: &dyn Disk) {
    _ = disk.remove(FILE);
}

/// `save` calls its argument before each chunk that it writes, and tells the size of a whole checkpoint.
pub(super) fn lend<T>(
    disk: &dyn Disk,
    save: impl FnOnce(&dyn Fn()) -> io::Result<(u64, T)>,
) -> io::Result<T> {
    let before = held(disk);
    let saved = save(&|| {
        if before > 0 && disk.free_bytes().is_ok_and(|free| free < LEAST_FREE) {
            give_up(disk);
        }
    });
    let (now, size) = (held(disk), saved.as_ref().map_or(before / 3 * 2, |&(size, _)| size));
    if size <= SMALL_BYTES && now > 0 {
        give_up(disk);
    } else if size > SMALL_BYTES && !(size + size / 4..2 * size).contains(&now) {
        // The checkpoint is as good without it.
        _ = hold(disk, size + size / 2, before);
    }
    saved.map(|(_, saved)| saved)
}

/// Only what was held `before` may come out of the store's reserve, since another voter may just have given its own up.
fn hold(disk: &dyn Disk, wanted: u64, before: u64) -> io::Result<()> {
    // Zeros would take no room on a file system that compresses.
    let words = (0..CHUNK_BYTES as u64 / 8).map(|number| xxh3_64(&number.to_le_bytes()));
    let (file, chunk) = (disk.create(FILE)?, Vec::from_iter(words.flat_map(u64::to_le_bytes)));
    for offset in (0..wanted).step_by(CHUNK_BYTES) {
        if disk.free_bytes()? < if offset < before { LEAST_FREE } else { USUALLY_FREE } {
            break;
        }
        file.write_at(&chunk, offset)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use host::CappedDisk;
    use openraft::impls::leader_id_adv::LeaderId;

    use super::*;
    use crate::machine::Tape;
    use crate::raft::LogId;
    use crate::raft::image::Checkpoint;

    fn checkpoint_of(bytes: u64) -> Checkpoint<Tape> {
        let state = Tape { text: "a".repeat(bytes as usize), ..Tape::default() };
        Checkpoint::first(LogId::new(LeaderId { term: 0, node_id: 0 }, 0), Default::default(), state)
    }

    #[test]
    fn a_large_checkpoint_is_saved_again_and_again_on_a_disk_that_the_store_keeps_full() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (disk, checkpoint) = (CappedDisk::new(dir.path(), 160 << 20)?, checkpoint_of(24 << 20));
        let rows = disk.create("rows")?;
        for _ in 0..4 {
            checkpoint.save(&disk)?;
            rows.set_len(rows.len()? + disk.free_bytes()?.saturating_sub(LEAST_FREE))?;
        }

        // One that fails all the same leaves the disk as it was.
        assert!(checkpoint_of(70 << 20).save(&disk).is_err());
        assert!(disk.free_bytes()?.abs_diff(LEAST_FREE) < 1 << 20);
        checkpoint.save(&disk)?;
        checkpoint_of(0).save(&disk)?;
        assert_eq!(disk.list("catalog")?, ["checkpoint"]);
        Ok(())
    }
}
