//! A disk with one head, behind a page cache that is empty when the drag begins.
//!
//! Syncs, writes and the first read of each block queue behind each other. Without the cache, each of an open stripe's
//! thousands of pieces would cost a seek, which no real disk asks for.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use host::{Disk, File};

use super::{Drag, Slowness, millis, transfer};

/// What Linux reads ahead.
const BLOCK: u64 = 128 << 10;

pub struct SlowDisk(pub Arc<dyn Disk>, pub Arc<Drag>);

struct SlowFile {
    file: Arc<dyn File>,
    name: Arc<str>,
    drag: Arc<Drag>,
}

impl SlowDisk {
    fn slow(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(SlowFile { file, name: name.into(), drag: self.1.clone() })
    }
}

impl SlowFile {
    /// Puts these bytes in the cache, and says how many blocks were not there.
    fn touch(&self, len: usize, offset: u64) -> usize {
        let (mut cached, blocks) =
            (self.drag.cached.lock(), offset / BLOCK..(offset + len as u64).div_ceil(BLOCK));
        blocks.filter(|&block| cached.insert((self.name.clone(), block))).count()
    }

    fn await_read(&self, len: usize, offset: u64) {
        let Slowness { seek_ms, disk_kib_s, .. } = self.drag.slowness();
        if (seek_ms, disk_kib_s) != (0, 0)
            && let missed @ 1.. = self.touch(len, offset)
        {
            self.drag.occupy_disk(millis(seek_ms) + transfer(missed * BLOCK as usize, disk_kib_s));
        }
    }

    fn await_write(&self, len: usize, offset: u64) {
        let Slowness { seek_ms, disk_kib_s, .. } = self.drag.slowness();
        if (seek_ms, disk_kib_s) != (0, 0) {
            self.touch(len, offset);
            self.drag.occupy_disk(transfer(len, disk_kib_s));
        }
    }
}

impl Drag {
    fn sync(&self) {
        self.occupy_disk(millis(self.slowness().sync_ms));
    }

    fn occupy_disk(&self, length: Duration) {
        if !length.is_zero() {
            std::thread::sleep(self.disk.turn(length).saturating_duration_since(Instant::now()));
        }
    }
}

impl Disk for SlowDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.slow(name, self.0.open(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.slow(name, self.0.create(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.0.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.1.sync();
        self.0.sync_dir(dir)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for SlowFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.await_read(buffer.len(), offset);
        self.file.read_at(buffer, offset)
    }

    fn read(&self, len: usize, offset: u64) -> io::Result<Vec<u8>> {
        self.await_read(len, offset);
        self.file.read(len, offset)
    }

    fn read_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let Slowness { seek_ms, disk_kib_s, .. } = self.drag.slowness();
        (seek_ms, disk_kib_s) == (0, 0) && self.file.read_cached(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.await_write(bytes.len(), offset);
        self.file.write_at(bytes, offset)
    }

    fn len(&self) -> io::Result<u64> {
        self.file.len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.drag.sync();
        self.file.sync()
    }

    fn forget_cached(&self) {
        self.file.forget_cached();
    }
}
