//! Who may use how much of a disk's last 64 MiB. The more a write is needed, the less it has to leave free, and the
//! last 20 MiB are the catalog's alone: without it nothing can be queried, nor dropped to make room.

use host::{Disk, File};

use crate::StoreError;

/// Below this a disk counts as full, and takes no new rows.
const RESERVE_BYTES: u64 = 64 << 20;
pub const CATALOG_MIB: u64 = 20;
/// Peers that share a disk do not know of each other's writes, so each looks at the room again after this much.
const CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A batch of pieces that began above the reserve.
    Rows,
    /// Sealing and rollups, so that the last rows which a disk took are kept like all others.
    Upkeep,
    /// A fragment that was lost or damaged.
    Repair,
    /// Writing a segment's live records again, which frees more than it takes.
    Compaction,
    /// The few bytes without which a segment may not be deleted. They may take the catalog's room, since that gains by it.
    Freeing,
}

impl Purpose {
    /// Whether so many bytes may be written now.
    pub fn check(self, disk: &dyn Disk, bytes: usize) -> Result<(), StoreError> {
        let mib: u64 = match self {
            Purpose::Rows => 48,
            Purpose::Upkeep => 32,
            Purpose::Repair => 24,
            Purpose::Compaction => CATALOG_MIB,
            Purpose::Freeing => 0,
        };
        if disk.free_bytes()? < (mib << 20) + bytes as u64 { Err(StoreError::Full) } else { Ok(()) }
    }

    /// After an error, a part may have been written.
    pub fn write(
        self,
        disk: &dyn Disk,
        file: &dyn File,
        bytes: &[u8],
        offset: u64,
    ) -> Result<(), StoreError> {
        for (start, chunk) in (0..).step_by(CHUNK_BYTES).zip(bytes.chunks(CHUNK_BYTES)) {
            self.check(disk, bytes.len() - start)?;
            file.write_at(chunk, offset + start as u64)?;
        }
        Ok(())
    }
}

pub fn check_room(disk: &dyn Disk) -> Result<(), StoreError> {
    if disk.free_bytes()? < RESERVE_BYTES { Err(StoreError::Full) } else { Ok(()) }
}

/// What may be written before appends are refused.
pub fn spare_bytes(disk: &dyn Disk) -> u64 {
    disk.free_bytes().unwrap_or(0).saturating_sub(RESERVE_BYTES)
}

/// Whether `bytes` that could be computed again may be stored.
pub fn check_room_for_derived(disk: &dyn Disk, bytes: usize) -> Result<(), StoreError> {
    Purpose::Upkeep.check(disk, bytes)
}
