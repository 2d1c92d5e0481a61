//! Whether a definition has every label in a slice of [`Unmarked`] rows whose holder is out.
//!
//! No catalog lists these rows, so no scan names them. A holder that may see the slice stands in, and rebuilds its tags by a
//! lap like that of [`crate::ring`]. Whoever asked learns one bit.

use std::collections::BTreeMap;

use bytes::Bytes;
use code::{DATA, Decoder, Recipe};
use layout::{ColumnId, Diagonal, Family, MAX_FAMILIES, Slice, Slot, Table, TextKey};
use net::{PeerId, Request};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use store::Unmarked;

use crate::Reader;
use crate::ring::Mask;

#[derive(Clone, Serialize, Deserialize)]
struct Lap {
    rows: Unmarked,
    column: ColumnId,
    families: u8,
    family: Family,
    slice: Slice,
    /// The first is the stand-in.
    members: [(PeerId, Slot); DATA],
}

impl Lap {
    /// `None` unless the members are of ten slots, and the stand-in may see the slice.
    fn recipe(&self) -> Option<Recipe> {
        let (families, slots) = (usize::from(self.families), self.members.map(|(_, slot)| slot));
        let is_sound = (2..=MAX_FAMILIES).contains(&families)
            && self.family.0 < self.families
            && usize::from(self.slice.0) < DATA
            && Slot::all().filter(|slot| slots.contains(slot)).count() == DATA;
        let diagonal = is_sound.then(|| Diagonal::new(families))?;
        let from = slots.map(|slot| diagonal.position(self.family, slot));
        let may_see = diagonal.sees(slots[0], self.slice).contains(self.family);
        may_see.then(|| Decoder::new(from).recipe(self.slice.position()))
    }
}

/// Asks the stand-in whether the slice has no label beyond the first so many.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckLabels(Lap, u32);

impl Request for CheckLabels {
    type Reply = Option<bool>;
    const NAME: &'static str = "rebuild.check_labels";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AddTags {
    lap: Lap,
    ticket: u64,
    place: u8,
    /// The most that an earlier member has. A lane of zeros has none.
    lines: u32,
}

impl Request for AddTags {
    /// The mask, and the weighted symbols of the members from this one on, modulo 2^64.
    type Reply = Option<Vec<i64>>;
    const NAME: &'static str = "rebuild.add_tags";
}

fn mask(seed: &[u8], lines: usize) -> Option<Vec<i64>> {
    let mut random = StdRng::from_seed(seed.try_into().ok()?);
    Some(Vec::from_iter((0..lines).map(|_| random.next_u64().cast_signed())))
}

/// Ten of the `holders`, beginning with one that may see that family of the slice. Any ten slots have such a one.
fn members(
    diagonal: Diagonal,
    family: Family,
    slice: Slice,
    holders: &BTreeMap<Slot, PeerId>,
) -> Option<[(PeerId, Slot); DATA]> {
    let mut members = Vec::from_iter(holders.iter().map(|(&slot, &peer)| (peer, slot)));
    members.sort_by_key(|&(_, slot)| !diagonal.sees(slot, slice).contains(family));
    members.first_chunk().copied()
}

impl Reader {
    /// Whether `table` has every label that the rows have in the slots without a holder. `None` if a holder has failed.
    pub async fn has_hidden_labels_of(
        &self,
        table: &Table,
        rows: Unmarked,
        holders: &BTreeMap<Slot, PeerId>,
    ) -> Option<bool> {
        let diagonal = table.schema.diagonal();
        for slot in Slot::all().filter(|slot| !holders.contains_key(slot)) {
            for column in table.schema.ids().filter(|&id| table.shows_labels(slot, table.schema.column(id))) {
                let family = table.schema.column(column).family;
                let slice = diagonal.position(family, slot).slice()?;
                let members = members(diagonal, family, slice, holders)?;
                let lap = Lap { rows, column, families: diagonal.families() as u8, family, slice, members };
                let check = CheckLabels(lap, table.labels.of(column).len() as u32);
                if !self.net.call(members[0].0, check).await.ok()?? {
                    return Some(false);
                }
            }
        }
        Some(true)
    }

    pub(crate) async fn serve_check_labels(
        self,
        _: PeerId,
        CheckLabels(lap, labels): CheckLabels,
    ) -> Option<bool> {
        let (recipe, ticket) = (lap.recipe()?, self.host.random());
        let seed = Bytes::from_iter((0..4).flat_map(|_| self.host.random().to_le_bytes()));
        let _offer = self.masks.offer(ticket, lap.members[DATA - 1].0, seed.clone());
        let sums = self.add_tags(AddTags { lap, ticket, place: 0, lines: 0 }).await?;
        let is_known = move |(sum, mask): (&i64, i64)| {
            let tag = recipe.divide(sum.wrapping_sub(mask).into()).map(|tag| tag as i64);
            tag.is_ok_and(|tag| tag <= labels.into() || TextKey::Tag(tag).ipv4().is_some())
        };
        let check = move || Some(sums.iter().zip(mask(&seed, sums.len())?).all(is_known));
        self.host.compute(host::Priority::Background, check).await
    }

    pub(crate) async fn serve_add_tags(self, from: PeerId, request: AddTags) -> Option<Vec<i64>> {
        let before = request.lap.members.get(usize::from(request.place).checked_sub(1)?)?;
        (before.0 == from).then_some(())?;
        self.add_tags(request).await
    }

    async fn add_tags(&self, AddTags { lap, ticket, place, lines }: AddTags) -> Option<Vec<i64>> {
        let (members, at) = (lap.members, usize::from(place));
        let (slot, symbols) = self.store.tags(lap.rows, lap.column).await?;
        let weight = lap.recipe().filter(|_| members.get(at) == Some(&(self.net.me(), slot)))?.weight(at);
        let lines = lines.max(symbols.len() as u32);
        let mut sums = match members.get(at + 1) {
            Some(&(next, _)) => {
                self.net.call(next, AddTags { lap, ticket, place: place + 1, lines }).await.ok()??
            }
            None => mask(&self.net.call(members[0].0, Mask(ticket)).await.ok()??, lines as usize)?,
        };
        (symbols.is_empty() || symbols.len() == sums.len()).then_some(())?;
        for (sum, symbol) in sums.iter_mut().zip(symbols) {
            *sum = sum.wrapping_add(symbol.wrapping_mul(weight));
        }
        Some(sums)
    }
}

#[cfg(test)]
mod tests {
    use layout::AppendId;

    use super::*;

    #[test]
    fn any_ten_slots_have_a_stand_in_and_the_sum_of_the_highest_tag_fits_a_word() {
        let highest_tag = TextKey::of("255.255.255.255", &Default::default()).tag();
        for gone in (0_u16..1 << 14).filter(|gone| gone.count_ones() == 4) {
            let left = Slot::all().filter(|slot| gone >> slot.0 & 1 == 0);
            let holders = BTreeMap::from_iter(left.map(|slot| (slot, PeerId(slot.0.into()))));
            for families in 2..=MAX_FAMILIES as u8 {
                let diagonal = Diagonal::new(families.into());
                for (family, slot) in diagonal.all().iter().flat_map(|it| Slot::all().map(move |s| (it, s))) {
                    let hidden = diagonal.position(family, slot).slice();
                    let Some(slice) = hidden.filter(|_| !holders.contains_key(&slot)) else { continue };
                    let members = members(diagonal, family, slice, &holders).unwrap();
                    let rows = Unmarked::Piece(AppendId(1));
                    let lap = Lap { rows, column: ColumnId(0), families, family, slice, members };
                    assert!(lap.recipe().unwrap().divisor().checked_mul(highest_tag).is_some());
                }
            }
        }
    }
}
