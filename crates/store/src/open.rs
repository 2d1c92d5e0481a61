//! A stripe whose pieces are still in the log.
//!
//! [`Open`] is only a list of records. Reading joins them into lanes, which are cached and extended as the stripe
//! grows: a query pays for the pieces that are new since the last one, and for a copy of the lanes that it reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use layout::{
    AppendId, Digest, Directory, Edition, Entry, Lane, Part, Slot, Snapshot, StripeId, StripeName, WIDTH,
};
use pack::{Growing, Packed};
use parking_lot::Mutex;

use crate::index::Generation;
use crate::log::Record;
use crate::whole::{Manifest, check_of};
use crate::{FragmentError, Staged, Whole};

/// How much of a stripe a name covers.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    pub lines: usize,
    pub zones: usize,
}

#[derive(Clone)]
struct Member {
    record: Arc<Record>,
    snapshot: Snapshot,
    /// Of the stripe up to and including this append.
    digest: Digest,
    extent: Extent,
}

pub struct Open {
    pub id: StripeId,
    pub slot: Slot,
    pub generation: Generation,
    members: Mutex<Vec<Member>>,
    /// Its pieces that come after one that is not here. They can be joined if that one is found after all.
    pub waiting: Mutex<BTreeMap<AppendId, Arc<Record>>>,
    /// How many appends it had when it was last joined ahead of its readers.
    pub warmed: AtomicUsize,
}

impl Open {
    pub fn new(id: StripeId, slot: Slot, generation: Generation) -> Open {
        Open { id, slot, generation, members: Mutex::default(), waiting: Mutex::default(), warmed: 0.into() }
    }

    pub fn appends(&self) -> usize {
        self.members.lock().len()
    }

    pub fn name(&self) -> StripeName {
        let members = self.members.lock();
        let digest = members.last().map_or(Digest::EMPTY, |last| last.digest);
        StripeName { id: self.id, appends: members.len() as u32, digest }
    }

    pub fn push(&self, entry: Entry, record: Arc<Record>) {
        let mut members = self.members.lock();
        let (digest, before) =
            members.last().map_or_else(Default::default, |last| (last.digest, last.extent));
        let extent = Extent { lines: before.lines + record.lines, zones: before.zones + record.zones };
        members.push(Member { record, snapshot: entry.snapshot, digest: digest.then(entry), extent });
    }

    pub fn records(&self) -> Vec<Arc<Record>> {
        self.members.lock().iter().map(|member| member.record.clone()).collect()
    }

    /// The piece of the append that has this place in the stripe, also if it is behind a gap.
    pub fn record(&self, place: usize, append: AppendId) -> Option<Arc<Record>> {
        let joined = self.members.lock().get(place).map(|member| member.record.clone());
        joined.filter(|record| record.append == append).or_else(|| self.waiting.lock().get(&append).cloned())
    }

    pub fn entries(&self) -> Vec<(Entry, Arc<Record>)> {
        let entry =
            |it: &Member| (Entry { append: it.record.append, snapshot: it.snapshot }, it.record.clone());
        self.members.lock().iter().map(entry).collect()
    }

    pub fn prefix(&self, name: &StripeName) -> Result<Extent, FragmentError> {
        let members = self.members.lock();
        let last = members.get((name.appends as usize).wrapping_sub(1)).ok_or(FragmentError::Missing)?;
        if last.digest == name.digest { Ok(last.extent) } else { Err(FragmentError::Stale) }
    }

    /// Makes `joined` cover at least the first `appends`.
    pub fn join(&self, joined: &mut Joined, appends: usize) -> Result<(), FragmentError> {
        let members = self.members.lock().get(joined.digests.len()..appends).unwrap_or_default().to_vec();
        for member in members {
            let staged = member.record.read()?;
            joined.add(&staged, member.snapshot)?;
        }
        Ok(())
    }

    pub fn manifest(&self, joined: &Joined, name: StripeName) -> Manifest {
        let appends = name.appends as usize;
        let members = self.members.lock();
        Manifest {
            name,
            digests: fold([Digest::EMPTY; WIDTH], &joined.digests[..appends]),
            edition: joined.edition(appends),
            checks: members[..appends].iter().map(|member| check_of(member.digest)).collect(),
        }
    }
}

pub fn fold(mut digests: [Digest; WIDTH], pieces: &[[Digest; WIDTH]]) -> [Digest; WIDTH] {
    for piece in pieces {
        digests.iter_mut().zip(piece).for_each(|(digest, piece)| *digest = digest.mix(piece.0));
    }
    digests
}

impl Whole {
    /// The fragment as it would have been sealed with these appends after its own.
    pub(crate) fn followed_by(self, pieces: &[(Entry, Arc<Record>)]) -> Result<Whole, FragmentError> {
        let Whole { mut manifest, slot, directory, lanes } = self;
        let (directory, editions) = (Arc::new(directory), vec![(0, manifest.edition)]);
        let mut joined = Joined { directory, editions, ..Joined::default() };
        for (lane, symbols) in lanes {
            joined.lanes.entry(lane).or_default().extend(0, |values| values.extend(symbols.to_vec()));
        }
        for (entry, record) in pieces {
            joined.add(&record.read()?, entry.snapshot)?;
            manifest.name = manifest.name.then(*entry);
            manifest.checks.push(check_of(manifest.name.digest));
        }
        manifest.digests = fold(manifest.digests, &joined.digests);
        manifest.edition = joined.edition(pieces.len());
        let zones = joined.directory.len();
        let lanes = joined.lanes().into_iter().map(|lane| (lane, joined.copy(lane, zones))).collect();
        drop(joined.shown);
        Ok(Whole { manifest, slot, directory: Arc::unwrap_or_clone(joined.directory), lanes })
    }
}

/// An open stripe's first pieces, end to end.
#[derive(Default)]
pub struct Joined {
    /// A reader that names all the pieces shares it.
    directory: Arc<Directory>,
    /// A lane stops after the last piece in which it is not all zeros.
    lanes: BTreeMap<Lane, Growing>,
    digests: Vec<[Digest; WIDTH]>,
    /// Each with the number of appends from which on it is needed.
    editions: Vec<(usize, Option<Edition>)>,
    /// The commit of the last piece of version 2.
    last_without_edition: Snapshot,
    /// What the last reader was given. The several reads of one query name the same prefix.
    shown: Arc<Directory>,
    packed: BTreeMap<Lane, Packed>,
}

impl Joined {
    fn edition(&self, appends: usize) -> Option<Edition> {
        self.editions.iter().rfind(|(since, _)| *since <= appends)?.1.clone()
    }

    pub fn add(&mut self, staged: &Staged, snapshot: Snapshot) -> Result<(), FragmentError> {
        let Staged { piece, provenance, born, .. } = staged;
        let mut lanes = Vec::with_capacity(self.lanes.len());
        for run in piece.lanes.runs() {
            let run = run.ok().filter(|(lane, symbols)| symbols.count() == piece.directory.lane_len(*lane));
            lanes.push(run.ok_or(FragmentError::Corrupt)?);
        }
        // No encoder names a lane twice, or starts a heap in a lane that has held limbs.
        let turns_to_heap = |lane: &Lane| {
            lane.part == Part::High
                && piece.directory.has_heap(lane.column)
                && !self.directory.has_heap(lane.column)
        };
        let distinct: BTreeSet<_> = lanes.iter().map(|(lane, _)| lane).collect();
        if distinct.len() < lanes.len() || self.lanes.keys().any(turns_to_heap) {
            return Err(FragmentError::Corrupt);
        }
        // It is copied only while a reader has it. That one's query may come back for the same prefix.
        if Arc::ptr_eq(&self.shown, &self.directory) && Arc::strong_count(&self.shown) == 2 {
            self.shown = Arc::default();
            self.packed.clear();
        }
        let zones = Arc::make_mut(&mut self.directory).append(&piece.directory, snapshot);
        for (lane, symbols) in &lanes {
            let start = self.directory.span(*lane, zones.clone()).start;
            self.lanes.entry(*lane).or_default().extend(start, |values| symbols.append_to(values));
        }
        self.digests.push(piece.digests);
        let before = self.editions.last().map(|(_, edition)| edition);
        let edition = provenance.as_ref().and_then(|own| match before {
            Some(Some(before)) => Some(before.clone().union(&own.edition)),
            // A writer that has heard of the earlier pieces' commits has their columns and labels.
            Some(None) if *born < self.last_without_edition => None,
            _ => Some(Edition::clone(&own.edition)),
        });
        if provenance.is_none() {
            self.last_without_edition = snapshot;
        }
        if before != Some(&edition) {
            self.editions.push((self.digests.len(), edition));
        }
        Ok(())
    }

    pub fn byte_len(&self) -> usize {
        let symbols: usize = self.lanes.values().map(Growing::byte_len).sum();
        let shown = if Arc::ptr_eq(&self.shown, &self.directory) { 0 } else { self.shown.byte_len() };
        let copies = self.packed.values().map(Packed::byte_len).sum::<usize>() + shown;
        symbols + self.directory.byte_len() + copies + self.digests.capacity() * size_of::<[Digest; WIDTH]>()
    }

    pub fn appends(&self) -> usize {
        self.digests.len()
    }

    pub fn directory(&mut self, zones: usize) -> &Arc<Directory> {
        if self.shown.len() != zones {
            let is_all = zones == self.directory.len();
            self.shown = if is_all { self.directory.clone() } else { Arc::new(self.directory.prefix(zones)) };
            self.packed.clear();
        }
        &self.shown
    }

    pub fn lane(&mut self, lane: Lane, zones: usize) -> Packed {
        self.directory(zones);
        if !self.packed.contains_key(&lane) {
            self.packed.insert(lane, self.prefix(lane));
        }
        self.packed[&lane].clone()
    }

    /// As [`Joined::lane`], for the only reader of it.
    pub fn copy(&mut self, lane: Lane, zones: usize) -> Packed {
        self.directory(zones);
        self.prefix(lane)
    }

    /// Those that may not be all zeros.
    pub fn lanes(&self) -> Vec<Lane> {
        self.lanes.keys().copied().collect()
    }

    fn prefix(&self, lane: Lane) -> Packed {
        let len = self.shown.lane_len(lane);
        let heap_begins_later = lane.part == Part::High
            && self.directory.has_heap(lane.column) != self.shown.has_heap(lane.column);
        let symbols = self.lanes.get(&lane).filter(|_| !heap_begins_later);
        symbols.map_or(Packed::zeros(len), |symbols| symbols.prefix(len))
    }
}
