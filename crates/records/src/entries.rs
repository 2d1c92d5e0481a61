//! The appends of a stripe that not all members have sealed, in some ten bytes each.
//!
//! A voter has close to a million of them. Eight bytes are an append's random id, its snapshot is coded by how far it is from
//! the one before, and the digest up to it is worked out from that of the block before. A view shares all full blocks with the
//! views before it.

use std::fmt;
use std::sync::Arc;

use layout::{AppendId, Digest, Entry, Snapshot};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const IN_A_BLOCK: usize = 64;

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Entries {
    blocks: Arc<[Arc<Block>]>,
    /// Fewer than make a block.
    rest: Vec<Entry>,
}

#[derive(PartialEq, Eq)]
struct Block {
    /// The encoded [`Step`]s, from snapshot 0.
    steps: Box<[u8]>,
    last: Snapshot,
    /// Of all entries up to its end.
    digest: Digest,
}

/// An entry, given the one before it. This is also how it is stored.
#[derive(Serialize, Deserialize)]
struct Step {
    #[serde(with = "postcard::fixint::le")]
    append: u64,
    later_by: u64,
}

fn steps(entries: impl Iterator<Item = Entry>) -> Vec<Step> {
    let step = |before: &mut u64, Entry { append, snapshot }| {
        Some(Step {
            append: append.0,
            later_by: snapshot.0.wrapping_sub(std::mem::replace(before, snapshot.0)),
        })
    };
    entries.scan(0, step).collect()
}

fn follow(steps: Vec<Step>) -> impl Iterator<Item = Entry> {
    steps.into_iter().scan(0u64, |snapshot, Step { append, later_by }| {
        *snapshot = snapshot.wrapping_add(later_by);
        Some(Entry { append: AppendId(append), snapshot: Snapshot(*snapshot) })
    })
}

impl Entries {
    pub fn push(&mut self, entry: Entry) {
        self.rest.push(entry);
        if self.rest.len() == IN_A_BLOCK {
            let full = std::mem::take(&mut self.rest);
            let digest = full.iter().copied().fold(self.digest_of_blocks(self.blocks.len()), Digest::then);
            let steps = format::encode(&steps(full.into_iter())).as_slice().into();
            let block = Arc::new(Block { steps, last: entry.snapshot, digest });
            self.blocks = self.blocks.iter().cloned().chain([block]).collect();
        }
    }

    fn digest_of_blocks(&self, count: usize) -> Digest {
        self.blocks[..count].last().map_or(Digest::EMPTY, |block| block.digest)
    }

    /// From number `offset` on.
    pub fn since(&self, offset: usize) -> impl Iterator<Item = Entry> + '_ {
        let first = self.blocks.len().min(offset / IN_A_BLOCK);
        let unpack = |block: &Arc<Block>| follow(format::decode(&block.steps).expect("it was encoded here"));
        let packed = self.blocks[first..].iter().flat_map(unpack);
        packed.chain(self.rest.iter().copied()).skip(offset - first * IN_A_BLOCK)
    }

    /// Those of `snapshot` and later. The blocks before them are not unpacked.
    pub fn no_older_than(&self, snapshot: Snapshot) -> impl Iterator<Item = Entry> + '_ {
        let older = self.blocks.partition_point(|block| block.last < snapshot);
        self.since(older * IN_A_BLOCK).skip_while(move |entry| entry.snapshot < snapshot)
    }

    /// How many `snapshot` sees, their digest, and the snapshot of the last of them.
    pub fn seen_at(&self, snapshot: Snapshot) -> (u32, Digest, Snapshot) {
        let whole = self.blocks.partition_point(|block| block.last <= snapshot);
        let last = self.blocks[..whole].last().map_or(Snapshot(0), |block| block.last);
        let seen = self.since(whole * IN_A_BLOCK).take_while(|entry| entry.snapshot <= snapshot);
        let before = ((whole * IN_A_BLOCK) as u32, self.digest_of_blocks(whole), last);
        seen.fold(before, |(count, digest, _), entry| (count + 1, digest.then(entry), entry.snapshot))
    }
}

impl FromIterator<Entry> for Entries {
    fn from_iter<I: IntoIterator<Item = Entry>>(all: I) -> Entries {
        let mut entries = Entries::default();
        all.into_iter().for_each(|entry| entries.push(entry));
        entries
    }
}

impl fmt::Debug for Entries {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.since(0)).finish()
    }
}

impl Serialize for Entries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        steps(self.since(0)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Entries, D::Error> {
        Ok(follow(Vec::deserialize(deserializer)?).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn they_read_as_a_plain_list_does(
            gaps in prop::collection::vec((any::<u64>(), prop_oneof![Just(0), 0..300u64, 0..1u64 << 40]), 0..200),
        ) {
            let plain = Vec::from_iter(follow(gaps.iter().map(|&(append, later_by)| Step { append, later_by }).collect()));
            let entries = Entries::from_iter(plain.clone());
            prop_assert_eq!(&format::decode::<Entries>(&format::encode(&entries)).unwrap(), &entries);
            for offset in 0..plain.len() + 70 {
                prop_assert!(entries.since(offset).eq(plain.iter().copied().skip(offset)));
            }
            for at in plain.iter().flat_map(|it| [it.snapshot.0.saturating_sub(1), it.snapshot.0]).map(Snapshot) {
                let seen = &plain[..plain.partition_point(|entry| entry.snapshot <= at)];
                let digest = seen.iter().copied().fold(Digest::EMPTY, Digest::then);
                let last = seen.last().map_or(Snapshot(0), |entry| entry.snapshot);
                prop_assert_eq!(entries.seen_at(at), (seen.len() as u32, digest, last));
                prop_assert!(entries.no_older_than(at).eq(plain.iter().copied().filter(|it| it.snapshot >= at)));
            }
        }
    }
}
