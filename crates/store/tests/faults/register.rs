//! A store with many fragments, on a real file system, which alone gives its files versions.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io};

use host::{Disk, File, Host, LocalDisk, Version};
use shardcount_store::{OwnedDisk, Owner, Store};

use crate::sample::Sample;

const ME: Owner = Owner { cluster: 7, peer: 1 };
const FRAGMENTS: u64 = 600;

/// Counts how often fragments are opened, and how often they or the spent pieces are listed. It syncs nothing, to be quick.
struct Counted {
    disk: LocalDisk,
    opened: AtomicUsize,
    listed: AtomicUsize,
}

struct Unsynced(Arc<dyn File>);

impl File for Unsynced {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Disk for Counted {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk
            .open(name)
            .inspect(|_| _ = self.opened.fetch_add(name.starts_with("fragments/").into(), Relaxed))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Unsynced(self.disk.create(name)?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.listed.fetch_add(["fragments", "spent"].contains(&dir).into(), Relaxed);
        self.disk.list(dir)
    }

    fn sync_dir(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(1 << 40)
    }

    fn version(&self, name: &str) -> Option<Version> {
        self.disk.version(name)
    }
}

async fn start(dir: &Path, owner: Owner) -> (Store, Arc<Counted>) {
    let disk = Arc::new(Counted { disk: LocalDisk::new(dir), opened: 0.into(), listed: 0.into() });
    let owned = OwnedDisk::claim(disk.clone(), owner).unwrap();
    (Store::open(Host::real(dir).with_disk(Arc::new(owned))).await.unwrap(), disk)
}

async fn seal(store: &Store, sample: &Sample) {
    sample.commit(store).await;
    store.seal(&sample.name()).await.unwrap();
}

#[tokio::test]
async fn a_start_opens_and_a_look_lists_only_what_has_changed() {
    let [dir, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let samples = Vec::from_iter((1..=FRAGMENTS).map(|id| Sample::new(id, 3, &[5])));
    let (store, disk) = start(dir.path(), ME).await;
    futures::future::join_all(samples.iter().map(|sample| seal(&store, sample))).await;
    seal(&start(other.path(), Owner { peer: 2, ..ME }).await.0, &samples[0]).await;
    while disk.version("fragments").is_none() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    store.tidy().await.unwrap();

    let (store, disk) = start(dir.path(), ME).await;
    assert_eq!((disk.opened.load(Relaxed), store.usage().sealed_fragments), (0, FRAGMENTS));
    samples.iter().for_each(|sample| sample.read(&store, 1).unwrap());
    let before = disk.listed.load(Relaxed);
    for _ in 0..3 {
        store.notice_missing().await;
    }
    assert_eq!(disk.listed.load(Relaxed), before + 1);
    let file = |id: u64| dir.path().join(format!("fragments/{id}"));
    fs::remove_file(file(300)).unwrap();
    store.notice_missing().await;
    assert!(!store.holds(&samples[299].name(), samples[299].slot()));

    // Each keeps its name, its place and its length.
    fs::write(file(1), fs::read(other.path().join("fragments/1")).unwrap()).unwrap();
    let mut rotten = fs::read(file(2)).unwrap();
    rotten[40] ^= 1;
    fs::write(file(2), rotten).unwrap();
    let (store, _) = start(dir.path(), ME).await;
    let lacking = samples.iter().filter(|sample| !store.holds(&sample.name(), sample.slot()));
    assert_eq!(Vec::from_iter(lacking.map(|sample| sample.name().id.0)), [1, 2, 300]);
    assert!(dir.path().join("set-aside/p2-of-7/fragments/1").exists());
}

#[tokio::test]
async fn lists_of_spent_pieces_are_read_again_only_once_a_segment_has_gone() {
    let dir = tempfile::tempdir().unwrap();
    let (store, disk) = start(dir.path(), ME).await;
    seal(&store, &Sample::new(1, 3, &[5])).await;
    while disk.version("spent").is_none() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let before = disk.listed.load(Relaxed);
    for _ in 0..3 {
        assert!(store.obsolete_spent().await.is_empty());
    }
    assert_eq!(disk.listed.load(Relaxed), before + 1);

    for segment in disk.list("log").unwrap() {
        disk.remove(&format!("log/{segment}")).unwrap();
    }
    for _ in 0..2 {
        assert_eq!(store.obsolete_spent().await, ["spent/1"]);
    }
}
