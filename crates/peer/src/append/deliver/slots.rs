//! No disk holds two slots of the same rows (invariant 1), however often and wherever a producer sends them.
//!
//! Placement gives a peer the same slot in every group where it can, and such a peer has nothing to check. But where
//! peers are few, one may stand in for another slot. Writers cannot guard it, since they do not know of each other's
//! attempts. So it guards its own disk. While it has anything of another slot, it does three things before it stores a piece:
//!
//! 1. It waits until its other slots' pieces of the same rows have been committed or dropped.
//! 2. It erases dropped pieces from its log.
//! 3. It asks the catalog, and refuses the piece if those rows are committed. It may hold them in any fragment.
//!
//! Before it takes over a fragment it does the first two, for all pieces of other slots, since a fragment does not say
//! whose rows it has. A piece of those rows that comes later fails the third.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Command;
use host::Host;
use layout::{AppendId, Slot, SlotSet, Snapshot, TableId};
use parking_lot::Mutex;
use store::{FragmentError, Store, StoreError};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::LONGEST;
use super::receive::{Answer, Piece};
use crate::Peer;
use crate::append::Producer;

/// An [`AppendId`] is a [`Tag`] followed by so many random bits. Rows whose tags collide only wait for each other.
const RANDOM_BITS: u32 = 40;
const LOOK_AGAIN: Duration = Duration::from_millis(20);
/// A piece that is still not committed by then is made impossible to commit, so that it can be dropped.
const ABANDONED_AFTER: Duration = Duration::from_secs(1);

/// What all attempts to append the same rows have in common, as far as anybody can tell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Tag(u64);

impl Tag {
    pub fn new(table: TableId, producer: &Producer, host: &Host) -> Tag {
        Tag::of(AppendId(match producer {
            Some((name, sequence)) => xxh3_64_with_seed(
                &[table.0, *sequence].map(u64::to_le_bytes).concat(),
                xxh3_64(name.as_bytes()),
            ),
            None => host.random(),
        }))
    }

    fn of(append: AppendId) -> Tag {
        Tag(append.0 >> RANDOM_BITS)
    }

    pub fn new_attempt(self, host: &Host) -> AppendId {
        AppendId(self.0 << RANDOM_BITS | host.random() >> (u64::BITS - RANDOM_BITS))
    }
}

pub(crate) struct Slots(Mutex<Known>);

struct Known {
    /// At least every slot that is on the disk or arriving.
    slots: SlotSet,
    /// What is on its way to the disk: a piece of an append, or a fragment.
    arriving: BTreeMap<u64, (Slot, Option<AppendId>)>,
    arrivals: u64,
}

/// Keep it until the store has answered.
pub(crate) struct Arrival<'a>(&'a Slots, u64);

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        self.0.0.lock().arriving.remove(&self.1);
    }
}

impl Slots {
    pub fn new(store: &Store) -> Slots {
        Slots(Mutex::new(Known { slots: store.slots(), arriving: BTreeMap::new(), arrivals: 0 }))
    }

    /// Forgets slots of which nothing is left.
    pub fn refresh(&self, store: &Store) {
        let mut known = self.0.lock();
        if known.slots.len() > 1 {
            known.slots = store.slots().union(known.arriving.values().map(|&(slot, _)| slot).collect());
        }
    }

    /// If the peer has other slots, this also gives the pieces of those that were arriving before.
    fn arrive(&self, slot: Slot, append: Option<AppendId>) -> (Arrival<'_>, Option<Vec<AppendId>>) {
        let Known { slots, arriving, arrivals } = &mut *self.0.lock();
        slots.insert(slot);
        let others = arriving.values().filter(|&&(other, _)| other != slot).filter_map(|&(_, append)| append);
        let others = (slots.len() > 1).then(|| others.collect());
        *arrivals += 1;
        arriving.insert(*arrivals, (slot, append));
        (Arrival(self, *arrivals), others)
    }

    fn is_arriving(&self, appends: &[AppendId]) -> bool {
        self.0.lock().arriving.values().any(|(_, append)| append.is_some_and(|it| appends.contains(&it)))
    }
}

impl Peer {
    pub(super) async fn make_way_for_piece(&self, piece: &Piece) -> Result<Arrival<'_>, Answer> {
        let Piece { staged, producer } = piece;
        let slot = staged.piece.slot().ok_or(Answer::Failed)?;
        let (arrival, others) = self.0.writer.slots.arrive(slot, Some(staged.append));
        let Some(others) = others else { return Ok(arrival) };
        let is_same_rows = |other| Tag::of(other) == Tag::of(staged.append);
        // Waiting for it could be mutual, since pieces are stored in batches.
        if others.into_iter().any(is_same_rows) {
            return Err(Answer::Failed);
        }
        let cleared = timeout(LONGEST, self.clear_other_slots(slot, is_same_rows)).await;
        cleared.ok().and_then(Result::ok).ok_or(Answer::Failed)?;
        if producer.is_some()
            && self.is_committed(staged.table, producer.clone()).await.or(Err(Answer::Failed))?
        {
            return Err(Answer::Repeated);
        }
        Ok(arrival)
    }

    /// `is_replacement` if the slot of that stripe is this peer's already, and so is not being taken over.
    pub(crate) async fn make_way_for_fragment(
        &self,
        slot: Slot,
        is_replacement: bool,
    ) -> Result<Arrival<'_>, StoreError> {
        let (arrival, others) = self.0.writer.slots.arrive(slot, None);
        if let Some(others) = others {
            while self.0.writer.slots.is_arriving(&others) {
                sleep(LOOK_AGAIN).await;
            }
            match self.clear_other_slots(slot, |_| true).await {
                // A segment that cannot be read stays until what it held is replaced, so that must not wait for it.
                Err(StoreError::Fragment(FragmentError::Unreadable)) if is_replacement => {}
                cleared => cleared?,
            }
        }
        Ok(arrival)
    }

    /// Returns once each `suspect` piece of another slot that is staged now has been joined to its stripe or erased.
    /// The joining and the dropping are `upkeep`'s.
    async fn clear_other_slots(
        &self,
        slot: Slot,
        suspect: impl Fn(AppendId) -> bool,
    ) -> Result<(), StoreError> {
        let mut pieces = self.0.store.staged_where(|append, other| other != slot && suspect(append));
        let mut since = Instant::now();
        while !pieces.is_empty() {
            if since.elapsed() > ABANDONED_AFTER {
                let mut floors = BTreeMap::new();
                for &(group, born) in pieces.values() {
                    let floor: &mut Snapshot = floors.entry(group).or_default();
                    *floor = Snapshot(born.0 + 1).max(*floor);
                }
                self.propose_all(
                    floors.into_iter().map(|(group, floor)| Command::RaiseFloor { group, floor }).collect(),
                )
                .await;
                since = Instant::now();
            }
            sleep(LOOK_AGAIN).await;
            pieces = self.0.store.staged_where(|append, _| pieces.contains_key(&append));
        }
        self.0.store.erase_dead(slot).await
    }
}
