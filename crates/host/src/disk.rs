//! A peer's directory. Every call blocks.
//!
//! What survives a power loss is what POSIX promises and no more: a file's bytes after [`File::sync`], and its
//! name (or its absence) after [`Disk::sync_dir`] of the directory that holds it.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use rustix::buffer::spare_capacity;
use rustix::io::{Errno, pread, retry_on_intr};
use xxhash_rust::xxh3::xxh3_64;

/// Names are relative to the peer's directory, with `/` between parts; `""` is the directory itself.
pub trait Disk: Send + Sync + 'static {
    /// Opens an existing file for reading only, which a disk that is frozen or has turned read-only still allows.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Makes an empty file, emptying any of that name. Missing directories are made, durably.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Atomically replaces `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Those who have the file open can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// The sorted names in `dir`, without `dir` in front. A missing directory is empty.
    fn list(&self, dir: &str) -> io::Result<Vec<String>>;
    fn sync_dir(&self, dir: &str) -> io::Result<()>;
    /// It is small too if only a few more files can be made.
    fn free_bytes(&self) -> io::Result<u64>;
    /// Of a file, or of the names in a directory. `None` if the disk cannot tell.
    fn version(&self, _name: &str) -> Option<Version> {
        None
    }
}

/// It is another after any write, replacement or change of rights, whoever made that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version(pub u64);

/// A file system's clock moves in steps of up to this, so what has changed more lately may change again unseen.
const COARSEST_CLOCK: Duration = Duration::from_secs(2);

#[expect(clippy::len_without_is_empty)]
pub trait File: Send + Sync + 'static {
    /// Fills all of `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Like [`File::read_at`], into a buffer of its own.
    fn read(&self, len: usize, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.read_at(&mut bytes, offset).map(|()| bytes)
    }
    /// Fills all of `buffer` if that needs no device, and says whether it has. It never blocks.
    fn read_cached(&self, _buffer: &mut [u8], _offset: u64) -> bool {
        false
    }
    /// Writes all of `bytes`.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn len(&self) -> io::Result<u64>;
    fn set_len(&self, len: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Makes the next reads of what has been synced come from the device, and not from the kernel's cache.
    fn forget_cached(&self) {}
}

/// Whether the process lacked descriptors or memory, which says nothing about the disk.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Each of the last so many counts as one MiB, so a reserve of bytes is one of files too.
const FEW_INODES: u64 = 1024;

pub struct LocalDisk {
    root: PathBuf,
}

impl LocalDisk {
    pub fn new(root: impl Into<PathBuf>) -> Self {
        // The dot gives a bare relative name a parent that can be synced.
        Self { root: Path::new(".").join(root.into()) }
    }

    fn made(&self, dir: &str) -> io::Result<PathBuf> {
        let path = self.root.join(dir);
        make_dir(&path)?;
        Ok(path)
    }
}

fn make_dir(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    make_dir(parent)?;
    fs::create_dir_all(path)?;
    fs::File::open(parent)?.sync_all()
}

fn dir_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(dir, _)| dir)
}

impl Disk for LocalDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(LocalFile(fs::File::open(self.root.join(name))?, OnceLock::new())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.made(dir_of(name))?;
        let file =
            fs::File::options().read(true).write(true).create(true).truncate(true).open(self.root.join(name));
        Ok(Arc::new(LocalFile(file?, OnceLock::new())))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.made(dir_of(to))?;
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(name))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.root.join(dir)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut names = entries
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        fs::File::open(self.made(dir)?)?.sync_all()
    }

    #[allow(clippy::useless_conversion, reason = "the widths differ between systems")]
    fn free_bytes(&self) -> io::Result<u64> {
        let stats = match nix::sys::statvfs::statvfs(&self.root) {
            Ok(stats) => stats,
            Err(_) => nix::sys::statvfs::statvfs(&self.made("")?)?,
        };
        let bytes = u64::from(stats.blocks_available()) * u64::from(stats.fragment_size());
        let inodes = u64::from(stats.files_available());
        // A file system with no limit on its files counts none.
        Ok(if stats.files() > 0 && inodes < FEW_INODES { bytes.min(inodes << 20) } else { bytes })
    }

    fn version(&self, name: &str) -> Option<Version> {
        let (now, inode) = (UNIX_EPOCH.elapsed().ok()?, fs::metadata(self.root.join(name)).ok()?);
        let changed = Duration::new(inode.ctime().try_into().ok()?, inode.ctime_nsec().try_into().ok()?);
        let facts = [inode.ino(), inode.len(), changed.as_nanos() as u64].map(u64::to_le_bytes);
        (now.abs_diff(changed) > COARSEST_CLOCK).then(|| Version(xxh3_64(facts.as_flattened())))
    }
}

/// With whether it is in memory, if its file system has proved unable to read without waiting.
struct LocalFile(fs::File, OnceLock<bool>);

impl File for LocalFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    /// Does not clear the buffer first.
    fn read(&self, len: usize, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            let at = offset + bytes.len() as u64;
            if retry_on_intr(|| pread(&self.0, spare_capacity(&mut bytes), at))? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        bytes.truncate(len);
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
        use rustix::io::{ReadWriteFlags, preadv2};
        if self.1.get().is_none() {
            match preadv2(&self.0, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => {}
                read => return read == Ok(buffer.len()),
            }
        }
        let is_in_memory = || fstatfs(&self.0).is_ok_and(|system| system.filesystem_type() == TMPFS_MAGIC);
        *self.1.get_or_init(is_in_memory) && self.read_at(buffer, offset).is_ok()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn forget_cached(&self) {
        use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
        _ = posix_fadvise(&self.0, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_written_renamed_listed_and_read_in_a_directory_that_did_not_exist() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let disk = LocalDisk::new(root.path().join("peer"));
        assert!(disk.list("stripes")?.is_empty());
        disk.create("scratch/a")?.write_at(b"fragment", 2)?;
        disk.rename("scratch/a", "stripes/7")?;
        disk.sync_dir("stripes")?;
        assert_eq!(disk.list("stripes")?, ["7"]);

        let (file, mut bytes) = (disk.open("stripes/7")?, [0; 8]);
        file.read_at(&mut bytes, 2)?;
        assert_eq!(&bytes, b"fragment");
        assert_eq!(file.read_at(&mut bytes, 3).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        assert_eq!(file.read(4, 6)?, b"ment");
        assert_eq!(file.read(4, 7).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        Ok(())
    }
}
