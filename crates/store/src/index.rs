//! What the store holds, in memory. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use host::Version;
use layout::{AppendId, Entry, Slot, SlotSet, StripeId, StripeName, WIDTH};
use tokio::sync::watch;

use crate::log::Record;
use crate::mirrors::Mirrors;
use crate::open::Open;
use crate::sealed::Sealed;
use crate::segment::Segment;
use crate::{FragmentError, Usage};

/// Tells apart the successive copies of one stripe's fragment, so that none is cached or condemned for another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Generation(pub(crate) u64);

#[derive(Clone)]
pub enum Held {
    Open(Arc<Open>),
    Sealed(Arc<Sealed>),
    /// Out of service, but nothing of it is deleted until a sound fragment replaces it: its file stays, and so do its
    /// pieces if it was open. If it was only unreadable it can come back.
    Condemned(FragmentError, Option<Arc<Open>>),
}

impl Held {
    pub fn slot(&self) -> Option<Slot> {
        self.sealed().map(|sealed| sealed.slot).or(self.pieces().map(|open| open.slot))
    }

    pub fn pieces(&self) -> Option<&Arc<Open>> {
        match self {
            Held::Open(open) | Held::Condemned(_, Some(open)) => Some(open),
            Held::Sealed(_) | Held::Condemned(_, None) => None,
        }
    }

    pub fn sealed(&self) -> Option<&Arc<Sealed>> {
        if let Held::Sealed(sealed) = self { Some(sealed) } else { None }
    }

    pub fn generation(&self) -> Option<Generation> {
        match self {
            Held::Open(open) => Some(open.generation),
            Held::Sealed(sealed) => Some(sealed.generation),
            Held::Condemned(..) => None,
        }
    }
}

#[derive(Default)]
pub struct Index {
    pub staged: BTreeMap<AppendId, Arc<Record>>,
    /// Pieces that can no longer commit, but whose commit `recover` may have given up.
    pub withheld: BTreeMap<AppendId, Arc<Record>>,
    /// Changed only by [`Index::put`], which keeps the next six in step.
    pub stripes: BTreeMap<StripeId, Held>,
    pub(crate) mirrors: Mirrors,
    /// Those that are open or condemned, which are few however many are sealed.
    unsealed: BTreeSet<StripeId>,
    sealed_in_slot: [u64; WIDTH],
    sealed_bytes: u64,
    /// See [`crate::Store::sealed_losses`].
    pub sealed_losses: u64,
    /// Those whose files have come or gone since the register was written.
    pub unregistered: BTreeSet<StripeId>,
    /// That of the fragments' directory, when it was last seen to have every sealed one.
    pub listed: Option<Version>,
    /// That of the lists of spent pieces, with the log's segments, when none of the lists was obsolete.
    pub all_spent_needed: Option<(Version, Vec<Segment>)>,
    /// Those that have been entered in `stripes` since upkeep last asked.
    pub newcomers: BTreeSet<StripeId>,
    /// See [`crate::Store::note_deleted`].
    pub deleted: BTreeMap<StripeId, StripeName>,
    pub damaged: watch::Sender<u64>,
    /// How many staged pieces were found to have left the disk.
    pub missed: watch::Sender<u64>,
    /// Whether the log may hold records that have died since it was last tidied.
    pub untidy: bool,
    /// Whether a part of the log could not be read at the start, and is still kept.
    pub has_unread: bool,
    /// How often records may have died, and how often when the dead were last erased.
    pub deaths: u64,
    pub erased: u64,
    /// The slots of all records in the log, dead or alive.
    pub logged: SlotSet,
    generation: Generation,
}

impl Index {
    pub fn next_generation(&mut self) -> Generation {
        self.generation.0 += 1;
        self.generation
    }

    /// For a record that was found on the disk.
    pub fn stage(&mut self, record: Arc<Record>) {
        self.logged.insert(record.slot);
        self.staged.entry(record.append).and_modify(|first| first.add_copy(&record)).or_insert(record);
    }

    /// A copy that has just been synced replaces any other, which may not have been.
    pub fn stage_synced(&mut self, record: Arc<Record>) {
        self.staged.remove(&record.append);
        self.stage(record);
    }

    /// `entries` must follow those that the stripe has here.
    pub fn extend(&mut self, stripe: StripeId, entries: impl Iterator<Item = Entry>) {
        let mut entries = entries.peekable();
        let Some(open) = entries.peek().and_then(|entry| self.pieces_for(stripe, entry.append)) else {
            return;
        };
        for entry in entries {
            let record = self.take_loose(entry.append).or_else(|| open.waiting.lock().remove(&entry.append));
            let Some(record) = record.filter(|record| record.slot == open.slot) else { break };
            let missed = record.missed.get().copied();
            open.push(entry, record);
            if let Some(why) = missed {
                self.condemn(stripe, open.generation, why);
            }
        }
    }

    /// See [`crate::Store::keep_for`].
    pub fn keep_for(&mut self, stripe: StripeId, append: AppendId) {
        if let Some(open) = self.pieces_for(stripe, append) {
            open.waiting.lock().extend(self.take_loose(append).map(|record| (append, record)));
        }
    }

    /// A piece that is in no stripe.
    pub fn loose(&self, append: AppendId) -> Option<&Arc<Record>> {
        self.staged.get(&append).or_else(|| self.withheld.get(&append))
    }

    fn take_loose(&mut self, append: AppendId) -> Option<Arc<Record>> {
        self.staged.remove(&append).or_else(|| self.withheld.remove(&append))
    }

    /// Stages again the pieces that a stripe has after its first `appends`. Only a `recover` leaves it with any.
    pub fn stage_surplus(&mut self, stripe: StripeId, appends: usize) {
        let records = self.stripes.get(&stripe).and_then(Held::pieces).map(|open| open.records());
        self.staged.extend(records.into_iter().flatten().skip(appends).map(|record| (record.append, record)));
    }

    /// The stripe's pieces, unless it has a file. If nothing is here of it yet, a staged piece of `append` begins it.
    fn pieces_for(&mut self, stripe: StripeId, append: AppendId) -> Option<Arc<Open>> {
        if !self.stripes.contains_key(&stripe) {
            let open = Open::new(stripe, self.loose(append)?.slot, self.next_generation());
            self.put(stripe, Some(Held::Open(Arc::new(open))));
            self.newcomers.insert(stripe);
        }
        self.stripes[&stripe].pieces().cloned()
    }

    /// Replaces or removes what is held of a stripe, and returns what the caches should forget.
    pub fn set(&mut self, stripe: StripeId, held: Option<Held>) -> Option<Generation> {
        self.note_deaths();
        if let Some(Held::Sealed(sealed)) = &held {
            self.stage_surplus(stripe, sealed.name.appends as usize);
        }
        self.newcomers.extend(held.is_some().then_some(stripe));
        self.put(stripe, held)?.generation()
    }

    /// Returns what was held before.
    fn put(&mut self, stripe: StripeId, held: Option<Held>) -> Option<Held> {
        self.unsealed.remove(&stripe);
        match &held {
            Some(Held::Sealed(sealed)) => {
                self.sealed_in_slot[usize::from(sealed.slot.0)] += 1;
                self.sealed_bytes += sealed.bytes;
                self.unregistered.insert(stripe);
            }
            Some(_) => _ = self.unsealed.insert(stripe),
            None => {}
        }
        if [held.as_ref(), self.stripes.get(&stripe)].into_iter().flatten().any(|it| it.sealed().is_some()) {
            self.mirrors.note_change_of(stripe);
        }
        let before = match held {
            Some(held) => self.stripes.insert(stripe, held),
            None => self.stripes.remove(&stripe),
        };
        if let Some(Held::Sealed(sealed)) = &before {
            self.sealed_in_slot[usize::from(sealed.slot.0)] -= 1;
            self.sealed_bytes -= sealed.bytes;
            self.sealed_losses += 1;
            self.unregistered.insert(stripe);
        }
        before
    }

    pub fn unsealed(&self) -> impl Iterator<Item = (StripeId, &Held)> {
        self.unsealed.iter().map(|id| (*id, &self.stripes[id]))
    }

    pub fn slot_of(&self, stripe: StripeId) -> Option<Slot> {
        self.stripes.get(&stripe)?.slot()
    }

    pub fn note_deaths(&mut self) {
        self.untidy = true;
        self.deaths += 1;
    }

    /// A condemned file may be of any.
    pub fn slots(&self) -> SlotSet {
        let sealed = Slot::all().filter(|slot| self.sealed_in_slot[usize::from(slot.0)] > 0).collect();
        let slots = self.unsealed().map(|(_, held)| match held.pieces() {
            Some(open) => SlotSet::from_iter([open.slot]),
            None => Slot::all().collect(),
        });
        slots.fold(self.logged.union(sealed), SlotSet::union)
    }

    pub fn condemn(&mut self, stripe: StripeId, generation: Generation, why: FragmentError) {
        if let Some(held) = self.stripes.get(&stripe).filter(|held| held.generation() == Some(generation)) {
            tracing::warn!(%stripe, "a fragment is damaged, and will be rebuilt: {why}");
            self.put(stripe, Some(Held::Condemned(why, held.pieces().cloned())));
            self.damaged.send_modify(|count| *count += 1);
        }
    }

    pub fn open(&self) -> impl Iterator<Item = &Arc<Open>> {
        self.unsealed().filter_map(|(_, held)| if let Held::Open(open) = held { Some(open) } else { None })
    }

    /// Every record that the log must keep.
    pub fn records(&self) -> Vec<Arc<Record>> {
        let mut records: Vec<_> = self.staged.values().chain(self.withheld.values()).cloned().collect();
        for open in self.unsealed().filter_map(|(_, held)| held.pieces()) {
            records.extend(open.records());
            records.extend(open.waiting.lock().values().cloned());
        }
        records
    }

    pub fn usage(&self) -> Usage {
        Usage {
            staged_pieces: self.staged.len() as u64,
            open_fragments: self.open().count() as u64,
            sealed_fragments: self.sealed_in_slot.iter().sum(),
            sealed_bytes: self.sealed_bytes,
            damaged: *self.damaged.borrow(),
        }
    }
}
