//! A lost slice's sums by group, decoded from ten members' sums of their own symbols under the same group numbers.
//!
//! The ten replies give those sums for every slice, and a group of one line is a raw symbol. So they go only to a slot
//! that may decode the family anyway (invariant 1), and never straight to the lead.

use std::sync::Arc;

use code::{DATA, Decoder};
use layout::{Lane, Part, Position, Slice, Slot, SlotSet, Type};
use net::{Meter, PeerId, Request};
use pack::{Packed, Selection};
use serde::{Deserialize, Serialize};
use store::Fragment;

use crate::gather::Errand;
use crate::scan::{Stamp, digest_of};
use crate::show::is_dense;
use crate::{Context, ReadError, Reader, Result, Scan, lacking};

/// With fewer rows to a group, the numbers and the sums weigh about as much as the symbols would.
const ROWS_A_GROUP: usize = 8;

/// Sums each lane over `rows`, under their group numbers.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sums {
    pub scan: Scan,
    /// Of one family.
    pub lanes: Vec<Lane>,
    /// One for each stripe.
    pub rows: Arc<Vec<Selection>>,
    /// By stripe, one for each selected row. `None` if there is one group.
    pub numbers: Option<Arc<Vec<Packed>>>,
    pub groups: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Summed {
    /// One for each stripe that has rows.
    stamps: Vec<Stamp>,
    /// By lane, then by group. A lane of zeros has none.
    lanes: Vec<Vec<i128>>,
}

impl Request for Sums {
    type Reply = Result<Summed>;
    const NAME: &'static str = "rebuild.sums";
}

impl Sums {
    fn stripes(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|&stripe| !self.rows[stripe].is_empty())
    }

    /// Whether its parts fit each other, and its groups are few.
    fn is_fit(&self) -> bool {
        let counts = || self.rows.iter().map(Selection::count);
        let numbered = |numbers: &Arc<Vec<Packed>>| numbers.iter().map(Packed::len).eq(counts());
        self.rows.len() == self.scan.stripes.len()
            && self.numbers.as_ref().map_or(self.groups == 1, numbered)
            && self.groups <= counts().sum::<usize>() / ROWS_A_GROUP
    }

    /// Refuses unless the lanes have a symbol a line, and `peer` may be shown all of them.
    fn check(&self, context: &Context, peer: PeerId) -> Result<()> {
        let (schema, columns) = (&context.table.schema, self.lanes.iter().map(|lane| lane.column));
        let families = context.families_of(&columns.collect::<Vec<_>>())?;
        let is_heap = |lane: &Lane| lane.part == Part::High && schema.column(lane.column).ty == Type::Varchar;
        if families.len() != 1 || self.lanes.iter().any(is_heap) || !self.is_fit() {
            return Err(ReadError::Inconsistent);
        }
        let may_decode = |slot| families.iter().all(|family| schema.diagonal().may_decode(slot, family));
        context.check_seat(peer, |seat| seat.is_some_and(may_decode))
    }

    fn sum(&self, fragments: &[Option<Fragment>]) -> Result<Summed> {
        let (asked, mut symbols) = (digest_of(self), Vec::new());
        let mut summed = Summed { stamps: Vec::new(), lanes: vec![Vec::new(); self.lanes.len()] };
        for stripe in self.stripes() {
            let (name, rows) = (&self.scan.stripes[stripe], &self.rows[stripe]);
            let fragment = fragments[stripe].as_ref().ok_or_else(|| ReadError::Missing(vec![name.id]))?;
            let numbers = self.numbers.as_ref().map(|numbers| numbers[stripe].to_vec());
            let is_stray = |&number: &i64| number as usize >= self.groups;
            if rows.len() > fragment.lines() || numbers.iter().flatten().any(is_stray) {
                return Err(ReadError::Inconsistent);
            }
            summed.stamps.push(Stamp::of(self.scan.group, asked, fragment));
            let lanes = fragment.excerpts(&self.lanes, rows).map_err(lacking(name))?;
            for (lane, sums) in lanes.iter().zip(&mut summed.lanes).filter(|(lane, _)| !lane.is_zero()) {
                sums.resize(self.groups, 0);
                symbols.clear();
                lane.select(rows, &mut symbols);
                let terms = symbols.iter().map(|&symbol| i128::from(symbol));
                match &numbers {
                    Some(numbers) => {
                        terms.zip(numbers).for_each(|(term, &group)| sums[group as usize] += term)
                    }
                    None => sums[0] += terms.sum::<i128>(),
                }
            }
        }
        Ok(summed)
    }

    fn decode(&self, replies: &[(Position, Summed)], slice: Slice) -> Result<Vec<Vec<i128>>> {
        let recipe = Decoder::new(std::array::from_fn(|reply| replies[reply].0)).recipe(slice.position());
        let sum = |lane: usize, group: usize| {
            let sums = std::array::from_fn(|reply| *replies[reply].1.lanes[lane].get(group).unwrap_or(&0));
            recipe.apply(&sums).or(Err(ReadError::Inconsistent))
        };
        (0..self.lanes.len()).map(|lane| (0..self.groups).map(|group| sum(lane, group)).collect()).collect()
    }
}

impl Reader {
    /// The sums of `slice`, by lane and then by group. `None` if it is better to rebuild the columns.
    ///
    /// That is so if they would be kept or already are, as these sums serve no second query. It is also so if no ten
    /// members have all the stripes, as rebuilding can take each stripe from another ten.
    pub async fn sums(
        &self,
        request: Sums,
        slice: Slice,
        avoid: SlotSet,
        meter: &Meter,
    ) -> Result<Option<Vec<Vec<i128>>>> {
        let scan = &request.scan;
        let is_kept = |stripe: usize| {
            let key = |lane: &Lane| (scan.stripes[stripe], slice.position(), lane.column);
            is_dense(&request.rows[stripe])
                || request.lanes.iter().any(|lane| self.cache.get(&key(lane)).is_some())
        };
        if !request.is_fit() || request.stripes().any(is_kept) {
            return Ok(None);
        }
        let context = self.context(scan, None).await?;
        request.check(&context, self.net.me())?;
        let errand = Errand { avoid, meter: meter.clone(), repair: false };
        let shapes = self.shapes(&context, &errand, |stripe| !request.rows[stripe].is_empty()).await?;

        let (schema, me) = (&context.table.schema, scan.slot_of(self.net.me()));
        let position = |slot| schema.diagonal().position(schema.column(request.lanes[0].column).family, slot);
        let (asked, mut replies) = (digest_of(&request), Vec::new());
        let accept = |slot, reply: Result<Summed>| {
            let stamp = |stripe: usize| {
                let lines = shapes[stripe].as_ref().map_or(0, |shape| shape.lines());
                Stamp::new(scan.group, slot, asked, &scan.stripes[stripe], lines)
            };
            let is_like = |reply: &Summed| {
                reply.stamps.iter().copied().eq(request.stripes().map(stamp))
                    && reply.lanes.len() == request.lanes.len()
                    && reply.lanes.iter().all(|sums| sums.is_empty() || sums.len() == request.groups)
            };
            replies.extend(reply.ok().filter(is_like).map(|reply| (position(slot), reply)));
            DATA.saturating_sub(replies.len())
        };
        let mut slots: Vec<_> = Slot::all().collect();
        slots.sort_by_key(|&slot| (position(slot) == slice.position(), Some(slot) != me, position(slot)));
        self.gather(scan, &errand, &request, slots, DATA, accept).await;
        if replies.len() < DATA {
            return Ok(None);
        }
        self.host.compute(errand.priority(), move || request.decode(&replies, slice).map(Some)).await
    }

    pub(crate) async fn serve_sums(self, from: PeerId, request: Sums) -> Result<Summed> {
        let context = self.context(&request.scan, Some(from)).await?;
        request.check(&context, from)?;
        let fragments: Vec<_> = self.own_fragments(&context).collect();
        self.host.compute(Errand::default().priority(), move || request.sum(&fragments)).await
    }
}
