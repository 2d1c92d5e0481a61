//! The large maps of joins, which peers keep between queries so that a look-up table is sent to each only once.
//!
//! A request has only the name of such a map. A peer that lacks it asks the sender, who holds it for as long as it waits for the
//! reply. So a map follows the query's own tree, from root to relay to lead to holder, and no request depends on a third peer.
//! A name is a digest of the contents, so nothing here is ever stale, and all of it may be forgotten at any time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use expr::{Expr, Map, MapName, Op};
use futures::future::BoxFuture;
use host::{Cache, Priority};
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::error::Failure;
use crate::protocol::{Arrange, Batch, Classify, Filter, Fold, Forward, Number, Prepare, Round, Trim};
use crate::root::Version;
use crate::{Node, memory};

/// For those that no query is using. A routing table takes about 25 MiB with one column.
const BUDGET: usize = 64 << 20;
/// A relay may be asked by its whole cell at once.
const CHUNK_BYTES: usize = 128 << 10;
/// An idle peer keeps a map for this long, packed.
const IDLE_STAY: Duration = Duration::from_secs(600);
/// A download that has not grown for this long may have a frozen sender, so the others who need it ask their own.
const STALLED: Duration = Duration::from_millis(250);
const MOST_ENTRIES: usize = 1024;

/// The rows of a look-up table, and how maps were made of them.
pub(crate) type Recipe = (Version, Vec<u8>);

struct Entry {
    /// Only where the maps were made.
    recipe: Option<Recipe>,
    maps: Vec<Map>,
    used: Instant,
}

#[derive(Default)]
struct Download {
    bytes: Mutex<Vec<u8>>,
    turn: tokio::sync::Mutex<()>,
}

#[derive(Default)]
pub(crate) struct Maps {
    /// The one that was used longest ago comes first.
    entries: Mutex<VecDeque<Entry>>,
    downloads: Mutex<BTreeMap<MapName, Weak<Download>>>,
    makers: Mutex<BTreeMap<Recipe, Weak<tokio::sync::Mutex<()>>>>,
}

/// The value that all who ask for this key at the same time share.
fn shared<K: Ord, V: Default>(all: &Mutex<BTreeMap<K, Weak<V>>>, key: K) -> Arc<V> {
    let mut all = all.lock();
    all.retain(|_, value| value.strong_count() > 0);
    let value = all.get(&key).and_then(Weak::upgrade).unwrap_or_default();
    all.insert(key, Arc::downgrade(&value));
    value
}

/// Adds those that travel by their names.
fn find_large(expr: &Expr, found: &mut Vec<(MapName, Map)>) {
    if let expr::Node::Apply(Op::Lookup(map), _) = &expr.node {
        found.extend(map.name().map(|name| (name, map.clone())));
    }
    expr.operands().iter().for_each(|operand| find_large(operand, found));
}

impl Entry {
    /// What dropping it would free. An entry stays while one of its maps is in use, since others may still ask for that.
    fn spare_bytes(&self) -> usize {
        let recipe = self.recipe.as_ref().map_or(0, |(_, how)| how.len());
        if self.maps.iter().any(Map::is_shared) {
            0
        } else {
            recipe + self.maps.iter().map(Map::bytes).sum::<usize>()
        }
    }
}

impl Maps {
    /// Of the entries from which something is picked, the one whose pick weighs most.
    fn find<T>(&self, pick: impl Fn(&Entry) -> Option<T>, weight: impl Fn(&T) -> usize) -> Option<T> {
        let mut entries = self.entries.lock();
        let picks = entries.iter().enumerate().filter_map(|(place, it)| Some((place, pick(it)?)));
        let (place, found) = picks.max_by_key(|(_, found)| weight(found))?;
        let entry = entries.remove(place)?;
        entries.push_back(Entry { used: Instant::now(), ..entry });
        Some(found)
    }

    /// Several recipes may have made the same map. A copy that has been unpacked is preferred, so that no other is.
    fn get(&self, name: MapName) -> Option<Map> {
        self.find(|entry| entry.maps.iter().find(|map| map.name() == Some(name)).cloned(), Map::bytes)
    }

    fn put(&self, recipe: Option<Recipe>, maps: &[Map]) {
        self.entries.lock().push_back(Entry { recipe, maps: maps.to_vec(), used: Instant::now() });
        self.shrink_to(BUDGET);
    }

    /// Lets other peers fetch the maps of a job that was made here, for as long as the result is held.
    pub fn offer(&self, job: &aggregate::Job) -> Vec<Map> {
        let mut large = Vec::new();
        job.expressions().for_each(|expr| find_large(expr, &mut large));
        let keep = |map: &Map| self.put(None, std::slice::from_ref(map));
        large
            .iter()
            .filter_map(|(name, map)| self.get(*name).or_else(|| map.packed_copy().inspect(keep)))
            .collect()
    }

    /// Of queries that want the same at once, as a dashboard's panels do, one makes it. Also says whether this one did.
    pub async fn made(
        &self,
        recipe: Recipe,
        make: BoxFuture<'_, expr::Result<Vec<Map>>>,
    ) -> expr::Result<(Vec<Map>, bool)> {
        let maker = shared(&self.makers, recipe.clone());
        let _turn = maker.lock().await;
        let known =
            self.find(|entry| (entry.recipe.as_ref() == Some(&recipe)).then(|| entry.maps.clone()), Vec::len);
        let is_new = known.is_none();
        let maps = match known {
            Some(maps) => maps,
            None => make.await.inspect(|maps| self.put(Some(recipe), maps))?,
        };
        Ok((
            maps.into_iter().map(|map| map.name().and_then(|name| self.get(name)).unwrap_or(map)).collect(),
            is_new,
        ))
    }

    /// For a peer that is idle.
    pub fn rest(&self) {
        let mut entries = self.entries.lock();
        entries.retain(|entry| entry.used.elapsed() < IDLE_STAY || entry.spare_bytes() == 0);
        entries.iter_mut().for_each(|entry| _ = keep_packed(entry));
    }
}

/// Gives the bytes that it has freed.
fn keep_packed(entry: &mut Entry) -> usize {
    let before = entry.spare_bytes();
    if before > 0 {
        entry.maps = entry.maps.iter().filter_map(Map::packed_copy).collect();
    }
    before.saturating_sub(entry.spare_bytes())
}

impl Cache for Maps {
    fn bytes(&self) -> usize {
        self.entries.lock().iter().map(Entry::spare_bytes).sum()
    }

    /// Unpacking a map again costs less than fetching it.
    fn shrink_to(&self, bytes: usize) {
        let mut entries = self.entries.lock();
        let mut excess = entries.iter().map(Entry::spare_bytes).sum::<usize>().saturating_sub(bytes);
        for entry in entries.iter_mut() {
            if excess > 0 {
                excess = excess.saturating_sub(keep_packed(entry));
            }
        }
        let mut too_many = entries.len().saturating_sub(MOST_ENTRIES);
        entries.retain(|entry| {
            let freed = if excess + too_many > 0 { entry.spare_bytes() } else { 0 };
            (excess, too_many) = (excess.saturating_sub(freed), too_many.saturating_sub((freed > 0).into()));
            freed == 0
        });
    }
}

/// Asks for the next bytes of a packed map.
#[derive(Serialize, Deserialize)]
pub(crate) struct Chunk {
    name: MapName,
    from: usize,
}

impl Request for Chunk {
    type Reply = Result<Bytes, Failure>;
    const NAME: &'static str = "query.map";
}

impl Chunk {
    pub async fn run(self, node: &Node, _: PeerId) -> Result<Bytes, Failure> {
        let map = node.maps.get(self.name).ok_or(Failure::Unable)?;
        let packed = map.packed().filter(|packed| self.from < packed.len()).ok_or(Failure::Unable)?;
        Ok(packed.slice(self.from..packed.len().min(self.from + CHUNK_BYTES)))
    }
}

/// Gives the maps that a request only names their contents.
pub(crate) async fn fill(node: &Node, request: &impl Evaluates, sender: PeerId) -> Result<(), Failure> {
    let mut large = Vec::new();
    request.expressions().for_each(|expr| find_large(expr, &mut large));
    for (name, map) in large {
        if map.packed().is_none() {
            map.fill(match node.maps.get(name) {
                Some(known) => known,
                None => Box::pin(fetch(node, name, sender)).await?,
            });
        }
    }
    Ok(())
}

/// All who need one map take turns to fetch its next chunk, each from its own sender.
async fn fetch(node: &Node, name: MapName, sender: PeerId) -> Result<Map, Failure> {
    drop(memory::to_go_on(node, name.bytes).await?);
    let (download, mut takes_turns) = (shared(&node.maps.downloads, name), true);
    let length = || download.bytes.lock().len();
    loop {
        let before = length();
        let turn = if takes_turns { timeout(STALLED, download.turn.lock()).await.ok() } else { None };
        if let Some(map) = node.maps.get(name) {
            return Ok(map);
        }
        let from = length();
        if takes_turns && turn.is_none() {
            takes_turns = from != before;
            continue;
        }
        let chunk = node.net.call(sender, Chunk { name, from }).await??;
        let whole = {
            let mut bytes = download.bytes.lock();
            if bytes.len() == from {
                bytes.reserve_exact(name.bytes - from);
                bytes.extend_from_slice(&chunk);
            }
            (bytes.len() >= name.bytes || chunk.is_empty())
                .then(|| Map::of_packed(std::mem::take(&mut *bytes).into()))
        };
        if let Some(map) = whole {
            let check = move || Some(map).filter(|map| map.name() == Some(name));
            let map = node.host.compute(Priority::Urgent, check).await.ok_or(Failure::Unable)?;
            node.maps.put(None, std::slice::from_ref(&map));
            return Ok(map);
        }
    }
}

/// A request, with the expressions that serving it may evaluate or pass on.
pub(crate) trait Evaluates {
    fn expressions(&self) -> impl Iterator<Item = &Expr>;
}

fn of_measures(measures: &[aggregate::Measure]) -> impl Iterator<Item = &Expr> {
    measures.iter().flat_map(|measure| measure.argument.iter().chain(&measure.filter))
}

macro_rules! evaluates {
    ($($($request:ty),+: |$it:pat_param| $expressions:expr;)*) => {$($(
        impl Evaluates for $request {
            fn expressions(&self) -> impl Iterator<Item = &Expr> {
                let $it = self;
                $expressions
            }
        }
    )+)*};
}

evaluates! {
    Round, Batch, Arrange, crate::member::head::Branch: |it| it.job.expressions();
    crate::protocol::NumberedBatch: |it| it.batch.job.expressions();
    Filter: |it| it.test.filters.iter();
    Number: |it| it.keys.iter().chain(of_measures(&it.measures));
    Prepare: |it| it.expressions.iter();
    Fold: |it| of_measures(&it.measures);
    Classify, crate::member::Peek, crate::member::Bound: |it| it.keys.iter();
    Forward: |it| it.keys.iter().chain(it.step.expressions());
    crate::member::Skim: |it| it.keys.iter().chain(of_measures(&it.measures));
    crate::member::Grade, crate::member::Weigh: |it| std::iter::once(&it.argument);
    crate::member::Screen: |it| it.number.expressions();
    Trim: |_| std::iter::empty();
}
