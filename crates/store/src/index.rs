//! What the store holds, in memory. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use layout::{AppendId, Entry, Slot, SlotSet, StripeId};
use tokio::sync::watch;

use crate::Usage;
use crate::log::Record;
use crate::open::Open;
use crate::sealed::Sealed;
use crate::segment::Segment;

/// Tells apart the successive copies of one stripe's fragment, so that none is cached or condemned for another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Generation(u64);

#[derive(Clone)]
pub enum Held {
    Open(Arc<Open>),
    Sealed(Arc<Sealed>),
    /// Its file, if it had one, stays until a sound one replaces it.
    Damaged,
}

impl Held {
    /// One of its records for each run of them in a segment of the log.
    pub fn records_by_segment(&self) -> Vec<(Segment, Arc<Record>)> {
        let Held::Open(open) = self else { return Vec::new() };
        let mut records: Vec<_> =
            open.records().into_iter().map(|record| (record.segment(), record)).collect();
        records.dedup_by_key(|(segment, _)| *segment);
        records
    }

    fn generation(&self) -> Option<Generation> {
        match self {
            Held::Open(open) => Some(open.generation),
            Held::Sealed(sealed) => Some(sealed.generation),
            Held::Damaged => None,
        }
    }
}

#[derive(Default)]
pub struct Index {
    pub staged: BTreeMap<AppendId, Arc<Record>>,
    pub stripes: BTreeMap<StripeId, Held>,
    pub damaged: watch::Sender<u64>,
    /// Whether the log may hold records that have died since it was last tidied.
    pub untidy: bool,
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

    /// Of two copies the first stays: a kill may have left the log's later one written but not synced.
    pub fn stage(&mut self, record: Arc<Record>) {
        self.logged.insert(record.slot);
        self.staged.entry(record.append).or_insert(record);
    }

    /// A copy that has just been synced replaces any other, which may not have been.
    pub fn stage_synced(&mut self, record: Arc<Record>) {
        self.staged.remove(&record.append);
        self.stage(record);
    }

    /// `entries` must follow those that the stripe has here.
    pub fn extend(&mut self, stripe: StripeId, entries: impl Iterator<Item = Entry>) {
        let mut entries = entries.peekable();
        let open = match self.stripes.get(&stripe) {
            Some(Held::Open(open)) => open.clone(),
            Some(_) => return,
            None => {
                let first = entries.peek().and_then(|entry| self.staged.get(&entry.append));
                let Some(slot) = first.map(|record| record.slot) else { return };
                let open = Arc::new(Open::new(stripe, slot, self.next_generation()));
                self.stripes.insert(stripe, Held::Open(open.clone()));
                open
            }
        };
        for entry in entries {
            let Some(record) = self.staged.remove(&entry.append).filter(|record| record.slot == open.slot)
            else {
                break;
            };
            open.push(entry, record);
        }
    }

    /// Replaces or removes what is held of a stripe, and returns what the caches should forget.
    pub fn set(&mut self, stripe: StripeId, held: Option<Held>) -> Option<Generation> {
        self.note_deaths();
        let before = match held {
            Some(held) => self.stripes.insert(stripe, held),
            None => self.stripes.remove(&stripe),
        };
        before?.generation()
    }

    pub fn note_deaths(&mut self) {
        self.untidy = true;
        self.deaths += 1;
    }

    /// A damaged fragment may be of any.
    pub fn slots(&self) -> SlotSet {
        let slots = self.stripes.values().map(|held| match held {
            Held::Open(open) => SlotSet::from_iter([open.slot]),
            Held::Sealed(sealed) => SlotSet::from_iter([sealed.slot]),
            Held::Damaged => Slot::all().collect(),
        });
        slots.fold(self.logged, SlotSet::union)
    }

    pub fn condemn(&mut self, stripe: StripeId, generation: Generation) {
        if self.stripes.get(&stripe).and_then(Held::generation) == Some(generation) {
            tracing::warn!(%stripe, "a fragment is damaged, and will be rebuilt");
            self.set(stripe, Some(Held::Damaged));
            self.damaged.send_modify(|count| *count += 1);
        }
    }

    pub fn open(&self) -> impl Iterator<Item = &Arc<Open>> {
        self.stripes.values().filter_map(|held| if let Held::Open(open) = held { Some(open) } else { None })
    }

    /// Every record that the log must keep.
    pub fn records(&self) -> Vec<Arc<Record>> {
        self.staged.values().cloned().chain(self.open().flat_map(|open| open.records())).collect()
    }

    pub fn usage(&self) -> Usage {
        let (staged_pieces, damaged) = (self.staged.len() as u64, *self.damaged.borrow());
        let mut usage = Usage { staged_pieces, damaged, ..Usage::default() };
        for held in self.stripes.values() {
            match held {
                Held::Open(_) => usage.open_fragments += 1,
                Held::Sealed(sealed) => {
                    usage.sealed_fragments += 1;
                    usage.sealed_bytes += sealed.bytes;
                }
                Held::Damaged => {}
            }
        }
        usage
    }
}
