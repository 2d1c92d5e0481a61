//! What is to be read, and the proof that a reply is of just that (invariant 5).

use catalog::Members;
use layout::{Digest, GroupId, Slot, Snapshot, StripeName, TableId};
use net::PeerId;
use serde::{Deserialize, Serialize};

/// Some stripes of one group, named exactly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub table: TableId,
    pub group: GroupId,
    pub members: Members,
    #[serde(with = "by_gaps")]
    pub stripes: Vec<StripeName>,
    pub snapshot: Snapshot,
    /// See [`layout::Schema::altered`]. A column may be newer than all the rows that are read.
    pub altered: Snapshot,
}

/// An id has its cell in its high bits, and is near the one before it. So only the difference travels.
mod by_gaps {
    use layout::{StripeId, StripeName};
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(names: &[StripeName], serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        let gap = |name: &StripeName| StripeName {
            id: StripeId(name.id.0.wrapping_sub(std::mem::replace(&mut last, name.id.0))),
            ..*name
        };
        serializer.collect_seq(names.iter().map(gap))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<StripeName>, D::Error> {
        let (mut names, mut last) = (Vec::<StripeName>::deserialize(deserializer)?, 0u64);
        for name in &mut names {
            last = last.wrapping_add(name.id.0);
            name.id = StripeId(last);
        }
        Ok(names)
    }
}

impl Scan {
    /// How new a view must be to have all that it may name.
    pub fn needed_view(&self) -> Snapshot {
        self.snapshot.max(self.altered)
    }

    pub fn member(&self, slot: Slot) -> PeerId {
        self.members[usize::from(slot.0)]
    }

    pub fn slot_of(&self, peer: PeerId) -> Option<Slot> {
        Slot::all().find(|&slot| self.member(slot) == peer)
    }
}

pub(crate) fn digest_of(message: &impl Serialize) -> Digest {
    Digest::EMPTY.mix_bytes(&postcard::to_stdvec(message).expect("messages are plain data"))
}

/// Says who read which version of one stripe, for which request.
///
/// A member makes it from what its store gave it, and the asker from what the catalog named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    group: GroupId,
    slot: Slot,
    digest: Digest,
}

impl Stamp {
    pub fn new(group: GroupId, slot: Slot, request: Digest, name: &StripeName, lines: usize) -> Stamp {
        let read = [name.id.0, name.appends.into(), name.digest.0, lines as u64];
        Stamp { group, slot, digest: read.into_iter().fold(request, Digest::mix) }
    }

    pub fn of(group: GroupId, request: Digest, fragment: &store::Fragment) -> Stamp {
        Stamp::new(group, fragment.slot(), request, fragment.name(), fragment.lines())
    }
}

/// One stripe's part of a reply. The only way to its content is past the stamp.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stamped<T> {
    stamp: Stamp,
    content: T,
}

impl<T> Stamped<T> {
    pub fn new(stamp: Stamp, content: T) -> Self {
        Stamped { stamp, content }
    }

    pub fn open(self, expected: impl FnOnce(&T) -> Stamp) -> Option<T> {
        (self.stamp == expected(&self.content)).then_some(self.content)
    }
}

/// A reply by stripe. A member leaves out the stripes that it lacks, and serves the others.
pub(crate) type ByStripe<T> = crate::Result<Vec<Option<Stamped<T>>>>;
