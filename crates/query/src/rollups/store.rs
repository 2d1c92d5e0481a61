//! A member's sheets: a file for each build, and what others may ask of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use catalog::BuildId;
use format::Kind;
use host::{Host, Priority};
use layout::{GroupId, Slot};
use net::{PeerId, Request};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rollup::{Reading, Sheet};
use serde::{Deserialize, Serialize};
use store::{StoreError, check_room_for_derived, envelope};

use crate::Node;
use crate::error::{Failure, unable};
use crate::plan::Span;
use crate::protocol::Stamped;
use crate::quorum::{Question, digest_of};

const DIRECTORY: &str = "rollups";
/// Sheets are worked out from the rows. So a file that does not decode is built again, and does not stop the peer.
const LEAF: Kind<Leaf> = Kind::first("sheets", 2);
const CACHE_BYTES: u64 = 16 << 20;
/// Sheets this small are added up in less time than it takes to wake another thread.
const INLINE_BYTES: u64 = 32 << 10;

/// One slot of one build. It names no group: a home's successor keeps its members in their slots.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Leaf {
    pub build: BuildId,
    pub slot: Slot,
    pub sheets: Vec<Sheet>,
}

#[derive(Clone)]
struct BySize;

impl Weighter<BuildId, Arc<Leaf>> for BySize {
    fn weight(&self, _: &BuildId, leaf: &Arc<Leaf>) -> u64 {
        leaf.sheets.iter().map(|sheet| sheet.byte_len() as u64).sum::<u64>() + 512
    }
}

struct Leaves(Cache<BuildId, Arc<Leaf>, BySize>);

impl host::Cache for Leaves {
    fn bytes(&self) -> usize {
        self.0.weight() as usize
    }

    fn shrink_to(&self, bytes: usize) {
        self.0.set_capacity(bytes as u64);
        self.0.set_capacity(CACHE_BYTES);
    }
}

#[derive(Clone)]
pub(crate) struct RollupStore {
    host: Host,
    held: Arc<Mutex<BTreeSet<BuildId>>>,
    cache: Arc<Leaves>,
}

fn file_name(build: BuildId) -> String {
    format!("{DIRECTORY}/{:016x}", build.0)
}

impl RollupStore {
    pub fn new(host: Host) -> RollupStore {
        let mut options = quick_cache::OptionsBuilder::new();
        let options = options.shards(1).estimated_items_capacity(64).weight_capacity(CACHE_BYTES).build();
        let cache = Cache::with_options(
            options.expect("the options are constants"),
            BySize,
            <_>::default(),
            <_>::default(),
        );
        RollupStore { cache: host.memory().enrol(Leaves(cache)), host, held: Arc::default() }
    }

    /// Finds the files from before a restart.
    pub async fn recover(&self) {
        let disk = self.host.disk().clone();
        let names = self.host.blocking(move || disk.list(DIRECTORY)).await.unwrap_or_default();
        self.held
            .lock()
            .extend(names.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()).map(BuildId));
    }

    pub fn shed_cache(&self) {
        self.cache.0.clear();
    }

    pub fn held(&self) -> BTreeSet<BuildId> {
        self.held.lock().clone()
    }

    pub async fn put(&self, leaf: Leaf) -> Result<(), Failure> {
        let store = self.clone();
        let put = move || {
            let (disk, bytes) = (store.host.disk(), envelope::wrap(LEAF, &leaf));
            check_room_for_derived(&**disk, bytes.len())?;
            // Listed first, so that a file that was half written is removed in the end.
            store.held.lock().insert(leaf.build);
            Ok::<_, StoreError>(disk.create(&file_name(leaf.build))?.write_at(&bytes, 0)?)
        };
        self.host.blocking(put).await.map_err(unable)
    }

    pub async fn remove(&self, build: BuildId) {
        let store = self.clone();
        self.host.blocking(move || store.forget(build)).await;
    }

    fn forget(&self, build: BuildId) {
        self.held.lock().remove(&build);
        self.cache.0.remove(&build);
        // A file that cannot be removed now is found again at the next start.
        let _ = self.host.disk().remove(&file_name(build));
    }

    /// Blocks. A damaged file is forgotten, so that it is mended.
    fn get(&self, build: BuildId) -> Option<Arc<Leaf>> {
        let read = || {
            let file = self.host.disk().open(&file_name(build)).ok()?;
            let len = envelope::measure(&*file, 0, file.len().ok()?).ok()?;
            let mut leaf = envelope::open(LEAF, &*file, 0, len).ok().filter(|leaf| leaf.build == build)?;
            leaf.sheets.iter_mut().for_each(Sheet::presum);
            Some(Arc::new(leaf))
        };
        self.cache.0.get_or_insert_with(&build, || read().ok_or(())).inspect_err(|()| self.forget(build)).ok()
    }

    /// Blocks. A peer that left a home may come back to its successor in another slot. The sheets of its old
    /// slot are then as good as damaged.
    fn get_for(&self, build: BuildId, seat: Option<Slot>) -> Option<Arc<Leaf>> {
        let leaf = self.get(build)?;
        if seat.is_some_and(|slot| slot != leaf.slot) {
            self.forget(build);
            return None;
        }
        Some(leaf)
    }

    async fn read(
        &self,
        read: Read,
        seat: Option<Slot>,
        priority: Priority,
    ) -> Result<(Slot, Vec<Sheet>), Failure> {
        let cached = |(build, _): &(BuildId, _)| {
            self.cache.0.get(build).filter(|leaf| seat.is_none_or(|slot| slot == leaf.slot))
        };
        let cached: Option<Vec<_>> = read.builds.iter().map(cached).collect();
        let bytes =
            |leaves: &Vec<Arc<Leaf>>| leaves.iter().map(|leaf| BySize.weight(&leaf.build, leaf)).sum::<u64>();
        let is_quick = cached.as_ref().is_some_and(|leaves| bytes(leaves) < INLINE_BYTES);
        let store = self.clone();
        let fold = move || {
            let leaves =
                cached.or_else(|| read.builds.iter().map(|(build, _)| store.get_for(*build, seat)).collect());
            let leaves = leaves.ok_or(Failure::Missing(Vec::new()))?;
            let slot = leaves.first().ok_or(Failure::Unable)?.slot;
            if leaves.iter().any(|leaf| leaf.slot != slot) {
                return Err(unable("the builds are of different slots"));
            }
            let fold = |reading: &Reading| {
                let sheets = leaves
                    .iter()
                    .zip(&read.builds)
                    .map(|(leaf, (_, span))| Some((leaf.sheets.get(reading.sheet)?, *span)));
                Sheet::fold(&sheets.collect::<Option<Vec<_>>>().ok_or(Failure::Unable)?, reading)
                    .map_err(unable)
            };
            Ok((slot, read.readings.iter().map(fold).collect::<Result<_, _>>()?))
        };
        if is_quick { fold() } else { self.host.compute(priority, fold).await }
    }
}

/// Adds up some buckets of consecutive builds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Read {
    pub group: GroupId,
    /// Each with the span of buckets to take, or `None` for all.
    pub builds: Vec<(BuildId, Option<Span>)>,
    pub readings: Vec<Reading>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Put(pub Leaf);

/// Keeps the result of a read as a build. Merging is linear, so each member does it alone.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Merge {
    pub parts: Read,
    pub into: BuildId,
}

impl Request for Read {
    type Reply = Result<Stamped<Vec<Sheet>>, Failure>;
    const NAME: &'static str = "rollup.read";
}

impl Question for Read {
    const DISPENSABLE: bool = true;
}

impl Request for Put {
    /// Each sheet's lines.
    type Reply = Result<Vec<u32>, Failure>;
    const NAME: &'static str = "rollup.put";
}

impl Request for Merge {
    type Reply = <Put as Request>::Reply;
    const NAME: &'static str = "rollup.merge";
}

impl Read {
    /// Every sheet of `builds`, each cut to `span`.
    pub fn all_sheets(group: GroupId, builds: &[Arc<catalog::Build>], span: Option<Span>) -> Read {
        let sheets = builds.first().map_or(0, |build| build.sheets.len());
        let builds = builds.iter().map(|build| (build.id, span)).collect();
        Read { group, builds, readings: (0..sheets).map(Reading::whole).collect() }
    }

    /// This peer's slot in the group, if it knows that as a home.
    fn seat(&self, node: &Node) -> Option<Slot> {
        node.catalog.view().group(self.group).filter(|group| group.parent.is_none())?.slot_of(node.net.me())
    }

    pub async fn run(self, node: &Node, _: PeerId) -> <Self as Request>::Reply {
        let (group, digest, seat) = (self.group, digest_of(&self), self.seat(node));
        let (slot, body) = node.rollups.read(self, seat, Priority::Urgent).await?;
        Ok(Stamped { group, slot, digest, body })
    }
}

impl Put {
    pub async fn run(self, node: &Node, _: PeerId) -> <Self as Request>::Reply {
        let lines = self.0.sheets.iter().map(|sheet| sheet.lines() as u32).collect();
        node.rollups.put(self.0).await?;
        Ok(lines)
    }
}

impl Merge {
    pub async fn run(self, node: &Node, from: PeerId) -> <Self as Request>::Reply {
        let seat = self.parts.seat(node);
        let (slot, sheets) = node.rollups.read(self.parts, seat, Priority::Background).await?;
        Put(Leaf { build: self.into, slot, sheets }).run(node, from).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(LEAF);
    }

    #[tokio::test]
    async fn the_sheets_of_a_former_slot_count_as_lacking_and_make_way_for_mending() {
        let dir = tempfile::tempdir().unwrap();
        let (store, build) = (RollupStore::new(Host::real(dir.path())), BuildId(7));
        let read = Read { group: GroupId(1), builds: vec![(build, None)], readings: Vec::new() };
        let read_as =
            async |seat| store.read(read.clone(), seat, Priority::Urgent).await.map(|(slot, _)| slot);
        store.put(Leaf { build, slot: Slot(6), sheets: Vec::new() }).await.unwrap();
        assert!(matches!(read_as(Some(Slot(6))).await, Ok(Slot(6))));
        assert!(matches!(read_as(None).await, Ok(Slot(6))));
        assert!(matches!(read_as(Some(Slot(8))).await, Err(Failure::Missing(_))));
        assert!(store.held().is_empty());
    }
}
