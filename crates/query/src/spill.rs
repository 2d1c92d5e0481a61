//! A file for what one query needs again and memory has no room for.
//!
//! A task's groups may be single rows of several families, which no disk may show together (invariant 1). So the file is
//! encrypted under a key that is only in memory, by which a rotten one is noticed too. It has no name once it is open, so
//! it goes with its query or its process. Nothing is synced.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use host::{File, Host};
use store::{Cipher, Store};

use crate::error::{Failure, unable};

const DIR: &str = "spill";
/// Each file has a cipher of its own, so all have the same number.
const NUMBER: u64 = 0;
const WRITTEN_AT_ONCE: usize = 64 * Cipher::CHUNK;
/// So much is read from the kernel's cache and decrypted in less time than it takes to wake another thread.
const INLINE_BYTES: usize = 64 << 10;

pub(crate) struct Spill {
    host: Host,
    /// Only dropping takes it.
    file: Option<Arc<dyn File>>,
    cipher: Cipher,
    len: AtomicU64,
    all: Spills,
}

/// The length of all a peer's files.
#[derive(Clone, Default)]
pub(crate) struct Spills(Arc<AtomicU64>);

impl Spills {
    /// Whether the files have taken over half of what they may.
    pub async fn are_crowded(&self, host: &Host, store: &Store) -> bool {
        self.leave_less_than(host, store, |len| 3 * len).await
    }

    /// Whether other writes have taken most of the room that the files had left.
    pub async fn are_in_the_way(&self, host: &Host, store: &Store) -> bool {
        self.leave_less_than(host, store, |len| len / 2).await
    }

    async fn leave_less_than(&self, host: &Host, store: &Store, least: fn(u64) -> u64) -> bool {
        let (store, len) = (store.clone(), self.0.load(Relaxed));
        len > 0 && host.blocking(move || store.room()).await < least(len)
    }
}

/// Where one run of bytes is.
#[derive(Clone)]
pub(crate) struct Spilled {
    spill: Arc<Spill>,
    start: u64,
    len: usize,
}

impl Spill {
    pub async fn new(host: &Host, all: Spills) -> Result<Arc<Self>, Failure> {
        let (disk, name) = (host.disk().clone(), format!("{DIR}/{:x}", host.random()));
        let create = move || {
            let file = disk.create(&name)?;
            // Any other is open too, or is empty and was left by a crash.
            disk.list(DIR)?.iter().for_each(|name| _ = disk.remove(&format!("{DIR}/{name}")));
            io::Result::Ok(file)
        };
        let file = Some(host.blocking(create).await.map_err(unable)?);
        Ok(Arc::new(Self { host: host.clone(), file, cipher: Cipher::new(host), len: 0.into(), all }))
    }

    fn file(&self) -> &dyn File {
        self.file.as_deref().expect("it has not been dropped")
    }

    /// All the files together take at most half of the room that appends would have without them. Mirrors give way.
    pub async fn write(self: &Arc<Self>, store: &Store, bytes: Vec<u8>) -> Result<Spilled, Failure> {
        let (spill, store, len) = (self.clone(), store.clone(), Cipher::sealed_len(bytes.len()) as u64);
        let write = move || {
            let spare = store.room();
            let grow = |all| (all + 2 * len <= spare).then_some(all + len);
            if let Err(all) = spill.all.0.fetch_update(Relaxed, Relaxed, grow) {
                let fits_alone = 2 * (spill.len.load(Relaxed) + len) <= all + spare;
                return Err(if fits_alone {
                    Failure::NoMemory
                } else {
                    Failure::NoDisk { free: all + spare }
                });
            }
            store.make_way(len as usize);
            let start = spill.len.fetch_add(len, Relaxed);
            spill.seal(&bytes, start).map_err(unable)?;
            Ok(Spilled { spill, start, len: bytes.len() })
        };
        self.host.blocking(write).await
    }

    fn seal(&self, bytes: &[u8], mut offset: u64) -> io::Result<()> {
        for part in bytes.chunks(WRITTEN_AT_ONCE) {
            let sealed = self.cipher.seal(NUMBER, offset, part);
            self.file().write_at(&sealed, offset)?;
            offset += sealed.len() as u64;
        }
        Ok(())
    }
}

/// Closing it frees its blocks, which may wait for the disk.
impl Drop for Spill {
    fn drop(&mut self) {
        let (file, len, all) = (self.file.take(), *self.len.get_mut(), self.all.clone());
        drop(self.host.blocking(move || {
            drop(file);
            all.0.fetch_sub(len, Relaxed);
        }));
    }
}

impl Spilled {
    pub async fn read(&self, host: &Host, wanted: Range<usize>) -> Result<Bytes, Failure> {
        if wanted.is_empty() {
            return Ok(Bytes::new());
        }
        let skipped = wanted.start / Cipher::CHUNK * Cipher::CHUNK;
        let offset = self.start + Cipher::sealed_len(skipped) as u64;
        let mut sealed =
            vec![0; Cipher::sealed_len(wanted.end.next_multiple_of(Cipher::CHUNK).min(self.len) - skipped)];
        let spill = self.spill.clone();
        let plain = if sealed.len() <= INLINE_BYTES && spill.file().read_cached(&mut sealed, offset) {
            spill.cipher.open(NUMBER, offset, sealed, 0)
        } else {
            let read = move || {
                spill.file().read_at(&mut sealed, offset)?;
                spill.cipher.open(NUMBER, offset, sealed, 0)
            };
            host.blocking(read).await
        };
        Ok(Bytes::from(plain.map_err(unable)?).slice(wanted.start - skipped..wanted.end - skipped))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn any_part_is_read_back_but_the_file_shows_nothing_and_a_changed_one_is_not_believed() {
        let dir = tempfile::tempdir().unwrap();
        let host = Host::real(dir.path());
        let plain: Vec<u8> = (0..150_001u32).flat_map(u32::to_le_bytes).collect();
        let store = Store::open(host.clone()).await.unwrap();
        let spill = Spill::new(&host, Spills::default()).await.unwrap();
        let first = spill.write(&store, plain.clone()).await.unwrap();
        let second = spill.write(&store, plain.clone()).await.unwrap();
        for wanted in [0..0, 0..1, 4095..4097, 4096..8192, 5..500_000, 600_000..600_004, 0..600_004] {
            assert_eq!(second.read(&host, wanted.clone()).await.unwrap(), plain[wanted]);
        }
        assert_eq!(host.disk().list(DIR).unwrap(), [""; 0]);
        let stored = spill.file().read(2 * plain.len(), 0).unwrap();
        assert!(!stored.windows(16).any(|window| *window == plain[1000..1016]));

        spill.file().write_at(&[!stored[5000]], 5000).unwrap();
        assert!(first.read(&host, 4096..4100).await.is_err() && first.read(&host, 0..4096).await.is_ok());
    }
}
