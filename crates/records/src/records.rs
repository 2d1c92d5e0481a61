//! What the catalog records about peers, groups and stripes.

use std::fmt;

use layout::{Digest, Entry, GroupId, Slot, SlotSet, Snapshot, StripeId, StripeName, Summary, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::FailureZone;
use crate::entries::Entries;

/// A cell: some 140 peers that own their groups and stripes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellId(pub u32);

/// Group and stripe ids carry their cell in the bits above these, so that finding one needs no index.
const SERIAL_BITS: u32 = 40;

impl CellId {
    pub fn of_group(group: GroupId) -> CellId {
        CellId((group.0 >> SERIAL_BITS) as u32)
    }

    pub fn of_stripe(stripe: StripeId) -> CellId {
        CellId((stripe.0 >> SERIAL_BITS) as u32)
    }

    /// No stripe of this cell has a lower id, and none of an earlier cell has so high a one.
    pub fn first_stripe(self) -> StripeId {
        StripeId(self.id(0))
    }

    pub(crate) fn serial_of(stripe: StripeId) -> u64 {
        stripe.0 % (1 << SERIAL_BITS)
    }

    pub(crate) fn id(self, serial: u64) -> u64 {
        assert!(serial < 1 << SERIAL_BITS, "a cell has run out of ids");
        u64::from(self.0) << SERIAL_BITS | serial
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "c{}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerInfo {
    pub id: PeerId,
    pub address: String,
    /// Never changes while it is listed. One that is removed and joins again may get another.
    pub cell: CellId,
    /// Peers that may fail together have the same domain.
    pub domain: String,
    pub up: bool,
    /// Takes no new slot and no vote: it is leaving.
    pub draining: bool,
    /// Its drain has ended. It gets no seat again, even if appends need one more peer, since it may be switched off at any moment.
    pub drained: bool,
    pub condition: Condition,
    /// The one that it last started. `None` for f03f0682.
    #[serde(default)]
    pub program: Option<format::Program>,
    #[serde(default)]
    pub zone: Option<FailureZone>,
    /// Its process has been told to stop, and the next has yet to join. It keeps its fragments, and gives up its duties.
    #[serde(default)]
    pub stopping: bool,
}

/// A peer that is not sound takes no new slot and no vote either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    #[default]
    Sound,
    /// Its disk is full or failing, by its own word.
    Full,
    /// Its disk or link has long been far slower than its fellows', by the detector's.
    Slow,
}

impl PeerInfo {
    /// Whether the peer may be given a new slot or a vote.
    pub fn is_eligible(&self) -> bool {
        self.up && !self.stopping && self.is_willing()
    }

    /// Whether it is eligible whenever it runs.
    pub fn is_willing(&self) -> bool {
        !self.draining && self.condition == Condition::Sound
    }

    pub fn is_full(&self) -> bool {
        self.condition == Condition::Full
    }

    /// Gives it a condition, or takes that one away. A full disk matters more than a slow one.
    pub(crate) fn set(&mut self, condition: Condition, has: bool) {
        if has && !self.is_full() {
            self.condition = condition;
        } else if !has && self.condition == condition {
            self.condition = Condition::Sound;
        }
    }
}

/// The peer in each slot.
pub type Members = [PeerId; 14];

/// Each member with its slot.
pub fn seats(members: &Members) -> impl Iterator<Item = (PeerId, Slot)> + '_ {
    members.iter().copied().zip(Slot::all())
}

/// Whether a seat would be a second slot for one of those who have `held` some rows.
pub(crate) fn clashes(held: &[(PeerId, Slot)], (peer, slot): (PeerId, Slot)) -> bool {
    held.iter().any(|&(holder, other)| holder == peer && other != slot)
}

/// Fourteen slots on fourteen peers. The members never change: stripes move to another group instead.
///
/// Ids are never reused. So a piece can never commit if its group is closed in some view, or is absent
/// from a view at least as new as the piece.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub id: GroupId,
    pub members: Members,
    /// The *home* where this group's stripes belong: the group that a detour stands in for, or the one that
    /// succeeded this. A home has no parent, and is always open.
    pub parent: Option<GroupId>,
    /// Whether it takes appends. A closed group never opens again, and is dropped once it is empty.
    pub open: bool,
    /// A piece born below this can never commit.
    pub floor: Snapshot,
}

impl Group {
    pub fn slot_of(&self, peer: PeerId) -> Option<Slot> {
        seats(&self.members).find(|&(member, _)| member == peer).map(|(_, slot)| slot)
    }

    pub fn home(&self) -> GroupId {
        self.parent.unwrap_or(self.id)
    }

    /// Whether it has none of `without`, and gives nobody in `held` another slot.
    pub fn fits(&self, without: &[PeerId], held: &[(PeerId, Slot)]) -> bool {
        seats(&self.members).all(|seat| !without.contains(&seat.0) && !clashes(held, seat))
    }
}

/// It is `Eq` so that two views which share one compare only its pointer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    pub id: StripeId,
    pub table: TableId,
    pub group: GroupId,
    pub moving_to: Option<GroupId>,
    /// How often `moving_to` has been set or cleared.
    pub moves: u32,
    pub closed: bool,
    pub summary: Summary,
    pub first: Snapshot,
    pub last: Snapshot,
    /// 0 if it has been folded, and so has only a [short](StripeName::short) name.
    pub appends: u32,
    pub digest: Digest,
    /// The slots of `group` that have reported a sealed fragment.
    pub sealed: SlotSet,
    /// The slots of `moving_to` that have reported their fragment.
    pub arrived: SlotSet,
    /// Who was given which slot in the groups that the stripe has left or set out for, and in the home that its
    /// detour went round.
    pub past: Vec<(PeerId, Slot)>,
    /// It was open when `recover` cut the log, or has been salvaged. So some peer may have sealed other appends under its
    /// id, and only its full name tells them apart.
    #[serde(default)]
    pub keeps_name: bool,
    /// Its appends, until all 14 have sealed.
    pub(crate) entries: Option<Box<Entries>>,
}

impl Stripe {
    /// The appends from number `offset` on, or `None` once all 14 members have sealed them.
    pub fn entries(&self, offset: usize) -> Option<impl Iterator<Item = Entry> + '_> {
        Some(self.entries.as_ref()?.since(offset))
    }

    /// Whether all 14 members have sealed it.
    pub fn is_sealed(&self) -> bool {
        self.entries.is_none()
    }

    pub(crate) fn set_sealed(&mut self, slots: SlotSet) {
        self.sealed = slots;
        if slots.len() == crate::WIDTH {
            self.entries = None;
        }
    }

    /// Names all of its appends.
    pub fn name(&self) -> StripeName {
        StripeName { id: self.id, appends: self.appends, digest: self.digest }
    }

    /// Whether all of it came with one entry of the log, whatever snapshots its directory has. A salvaged one has those of a lost history.
    pub fn came_at_once(&self) -> bool {
        self.keeps_name && self.first == self.last
    }

    /// The earliest snapshot that is known to see just what `snapshot` sees of it, and who has held it.
    pub fn unchanged_since(&self, snapshot: Snapshot) -> Snapshot {
        match &self.entries {
            _ if self.moves > 0 => snapshot,
            Some(entries) if (self.first..self.last).contains(&snapshot) => entries.seen_at(snapshot).2,
            _ => snapshot.min(self.last),
        }
    }

    /// Names the appends that `snapshot` sees, if any. A sealed stripe is named whole: its members cut it by
    /// the snapshots in its directory.
    pub fn name_at(&self, snapshot: Snapshot) -> Option<StripeName> {
        if snapshot < self.first {
            return None;
        }
        let Some(entries) = self.entries.as_ref().filter(|_| snapshot < self.last) else {
            return Some(self.name());
        };
        let (appends, digest, _) = entries.seen_at(snapshot);
        Some(StripeName { id: self.id, appends, digest })
    }
}
