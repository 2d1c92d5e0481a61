//! Finds a folded stripe's table, and a table's piles, at a cost that does not grow with the number of tables.
//!
//! The tables' ids are interleaved, so a volume's range of ids says little. This keeps the table of each id in as few bits as
//! the tables of its neighbours need: about two with three tables. It is derived, and neither stored nor sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use layout::{StripeId, TableId};

use super::bits::{Reader, Writer};
use super::{Folded, PileId};

/// So many ids that follow each other are packed together.
const BLOCK: usize = 256;

type Tables = [Option<TableId>; BLOCK];

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Index {
    /// None is empty.
    blocks: OrdMap<u64, Arc<Block>>,
    pub piles: OrdSet<(TableId, PileId)>,
}

#[derive(Debug, PartialEq)]
struct Block {
    /// In order. `None` stands for the ids that are not folded.
    tables: Box<[Option<TableId>]>,
    /// For each id, its place among those.
    places: Box<[u8]>,
}

/// An id's block, and its place in that.
fn locate(id: StripeId) -> (u64, usize) {
    (id.0 / BLOCK as u64, (id.0 % BLOCK as u64) as usize)
}

fn bits_for(tables: &[Option<TableId>]) -> u32 {
    tables.len().next_power_of_two().ilog2()
}

impl Block {
    fn of(all: &Tables) -> Block {
        let mut tables = all.to_vec();
        tables.dedup();
        tables.sort_unstable();
        tables.dedup();
        let (mut places, bits) = (Writer::default(), bits_for(&tables));
        all.iter().for_each(|table| places.fixed(tables.partition_point(|it| it < table) as u64, bits));
        Block { tables: tables.as_slice().into(), places: places.finish() }
    }

    fn get(&self, place: usize) -> Option<TableId> {
        let bits = bits_for(&self.tables);
        self.tables[Reader { bytes: &self.places, position: place * bits as usize }.fixed(bits) as usize]
    }
}

impl Index {
    pub fn of(folded: &Folded) -> Index {
        let mut blocks = BTreeMap::<u64, Vec<(u16, TableId)>>::new();
        for (&(table, _), volume) in &folded.volumes {
            for (block, place) in volume.rows().map(|row| locate(row.id)) {
                blocks.entry(block).or_default().push((place as u16, table));
            }
        }
        let pack = |(block, ids): (u64, Vec<(u16, TableId)>)| {
            let mut all = [None; BLOCK];
            ids.into_iter().for_each(|(place, table)| all[usize::from(place)] = Some(table));
            (block, Arc::new(Block::of(&all)))
        };
        let piles = folded.piles().map(|(id, pile)| (pile.table, id)).collect();
        Index { blocks: blocks.into_iter().map(pack).collect(), piles }
    }

    pub fn table_of(&self, id: StripeId) -> Option<TableId> {
        let (block, place) = locate(id);
        self.blocks.get(&block)?.get(place)
    }

    /// In order.
    pub fn piles_of(&self, table: TableId) -> impl Iterator<Item = PileId> {
        self.piles.range((table, PileId(0))..=(table, PileId(u32::MAX))).map(|&(_, pile)| pile)
    }

    /// Says whose these ids are now, if they are folded. They should be in order.
    pub fn set(&mut self, ids: impl Iterator<Item = StripeId>, table: Option<TableId>) {
        let mut ids = ids.map(locate).peekable();
        while let Some(&(key, _)) = ids.peek() {
            let old = self.blocks.get(&key);
            let mut all: Tables = std::array::from_fn(|place| old?.get(place));
            while let Some((_, place)) = ids.next_if(|&(block, _)| block == key) {
                all[place] = table;
            }
            if all == [None; BLOCK] {
                self.blocks.remove(&key);
            } else {
                self.blocks.insert(key, Arc::new(Block::of(&all)));
            }
        }
    }
}

#[cfg(test)]
impl Folded {
    pub(crate) fn has_a_current_index(&self) -> bool {
        *self.index() == Index::of(self)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_index_has_each_ids_last_table_and_no_empty_block(
            steps in prop::collection::vec((0..2000u64, 1..9usize, 0..700usize, prop::option::of(0..40u64)), 1..30),
        ) {
            let (mut index, mut plain) = (Index::default(), BTreeMap::new());
            for (first, gap, count, table) in steps {
                let ids = (first..).step_by(gap).take(count).map(StripeId);
                index.set(ids.clone(), table.map(TableId));
                plain.extend(ids.map(|id| (id, table.map(TableId))));
            }
            prop_assert!((0..8000).map(StripeId).all(|id| index.table_of(id) == plain.get(&id).copied().flatten()));
            index.set(plain.into_keys(), None);
            prop_assert!(index.blocks.is_empty());
        }
    }
}
