//! A disk with one head and no cache: reads, writes and syncs queue behind each other.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use host::{Disk, File, LocalDisk};

use super::{Drag, millis, transfer};

pub struct SlowDisk(pub LocalDisk, pub Arc<Drag>);

struct SlowFile(Arc<dyn File>, Arc<Drag>);

impl Drag {
    fn access(&self, bytes: usize) {
        let slowness = self.slowness();
        self.occupy_disk(millis(slowness.access_ms) + transfer(bytes, slowness.disk_kib_s));
    }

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
        Ok(Arc::new(SlowFile(self.0.open(name)?, self.1.clone())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(SlowFile(self.0.create(name)?, self.1.clone())))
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
        self.1.access(buffer.len());
        self.0.read_at(buffer, offset)
    }

    fn read(&self, len: usize, offset: u64) -> io::Result<Vec<u8>> {
        self.1.access(len);
        self.0.read(len, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.1.access(bytes.len());
        self.0.write_at(bytes, offset)
    }

    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.sync();
        self.0.sync()
    }
}
