//! Reading a named fragment, open or sealed. A read that fails condemns the fragment, so repair hears of it.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use format::Undecodable;
use host::Priority;
use layout::{ColumnId, Digest, Directory, Lane, Part, Slice, Slot, StripeId, StripeName, Symbols, WIDTH};
use pack::{Packed, Presence, Selection};
use parking_lot::Mutex;

use crate::caches::Caches;
use crate::index::{Generation, Held};
use crate::mirrors;
use crate::open::{Extent, Joined, Open};
use crate::publish::FileName;
use crate::remains::Remains;
use crate::sealed::{Sealed, SealedFile};
use crate::whole::check_of;
use crate::{FragmentError, Manifest, Shared, Store, StoreError, Whole};

type Result<T> = std::result::Result<T, FragmentError>;

/// A survey costs several scans, and in a full cache may be gone before it is used. Only one in so many is made then.
const CROWDED_SURVEYS: u64 = 32;
/// With more strings than one in so many lines, nearly every block is needed.
const FEW_STRINGS: usize = 1024;
/// So many small pieces take a few milliseconds.
const JOINED_IN_A_TURN: usize = 512;

/// One slot's share of the appends that a [`StripeName`] names. Its reads block.
#[derive(Clone)]
pub struct Fragment {
    shared: Arc<Shared>,
    name: StripeName,
    extent: Extent,
    source: Source,
    /// If it is a [mirror](Fragment::mirror), the one column that it has, and that column's file.
    mirror: Option<(ColumnId, mirrors::Key)>,
}

/// Where the lanes of a sealed fragment are: in its own file, or in that of one of its mirrors.
#[derive(Clone, Copy)]
pub(crate) struct LaneFile<'a> {
    pub sealed: &'a Sealed,
    mirror: Option<&'a mirrors::Key>,
}

impl LaneFile<'_> {
    /// Its key in the caches.
    pub fn generation(self) -> Generation {
        self.mirror.map_or(self.sealed.generation, |key| key.2)
    }
}

#[derive(Clone)]
enum Source {
    /// The joined pieces are kept from the first read on, in case the cache has no room for them.
    Open(Arc<Open>, Arc<OnceLock<Arc<Mutex<Joined>>>>),
    Sealed(Arc<Sealed>),
    Scrap(Arc<Remains>),
}

impl Fragment {
    pub(crate) fn of(shared: &Arc<Shared>, held: Held, name: &StripeName) -> Result<Fragment> {
        let (extent, source) = match held {
            Held::Open(open) => (open.prefix(name)?, Source::Open(open, Arc::default())),
            Held::Sealed(sealed) => {
                sealed.wanted.store(true, Ordering::Relaxed);
                (shared.prefix(&sealed, name)?, Source::Sealed(sealed))
            }
            Held::Condemned(..) => return Err(FragmentError::Missing),
        };
        Ok(Fragment { shared: shared.clone(), name: *name, extent, source, mirror: None })
    }

    pub(crate) fn of_remains(shared: &Arc<Shared>, name: StripeName, remains: Remains) -> Fragment {
        Fragment {
            shared: shared.clone(),
            name,
            extent: remains.extent,
            source: Source::Scrap(Arc::new(remains)),
            mirror: None,
        }
    }

    /// The same, but with the lanes that the holder of `slice` has of `column`, and no others. `None` unless those are kept
    /// beside this very fragment. It never blocks.
    pub fn mirror(&self, slice: Slice, column: ColumnId) -> Option<Fragment> {
        let Source::Sealed(sealed) = &self.source else { return None };
        let index = self.shared.index.lock();
        let mut parts = index.mirrors.of(self.name.id, slice);
        let (key, _) =
            parts.find(|(_, it)| it.fragment == sealed.generation && it.columns.contains(&column))?;
        Some(Fragment { mirror: Some((column, *key)), ..self.clone() })
    }

    /// If it is sealed, and named whole.
    pub(crate) fn whole_generation(&self) -> Option<Generation> {
        let Source::Sealed(sealed) = &self.source else { return None };
        self.name.is_all_of(&sealed.name).then_some(sealed.generation)
    }

    fn file_of<'a>(&'a self, sealed: &'a Sealed, lanes: &[Lane]) -> LaneFile<'a> {
        let mirror = self.mirror.as_ref().map(|(column, key)| {
            assert!(lanes.iter().all(|lane| lane.column == *column), "a mirror has no other columns");
            key
        });
        LaneFile { sealed, mirror }
    }

    /// If it is sealed, all of it, so that it can be copied. That is more than the catalog names if it was sealed
    /// with appends that `recover` has since given up.
    pub fn as_stored(self) -> Fragment {
        match &self.source {
            Source::Sealed(sealed) => Fragment { name: sealed.name, extent: sealed.extent, ..self },
            Source::Open(..) | Source::Scrap(_) => self,
        }
    }

    pub fn name(&self) -> &StripeName {
        &self.name
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.source, Source::Sealed(_))
    }

    pub fn slot(&self) -> Slot {
        match &self.source {
            Source::Open(open, _) => open.slot,
            Source::Sealed(sealed) => sealed.slot,
            Source::Scrap(remains) => remains.slot,
        }
    }

    /// How many lines the named appends have. The lanes may have more.
    pub fn lines(&self) -> usize {
        self.extent.lines
    }

    /// How many zones the named appends have. The directory may have more.
    pub fn zones(&self) -> usize {
        self.extent.zones
    }

    /// The directory of exactly the lanes that this fragment gives.
    pub fn directory(&self) -> Result<Arc<Directory>> {
        match &self.source {
            Source::Open(open, kept) => {
                self.joined(open, kept, |joined| joined.directory(self.zones()).clone())
            }
            Source::Sealed(sealed) => self.shared.directory(sealed),
            Source::Scrap(remains) => remains.directory().map(Arc::new),
        }
    }

    pub fn lane(&self, lane: Lane) -> Result<Packed> {
        match &self.source {
            Source::Open(open, kept) => self.joined(open, kept, |joined| joined.lane(lane, self.zones())),
            Source::Sealed(sealed) => {
                match self.shared.read_lanes(self.file_of(sealed, &[lane]), |file| file.lane(lane, None))? {
                    Some(symbols) => Ok(symbols),
                    None if lane.part == Part::High => Ok(Packed::zeros(self.directory()?.lane_len(lane))),
                    None => Ok(Packed::zeros(sealed.extent.lines)),
                }
            }
            Source::Scrap(remains) => remains.lane(lane),
        }
    }

    pub fn symbols(&self, column: ColumnId) -> Result<Symbols> {
        let [low, high, null] = Lane::of(column);
        Ok(Symbols { low: self.lane(low)?, high: self.lane(high)?, null: self.lane(null)? })
    }

    /// Lanes of which only `lines` may be scanned, since no more may have been read. A lane of zeros may have any
    /// length.
    pub fn excerpts(&self, lanes: &[Lane], lines: &Selection) -> Result<Vec<Packed>> {
        match &self.source {
            Source::Open(..) | Source::Scrap(_) => lanes.iter().map(|&lane| self.lane(lane)).collect(),
            Source::Sealed(sealed) => self.shared.excerpts(self.file_of(sealed, lanes), lanes, lines),
        }
    }

    /// Enough of a column to read the values of `lines`. `has_heap` is the directory's word.
    pub fn symbols_of(&self, column: ColumnId, lines: &Selection, has_heap: bool) -> Result<Symbols> {
        if !has_heap {
            return Ok(Symbols::new(
                self.excerpts(&Lane::of(column), lines)?.try_into().expect("there are three"),
            ));
        }
        // A string's bytes are found from the tags before it, and are not one symbol a line.
        if let Source::Sealed(sealed) = &self.source
            && lines.count() <= self.lines() / FEW_STRINGS
            && let Ok([tags, words]) = self.directory()?.heap_reach(column, lines)
            && let symbols = self.tags_of(column, &tags)?
            && let Ok(needs_heap) = symbols.needs_heap(lines)
        {
            let heap = Lane { column, part: Part::High };
            let read =
                || self.shared.read_lanes(self.file_of(sealed, &[heap]), |it| it.lane(heap, Some(&words)));
            let high = needs_heap.then(read).transpose()?.flatten().unwrap_or_default();
            return Ok(Symbols { high, ..symbols });
        }
        self.symbols(column)
    }

    /// Enough of a `VARCHAR` column to read the tags of `lines`, but not their bytes.
    pub fn tags_of(&self, column: ColumnId, lines: &Selection) -> Result<Symbols> {
        let [low, _, null] = Lane::of(column);
        let [low, null] = self.excerpts(&[low, null], lines)?.try_into().expect("there are two");
        Ok(Symbols { low, high: Packed::default(), null })
    }

    /// Which symbols the lane surely lacks, if it has been surveyed.
    pub fn presence(&self, lane: Lane) -> Option<Arc<Presence>> {
        let Source::Sealed(sealed) = &self.source else { return None };
        let known = self.shared.caches.presences.get(self.file_of(sealed, &[lane]).generation())?;
        known.iter().find(|(known, _)| *known == lane).map(|(_, presence)| presence.clone())
    }

    /// Notes which symbols a sealed lane has, for [`Fragment::presence`]. The note is never stored.
    pub fn survey(&self, lane: Lane) -> Result<()> {
        let Source::Sealed(sealed) = &self.source else { return Ok(()) };
        let (cache, generation) = (&self.shared.caches.presences, self.file_of(sealed, &[lane]).generation());
        if cache.is_crowded() && !self.shared.host.random().is_multiple_of(CROWDED_SURVEYS) {
            return Ok(());
        }
        let presence = Arc::new(Presence::of(&self.lane(lane)?));
        let mut known = cache.get(generation).map_or_else(Vec::new, Arc::unwrap_or_clone);
        known.retain(|(known, _)| *known != lane);
        known.push((lane, presence));
        let bytes = known.iter().map(|(_, presence)| presence.byte_len() + 128).sum();
        cache.keep(generation, &Arc::new(known), bytes);
        Ok(())
    }

    /// Every slot's digest, from when the pieces were written. A sealed stripe must be named whole.
    pub fn digests(&self) -> Result<[Digest; WIDTH]> {
        self.manifest().map(|manifest| manifest.digests)
    }

    /// A sealed stripe must be named whole.
    pub fn manifest(&self) -> Result<Manifest> {
        let name = self.name;
        match &self.source {
            Source::Open(open, kept) => self.joined(open, kept, |joined| open.manifest(joined, name)),
            Source::Sealed(sealed) if !name.is_all_of(&sealed.name) => Err(FragmentError::Stale),
            Source::Sealed(sealed) => self.shared.read(sealed, SealedFile::manifest),
            Source::Scrap(remains) => remains.manifest(name),
        }
    }

    /// All of it, to be sealed here or installed elsewhere. A sealed stripe must be named whole.
    pub fn whole(&self) -> Result<Whole> {
        let manifest = self.manifest()?;
        let lanes = self.clone().into_lanes()?.collect::<Result<_>>()?;
        Ok(Whole { manifest, slot: self.slot(), directory: Arc::unwrap_or_clone(self.directory()?), lanes })
    }

    /// Those that may not be all zeros, in order. Each is read only when its turn comes.
    pub(crate) fn into_lanes(self) -> Result<impl Iterator<Item = Result<(Lane, Packed)>>> {
        let lanes = match &self.source {
            Source::Open(open, kept) => self.joined(open, kept, |joined| joined.lanes())?,
            Source::Sealed(sealed) => self.shared.read(sealed, |file| Ok(file.lanes()))?,
            Source::Scrap(_) => return Err(FragmentError::Stale),
        };
        let read = move |lane| match &self.source {
            Source::Open(open, kept) => self.joined(open, kept, |joined| joined.copy(lane, self.zones())),
            Source::Sealed(_) | Source::Scrap(_) => self.lane(lane),
        };
        Ok(lanes.into_iter().map(move |lane| Ok((lane, read(lane)?))))
    }

    /// The bytes of its pieces in the log. Joined, they take about as many or fewer.
    pub(crate) fn logged_bytes(&self) -> usize {
        let Source::Open(open, _) = &self.source else { return 0 };
        open.records().iter().map(|record| record.byte_len()).sum()
    }

    /// Joins the named pieces a few at a time, so that queries get their turns meanwhile.
    pub(crate) async fn join_in_turns(&self) -> Result<()> {
        let (named, mut count) = (self.name.appends as usize, 0);
        while count < named {
            let fragment = self.clone();
            let turn = move || match &fragment.source {
                Source::Open(open, kept) => {
                    let until = |joined: usize| named.min(joined + JOINED_IN_A_TURN);
                    fragment.joined_until(open, kept, until, |joined| joined.appends())
                }
                Source::Sealed(_) | Source::Scrap(_) => Ok(named),
            };
            // Not in the background, since a query that comes meanwhile waits for it.
            count = self.shared.host.compute(Priority::Normal, turn).await?;
        }
        Ok(())
    }

    pub(crate) fn condemn(&self, why: FragmentError) {
        match &self.source {
            Source::Open(open, _) => self.shared.condemn(open.id, open.generation, why),
            Source::Sealed(sealed) => self.shared.condemn(sealed.name.id, sealed.generation, why),
            Source::Scrap(_) => {}
        }
    }

    fn joined<T>(
        &self,
        open: &Open,
        kept: &OnceLock<Arc<Mutex<Joined>>>,
        read: impl FnOnce(&mut Joined) -> T,
    ) -> Result<T> {
        self.joined_until(open, kept, |_| self.name.appends as usize, read)
    }

    /// `until` is told how many appends are joined, and says how many must be.
    fn joined_until<T>(
        &self,
        open: &Open,
        kept: &OnceLock<Arc<Mutex<Joined>>>,
        until: impl FnOnce(usize) -> usize,
        read: impl FnOnce(&mut Joined) -> T,
    ) -> Result<T> {
        let cache = &self.shared.caches.joined;
        let shared = kept.get_or_init(|| cache.get(open.generation).unwrap_or_default());
        let mut joined = host::lock_unless_in_haste(shared).ok_or(FragmentError::Missing)?;
        let (before, appends) = (joined.byte_len(), until(joined.appends()));
        open.join(&mut joined, appends).inspect_err(|&why| self.condemn(why))?;
        let outcome = read(&mut joined);
        if joined.byte_len() != before {
            // Under the index's lock, so that a stripe that was sealed meanwhile does not linger in the cache.
            let index = self.shared.index.lock();
            if matches!(index.stripes.get(&open.id), Some(Held::Open(_))) {
                cache.keep(open.generation, shared, joined.byte_len());
            }
        }
        Ok(outcome)
    }
}

impl Store {
    /// Joins new pieces ahead of the queries that would wait for it. Sealing has to do it anyway.
    pub async fn warm(&self) {
        const WORTH_IT: usize = 16;
        let due = |open: &Open| {
            let warmed = open.warmed.load(Ordering::Relaxed);
            // One that has been pushed out of the cache would only push out another.
            open.appends() >= warmed + WORTH_IT
                && (warmed == 0 || self.0.caches.joined.get(open.generation).is_some())
        };
        let stripes: Vec<_> = self.0.index.lock().open().cloned().collect();
        let fragment = |open: &Arc<Open>| {
            open.warmed.store(open.appends(), Ordering::Relaxed);
            self.fragment(&open.name()).ok()
        };
        let fragments: Vec<_> = stripes.iter().filter(|open| due(open)).filter_map(fragment).collect();
        for fragment in fragments {
            _ = fragment.join_in_turns().await;
        }
    }
}

impl Shared {
    /// Unless the error says nothing against the copy.
    pub(crate) fn condemn(&self, stripe: StripeId, generation: Generation, why: FragmentError) {
        // A read in haste fails rather than wait. The work is done again, and then finds any real fault.
        if host::gives_up_haste() {
            return;
        }
        if matches!(why, FragmentError::Corrupt | FragmentError::Unreadable) {
            self.index.lock().condemn(stripe, generation, why);
            self.caches.forget(generation);
        } else if why == FragmentError::Undecodable {
            self.stop_for(stripe);
        }
    }

    pub(crate) fn stop_for(&self, stripe: StripeId) {
        let why = Undecodable::Shape("found while the peer ran".into());
        _ = self.undecodable.set(StoreError::Undecodable(why.in_file(&FileName::Usual.path(stripe))));
    }

    pub(crate) fn open_file(&self, sealed: &Sealed, from_device: bool) -> Result<SealedFile> {
        let file = self.host.disk().open(&sealed.file_name.path(sealed.name.id))?;
        if from_device {
            file.forget_cached();
        }
        Some(SealedFile::read(file)?).filter(|file| file.is(sealed)).ok_or(FragmentError::Corrupt)
    }

    /// Once descriptors run short, a scan would open each file again for every step. That is most of what a tiny one costs.
    fn file(&self, wanted: LaneFile) -> Result<Arc<SealedFile>> {
        let Caches { files, copies, .. } = &self.caches;
        let generation = wanted.generation();
        if let Some(file) = files.get(generation).or_else(|| copies.get(generation)) {
            return Ok(file);
        }
        let opened =
            wanted.mirror.map_or_else(|| self.open_file(wanted.sealed, false), |it| self.open_mirror(it));
        let (cache, (file, weight)) = match opened? {
            file if file.is_tiny() && files.is_crowded() => (&**copies, file.into_memory()?),
            file => (files, (file, 1)),
        };
        let file = Arc::new(file);
        cache.keep(generation, &file, weight);
        Ok(file)
    }

    pub(crate) fn read<T>(&self, sealed: &Sealed, read: impl FnOnce(&SealedFile) -> Result<T>) -> Result<T> {
        self.read_lanes(LaneFile { sealed, mirror: None }, read)
    }

    pub(crate) fn read_lanes<T>(
        &self,
        from: LaneFile,
        read: impl FnOnce(&SealedFile) -> Result<T>,
    ) -> Result<T> {
        self.file(from).and_then(|file| read(&file)).inspect_err(|&why| match from.mirror {
            Some(key) => self.spoil_mirror(key, why),
            None => self.condemn(from.sealed.name.id, from.sealed.generation, why),
        })
    }

    pub(crate) fn directory(&self, sealed: &Sealed) -> Result<Arc<Directory>> {
        self.caches.directories.get(sealed.generation).map(Ok).unwrap_or_else(|| {
            let (cache, generation) = (Arc::downgrade(&self.caches.directories), sealed.generation);
            let on_growth =
                move |bytes| cache.upgrade().into_iter().for_each(|it| it.grow(generation, bytes));
            let directory = Arc::new(self.read(sealed, |file| file.weighed_directory(Arc::new(on_growth)))?);
            self.caches.directories.keep(sealed.generation, &directory, directory.byte_len() + 256);
            Ok(directory)
        })
    }

    pub(crate) fn prefix(&self, sealed: &Sealed, name: &StripeName) -> Result<Extent> {
        if name.is_all_of(&sealed.name) {
            return Ok(sealed.extent);
        }
        if !(1..sealed.name.appends).contains(&name.appends) {
            return Err(FragmentError::Stale);
        }
        let last = name.appends as usize - 1;
        if self.read(sealed, SealedFile::checks)?.get(last) != Some(&check_of(name.digest)) {
            return Err(FragmentError::Stale);
        }
        let directory = self.directory(sealed)?;
        let zones = directory.appends().nth(last).ok_or(FragmentError::Stale)?.end;
        Ok(Extent { lines: directory.lines_before(zones), zones })
    }
}
