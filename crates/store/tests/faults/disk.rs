//! A disk in memory that keeps only what POSIX promises, and that can be made to fail.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};

use host::{Disk, File, Host, LocalMachine, Tcp};
use parking_lot::Mutex;

/// How many more changes succeed.
#[derive(Clone)]
struct Fuse(Arc<AtomicI64>);

impl Fuse {
    fn burn(&self) -> io::Result<()> {
        if self.0.fetch_sub(1, Ordering::Relaxed) > 0 { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }
}

pub struct Inode {
    pub written: Mutex<Vec<u8>>,
    /// While this is set, reads give an error.
    pub fails: AtomicBool,
    /// While this is set, it cannot be removed.
    pub is_stuck: AtomicBool,
    synced: Mutex<Vec<u8>>,
    fuse: Fuse,
}

pub struct MemoryDisk {
    pub names: Mutex<BTreeMap<String, Arc<Inode>>>,
    synced_names: Mutex<BTreeMap<String, Arc<Inode>>>,
    pub free_bytes: AtomicU64,
    fuse: Fuse,
}

impl MemoryDisk {
    pub fn new() -> Arc<MemoryDisk> {
        let fuse = Fuse(Arc::new(i64::MAX.into()));
        Arc::new(MemoryDisk {
            names: Mutex::default(),
            synced_names: Mutex::default(),
            free_bytes: u64::MAX.into(),
            fuse,
        })
    }

    pub fn host(self: &Arc<Self>) -> Host {
        Host::new(self.clone(), Arc::new(Tcp), Arc::new(LocalMachine::default()))
    }

    pub fn fail_after(&self, changes: i64) {
        self.fuse.0.store(changes, Ordering::Relaxed);
    }

    pub fn fail_reads(&self, fail: bool) {
        self.names.lock().values().for_each(|file| file.fails.store(fail, Ordering::Relaxed));
    }

    pub fn bytes_under(&self, dir: &str) -> usize {
        self.names
            .lock()
            .iter()
            .filter(|(name, _)| name.starts_with(dir))
            .map(|(_, f)| f.written.lock().len())
            .sum()
    }

    /// What is left after a power loss. If `torn`, unsynced names survive, and so do half of the unsynced bytes.
    pub fn after_power_loss(&self, torn: bool) -> Arc<MemoryDisk> {
        let disk = MemoryDisk::new();
        for (name, inode) in if torn { self.names.lock() } else { self.synced_names.lock() }.iter() {
            let (synced, written) = (inode.synced.lock().len(), inode.written.lock());
            let file = disk.create(name).unwrap();
            file.write_at(&written[..if torn { (synced + written.len()) / 2 } else { synced }], 0).unwrap();
            file.sync().unwrap();
        }
        disk.sync_dir("").unwrap();
        disk
    }
}

impl Disk for MemoryDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.names.lock().get(name).ok_or(ErrorKind::NotFound)?.clone())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.fuse.burn()?;
        let inode = Arc::new(Inode {
            written: Mutex::default(),
            fails: false.into(),
            is_stuck: false.into(),
            synced: Mutex::default(),
            fuse: self.fuse.clone(),
        });
        self.names.lock().insert(name.into(), inode.clone());
        Ok(inode)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.fuse.burn()?;
        let mut names = self.names.lock();
        let inode = names.remove(from).ok_or(ErrorKind::NotFound)?;
        names.insert(to.into(), inode);
        Ok(())
    }

    /// A removal reaches the disk at once, which is the worst that it can do.
    fn remove(&self, name: &str) -> io::Result<()> {
        self.fuse.burn()?;
        if self.names.lock().get(name).is_some_and(|file| file.is_stuck.load(Ordering::Relaxed)) {
            return Err(io::Error::other("planted"));
        }
        self.synced_names.lock().remove(name);
        self.names.lock().remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        Ok(self
            .names
            .lock()
            .keys()
            .filter_map(|name| Some(name.strip_prefix(dir)?[1..].to_owned()))
            .collect())
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.fuse.burn()?;
        let (names, mut synced) = (self.names.lock(), self.synced_names.lock());
        synced.retain(|name, _| !name.starts_with(dir));
        synced.extend(names.clone().into_iter().filter(|(name, _)| name.starts_with(dir)));
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.free_bytes.load(Ordering::Relaxed))
    }
}

impl File for Inode {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.fails.load(Ordering::Relaxed) {
            return Err(io::Error::other("planted"));
        }
        let written = self.written.lock();
        buffer.copy_from_slice(
            written.get(offset as usize..offset as usize + buffer.len()).ok_or(ErrorKind::UnexpectedEof)?,
        );
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.fuse.burn()?;
        let (mut written, end) = (self.written.lock(), offset as usize + bytes.len());
        let len = written.len().max(end);
        written.resize(len, 0);
        written[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.written.lock().len() as u64)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.written.lock().resize(len as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.fuse.burn()?;
        let written = self.written.lock().clone();
        *self.synced.lock() = written;
        Ok(())
    }
}
