//! A slice's values, wherever they are needed: from this peer's disk, from their holder, or rebuilt.
//!
//! This is the only crate that moves raw values between peers, so three invariants rest on it:
//! - no complete record (1): [`sight`] says who may be sent what, and both ends check it;
//! - no gathering (2): only the asked columns travel, and of a sparse selection only its rows;
//! - only like replies are decoded (5): each carries a [`scan::Stamp`], which the asker works out too.
//!
//! It guards against accidents, and against a peer that remembers all it is sent. It does not guard
//! against a member that lies. It knows nothing of SQL, nor of why the values are wanted.

mod cache;
mod decode;
mod describe;
mod encoded;
mod gather;
mod hidden_labels;
mod hop;
mod lanes;
mod mend;
mod mirrors;
mod parts;
mod relief;
mod repair;
mod retired;
mod ring;
mod room;
mod scan;
mod show;
mod sift;
mod sight;
mod slice;
mod stand_in;
mod turns;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use catalog::{Catalog, CatalogError, View};
use host::Host;
use layout::{ColumnId, Directory, Scrap, Slice, Slot, Snapshot, StripeId, StripeName, Table};
use net::{Net, PeerId, Request};
use serde::{Deserialize, Serialize};
use store::{Fragment, FragmentError, Store};

pub use encoded::Encoded;
pub use mirrors::{Coverage, Mirroring};
pub use scan::Scan;
pub use show::{is_kept, stand_in_of};
pub use sight::sees;
pub use slice::{Fetching, Opened, SliceData};

/// How many batches a peer rebuilds at once: see [`turns`].
const BATCHES_AT_ONCE: usize = 2;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ReadError {
    /// Ask another member. The fragments are absent, stale or corrupt.
    #[error("this peer lacks {} stripes", .0.len())]
    Missing(Vec<StripeId>),
    #[error("a stripe has only {reachable} reachable fragments of the 10 that it needs")]
    TooFew { reachable: u8 },
    #[error("this peer cannot catch up with the catalog")]
    Behind,
    #[error("the table has been dropped")]
    UnknownTable,
    /// Ask a peer that [`sees`] these families.
    #[error("this peer may not see those columns of that slice")]
    Blind,
    #[error("the columns are too large to bring to one peer")]
    TooLarge,
    /// Ask again later.
    #[error("this peer has no memory to spare")]
    NoRoom,
    /// A bug, or damage that the checksums missed. Nothing was decoded from it.
    #[error("the request or the symbols contradict the catalog or each other")]
    Inconsistent,
}

impl From<CatalogError> for ReadError {
    fn from(_: CatalogError) -> Self {
        ReadError::Behind
    }
}

impl From<host::NoRoom> for ReadError {
    fn from(_: host::NoRoom) -> Self {
        ReadError::NoRoom
    }
}

impl From<layout::Error> for ReadError {
    fn from(error: layout::Error) -> Self {
        match error {
            layout::Error::TooLarge => ReadError::TooLarge,
            layout::Error::UnknownLabel => ReadError::Behind,
            _ => ReadError::Inconsistent,
        }
    }
}

type Result<T, E = ReadError> = std::result::Result<T, E>;

/// A member's own fragments of a scan.
#[derive(Clone)]
pub struct Local {
    pub table: Arc<Table>,
    pub slot: Slot,
    /// One for each stripe.
    pub fragments: Vec<Fragment>,
    mirrors: Arc<mirrors::Mirrors>,
    snapshot: Snapshot,
    view: Arc<View>,
}

impl Local {
    /// How many of the first zones of a fragment, which has this `directory`, the scan sees.
    pub fn visible_zones(&self, fragment: &Fragment, directory: &Directory) -> Result<usize> {
        let (id, named, by_snapshots) =
            (fragment.name().id, fragment.zones(), directory.zones_at(self.snapshot));
        if by_snapshots >= named {
            return Ok(named);
        }
        // It has been deleted since the scan was planned, and its file is about to go.
        let stripe = self.view.stripe(id).ok_or_else(|| ReadError::Missing(vec![id]))?;
        Ok(if stripe.came_at_once() { named } else { by_snapshots })
    }
}

#[derive(Clone)]
pub struct Reader {
    host: Host,
    net: Net,
    catalog: Catalog,
    store: Store,
    cache: Arc<cache::Cache>,
    mirrors: Arc<mirrors::Mirrors>,
    masks: Arc<ring::Masks>,
    turns: Arc<turns::Turns>,
    helpers: Arc<relief::Helpers>,
    heavy_reads: Arc<tokio::sync::Semaphore>,
}

/// A scan that this peer has caught up with, and checked against the catalog.
#[derive(Clone)]
struct Context {
    scan: Scan,
    view: Arc<View>,
    table: Arc<Table>,
}

impl Context {
    fn of_stripes(&self, stripes: impl IntoIterator<Item = usize>) -> Context {
        let stripes = stripes.into_iter().map(|stripe| self.scan.stripes[stripe]).collect();
        Context { scan: Scan { stripes, ..self.scan }, view: self.view.clone(), table: self.table.clone() }
    }
}

impl Reader {
    /// Also serves other peers' readers. It fetches its mirrors from now on.
    pub fn start(host: Host, net: Net, catalog: Catalog, store: Store, mirroring: Mirroring) -> Reader {
        let (mirrors, (turns, helpers)) = (Arc::new(mirrors::Mirrors::new(mirroring)), Default::default());
        let cache = host.memory().enrol(cache::Cache::default());
        let masks = Arc::default();
        let heavy_reads = Arc::new(tokio::sync::Semaphore::new(room::HEAVY_READS));
        let reader = Reader { host, net, catalog, store, cache, mirrors, masks, turns, helpers, heavy_reads };
        reader.serve(Reader::serve_describe);
        reader.serve(Reader::serve_stored_as);
        reader.serve(Reader::serve_lanes);
        reader.serve(Reader::serve_show);
        reader.serve(Reader::serve_spare);
        reader.serve(Reader::serve_relieve);
        reader.serve(Reader::serve_hop);
        reader.serve(Reader::serve_mask);
        reader.serve(Reader::serve_check_labels);
        reader.serve(Reader::serve_add_tags);
        reader.serve(Reader::serve_residues);
        reader.serve(Reader::serve_summary);
        reader.serve(Reader::serve_mirror);
        tokio::spawn(reader.clone().keep_mirrors());
        reader
    }

    /// For work that shares its disk.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// See [`Store::sealed_losses`].
    pub fn sealed_losses(&self) -> u64 {
        self.store.sealed_losses()
    }

    /// Whether this peer has kept a slice of a column for most of the scan's stripes, and need not rebuild those.
    pub fn has_kept(&self, scan: &Scan, slice: Slice, column: ColumnId) -> bool {
        let kept = scan.stripes.iter().filter(|name| self.has_copy(name, slice, column));
        2 * kept.count() > scan.stripes.len()
    }

    /// Erases the values that this peer has kept of these stripes as a stand-in. Their mirrors go with their fragments.
    pub async fn erase(&self, stripes: BTreeSet<StripeId>) {
        self.cache.erase(&stripes);
        self.store.sweep_mirrors().await;
    }

    fn serve<R: Request, F>(&self, handler: fn(Reader, PeerId, R) -> F)
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let reader = self.clone();
        self.net.serve(move |from, request| handler(reader.clone(), from, request));
    }

    /// This member's fragments of all the stripes. `hint` is a peer that has the scan's snapshot.
    pub async fn local(&self, scan: &Scan, hint: PeerId) -> Result<Local> {
        let context = self.context(scan, Some(hint)).await?;
        let (mut fragments, mut missing) = (Vec::with_capacity(scan.stripes.len()), Vec::new());
        for (name, fragment) in scan.stripes.iter().zip(self.own_fragments(&context)) {
            match fragment {
                Some(fragment) => fragments.push(fragment),
                None => missing.push(name.id),
            }
        }
        match scan.slot_of(self.net.me()) {
            Some(slot) if missing.is_empty() => Ok(Local {
                table: context.table,
                slot,
                fragments,
                mirrors: self.mirrors.clone(),
                snapshot: scan.snapshot,
                view: context.view,
            }),
            _ => Err(ReadError::Missing(missing)),
        }
    }

    /// One fragment, after joining to it whatever `view` says has been committed.
    pub fn fragment(&self, view: &View, name: &StripeName) -> Result<Fragment> {
        let extended = |error| {
            let stripe = view.stripe(name.id).ok_or(error)?;
            if let Some(scrap) = Scrap::named(name, stripe.name()) {
                return self
                    .store
                    .scrap(scrap, scrap.append.and_then(|it| stripe.entries(it as usize)?.next()));
            }
            self.store.extend(name.id, |from| stripe.entries(from).into_iter().flatten());
            self.store.fragment(name)
        };
        self.store.fragment(name).or_else(extended).map_err(lacking(name))
    }

    async fn context(&self, scan: &Scan, hint: Option<PeerId>) -> Result<Context> {
        let view = self.catalog.view_at(scan.needed_view(), hint).await?;
        let table = view.stored_table(scan.table).ok_or(ReadError::UnknownTable)?.clone();
        // It was planned before a `recover`, and its labels or columns may mean something else now.
        if view.has_lost(scan.snapshot) || view.has_lost(scan.altered) {
            return Err(ReadError::Inconsistent);
        }
        // A group is forgotten once its stripes have moved, but a query that began earlier may still read it.
        if view.group(scan.group).is_some_and(|group| group.members != scan.members) {
            return Err(ReadError::Inconsistent);
        }
        Ok(Context { scan: scan.clone(), view, table })
    }

    /// For each stripe, this peer's fragment if it has that of its slot.
    fn own_fragments<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = Option<Fragment>> + 'a {
        let slot = context.scan.slot_of(self.net.me());
        context.scan.stripes.iter().map(move |name| {
            let slot = slot?;
            self.fragment(&context.view, name).ok().filter(|fragment| fragment.slot() == slot)
        })
    }
}

fn lacking(name: &StripeName) -> impl Fn(FragmentError) -> ReadError + use<> {
    let stripe = name.id;
    move |_| ReadError::Missing(vec![stripe])
}
