//! A directory that keeps to a size, as if it were a small disk of its own.
//!
//! It says how much of the cap is free, and fails a write that would pass it. So whatever a peer does about a disk that
//! is filling up, it does about the cap too. Files are measured once, at the start: what others add or delete later is
//! not noticed.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{Disk, File, LocalDisk};

/// File systems give out room in about such blocks.
const BLOCK: u64 = 4096;

pub struct CappedDisk {
    disk: LocalDisk,
    quota: Arc<Quota>,
    files: Mutex<BTreeMap<String, Arc<Charge>>>,
}

struct Quota {
    cap: u64,
    /// Writes fail beyond this. See [`CappedDisk::leaving_room_for`].
    limit: AtomicU64,
    used: AtomicU64,
}

/// One file's part of the quota. Like its blocks, that is freed when the file has no name and nobody has it open.
struct Charge {
    quota: Arc<Quota>,
    bytes: Mutex<u64>,
}

impl Charge {
    /// For a file that exists, and so cannot be refused.
    fn of(quota: &Arc<Quota>, len: u64) -> Arc<Charge> {
        let bytes = len.next_multiple_of(BLOCK);
        quota.used.fetch_add(bytes, Relaxed);
        Arc::new(Charge { quota: quota.clone(), bytes: bytes.into() })
    }

    fn grow_to(&self, len: u64) -> io::Result<()> {
        let mut bytes = self.bytes.lock();
        let more = len.next_multiple_of(BLOCK).saturating_sub(*bytes);
        let take = |used: u64| {
            used.checked_add(more).filter(|&used| more == 0 || used <= self.quota.limit.load(Relaxed))
        };
        self.quota.used.fetch_update(Relaxed, Relaxed, take).map_err(|_| ErrorKind::QuotaExceeded)?;
        *bytes += more;
        Ok(())
    }

    fn shrink_to(&self, len: u64) {
        let mut bytes = self.bytes.lock();
        let less = bytes.saturating_sub(len.next_multiple_of(BLOCK));
        self.quota.used.fetch_sub(less, Relaxed);
        *bytes -= less;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl CappedDisk {
    /// It blocks. A directory that is over the cap already can still be read, and have files deleted.
    pub fn new(root: &Path, cap: u64) -> io::Result<CappedDisk> {
        let (disk, quota) =
            (LocalDisk::new(root), Arc::new(Quota { cap, limit: cap.into(), used: 0.into() }));
        let (mut files, mut dirs) = (BTreeMap::new(), vec![String::new()]);
        while let Some(dir) = dirs.pop() {
            // `lost+found` is not a peer's to read, and one damaged name must not keep it from starting.
            let names = if dir.is_empty() { disk.list(&dir)? } else { disk.list(&dir).unwrap_or_default() };
            for name in names.into_iter().map(|name| format!("{dir}{name}")) {
                match root.join(&name).metadata() {
                    Ok(found) if found.is_dir() => dirs.push(name + "/"),
                    Ok(found) => drop(files.insert(name, Charge::of(&quota, found.len()))),
                    Err(_) => {}
                }
            }
        }
        Ok(CappedDisk { disk, quota, files: files.into() })
    }

    /// If the files outside `dir` leave it less than `bytes`, as after the cap was lowered, so many more may be written all the
    /// same. They never count as free.
    #[must_use]
    pub fn leaving_room_for(self, dir: &str, bytes: u64) -> CappedDisk {
        let outside =
            |(name, charge): (&String, &Arc<Charge>)| (!name.starts_with(dir)).then(|| *charge.bytes.lock());
        if self.files.lock().iter().filter_map(outside).sum::<u64>() + bytes > self.quota.cap {
            self.quota.limit.store(self.quota.used.load(Relaxed) + bytes, Relaxed);
        }
        self
    }

    fn charged(&self, name: &str, file: Arc<dyn File>) -> CappedFile {
        let charge =
            self.files.lock().entry(name.into()).or_insert_with(|| Charge::of(&self.quota, 0)).clone();
        CappedFile { file, charge }
    }
}

impl Disk for CappedDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.charged(name, self.disk.open(name)?)))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.charged(name, self.disk.create(name)?);
        file.charge.shrink_to(0);
        Ok(Arc::new(file))
    }

    fn version(&self, name: &str) -> Option<crate::Version> {
        self.disk.version(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)?;
        let mut files = self.files.lock();
        let moved = files.remove(from);
        files.extend(moved.map(|charge| (to.into(), charge)));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let removed = self.disk.remove(name);
        if removed.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::NotFound) {
            self.files.lock().remove(name);
        }
        removed
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.free_bytes()?.min(self.quota.cap.saturating_sub(self.quota.used.load(Relaxed))))
    }
}

struct CappedFile {
    file: Arc<dyn File>,
    charge: Arc<Charge>,
}

impl File for CappedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(buffer, offset)
    }

    fn read(&self, len: usize, offset: u64) -> io::Result<Vec<u8>> {
        self.file.read(len, offset)
    }

    fn read_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        self.file.read_cached(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.charge.grow_to(offset + bytes.len() as u64)?;
        self.file.write_at(bytes, offset)
    }

    fn len(&self) -> io::Result<u64> {
        self.file.len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.charge.grow_to(len)?;
        self.file.set_len(len).inspect(|()| self.charge.shrink_to(len))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn forget_cached(&self) {
        self.file.forget_cached();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_taken_by_writes_and_by_earlier_files_and_freed_when_a_file_is_gone() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        LocalDisk::new(root.path()).create("deep/down/old")?.write_at(&[1], BLOCK)?;
        let disk = CappedDisk::new(root.path(), 5 * BLOCK)?;
        let free = || disk.free_bytes().unwrap() / BLOCK;
        assert_eq!(free(), 3);

        let file = disk.create("draft")?;
        assert_eq!(file.write_at(&[1], 3 * BLOCK).unwrap_err().kind(), ErrorKind::QuotaExceeded);
        assert_eq!((file.len()?, free()), (0, 3));
        file.write_at(&[1], 2 * BLOCK)?;
        file.write_at(&[2], 0)?;
        assert_eq!(free(), 0);

        disk.rename("draft", "deep/down/old")?;
        assert_eq!(free(), 2);
        file.set_len(1)?;
        disk.remove("deep/down/old")?;
        assert_eq!(free(), 4);
        drop(file);
        assert_eq!(free(), 5);
        Ok(())
    }
}
