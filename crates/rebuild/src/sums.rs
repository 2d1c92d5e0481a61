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
use crate::{ReadError, Reader, Result, Scan, lacking};

/// Lines that are unpacked at a time.
const BATCH_LINES: usize = 4096;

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
    /// By lane: each group's sum modulo 2^64, and how often it wrapped.
    lanes: Vec<[Packed; 2]>,
}

impl Request for Sums {
    type Reply = Result<Summed>;
    const NAME: &'static str = "rebuild.sums";
}

/// One lane's sums. Both are empty while all are zero.
#[derive(Clone, Default)]
struct Running {
    low: Vec<i64>,
    wraps: Vec<i64>,
}

impl Running {
    fn add(&mut self, groups: usize, terms: impl Iterator<Item = (usize, i64)>) {
        self.low.resize(groups, 0);
        for (group, symbol) in terms {
            let (low, wrapped) = self.low[group].overflowing_add(symbol);
            self.low[group] = low;
            if wrapped {
                self.wraps.resize(groups, 0);
                self.wraps[group] += symbol.signum();
            }
        }
    }

    fn add_to_the_only_group(&mut self, symbols: &[i64]) {
        let before = i128::from(*self.low.first().unwrap_or(&0))
            + (i128::from(*self.wraps.first().unwrap_or(&0)) << 64);
        let sum = symbols.iter().fold(before, |sum, &symbol| sum + i128::from(symbol));
        (self.low, self.wraps) = (vec![sum as i64], vec![((sum - i128::from(sum as i64)) >> 64) as i64]);
    }
}

impl Sums {
    fn stripes(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|&stripe| !self.rows[stripe].is_empty())
    }

    fn is_sound(&self) -> bool {
        let numbered = |numbers: &Arc<Vec<Packed>>| {
            numbers.iter().map(Packed::len).eq(self.rows.iter().map(Selection::count))
        };
        let rows: usize = self.rows.iter().map(Selection::count).sum();
        self.rows.len() == self.scan.stripes.len()
            && self.numbers.as_ref().map_or(self.groups == 1, numbered)
            && self.groups <= rows
    }

    fn sum(&self, fragments: &[Option<Fragment>]) -> Result<Summed> {
        let (asked, mut stamps) = (digest_of(self), Vec::new());
        let mut sums = vec![Running::default(); self.lanes.len()];
        let (mut numbers, mut symbols) = (Vec::new(), Vec::new());
        for stripe in self.stripes() {
            let (name, rows) = (&self.scan.stripes[stripe], &self.rows[stripe]);
            let fragment = fragments[stripe].as_ref().filter(|fragment| rows.len() <= fragment.lines());
            let fragment = fragment.ok_or(ReadError::Missing(vec![name.id]))?;
            let lanes = fragment.excerpts(&self.lanes, rows).map_err(lacking(name))?;
            stamps.push(Stamp::of(self.scan.group, asked, fragment));
            let mut done = 0;
            for part in rows.parts(BATCH_LINES) {
                if let Some(all) = &self.numbers {
                    numbers.clear();
                    all[stripe].decode(done..done + part.count(), &mut numbers);
                    done += numbers.len();
                    if numbers.iter().fold(0, |most, &number| (number as usize).max(most)) >= self.groups {
                        return Err(ReadError::Inconsistent);
                    }
                }
                for (lane, sums) in lanes.iter().zip(&mut sums).filter(|(lane, _)| !lane.is_zero()) {
                    symbols.clear();
                    lane.select(&part, &mut symbols);
                    let groups = numbers.iter().map(|&number| number as usize);
                    match self.numbers {
                        Some(_) => sums.add(self.groups, groups.zip(symbols.iter().copied())),
                        None => sums.add_to_the_only_group(&symbols),
                    }
                }
            }
        }
        let lanes =
            sums.iter().map(|sums| [Packed::encode(&sums.low), Packed::encode(&sums.wraps)]).collect();
        Ok(Summed { stamps, lanes })
    }

    /// By lane, then by group. An eleventh reply is checked against the ten.
    fn decode(&self, replies: &[(Position, Summed)], target: Position) -> Result<Vec<Vec<i128>>> {
        let decoder = Decoder::new(std::array::from_fn(|reply| replies[reply].0));
        let combine = |lane: usize, target| {
            let (recipe, mut sums) = (decoder.recipe(target), vec![0i128; self.groups]);
            for (input, (_, reply)) in replies[..DATA].iter().enumerate() {
                add_weighted(&mut sums, &reply.lanes[lane], recipe.weight(input));
            }
            let divide =
                |sum| if sum == 0 { Ok(0) } else { recipe.divide(sum).or(Err(ReadError::Inconsistent)) };
            sums.into_iter().map(divide).collect::<Result<Vec<_>>>()
        };
        let lane = |lane| {
            if let Some((position, surplus)) = replies.get(DATA) {
                let mut rest = combine(lane, *position)?;
                add_weighted(&mut rest, &surplus.lanes[lane], -1);
                rest.iter().all(|&sum| sum == 0).then_some(()).ok_or(ReadError::Inconsistent)?;
            }
            combine(lane, target)
        };
        (0..self.lanes.len()).map(lane).collect()
    }
}

fn add_weighted(sums: &mut [i128], [low, wraps]: &[Packed; 2], weight: i64) {
    for (limb, shift) in [(low, 0), (wraps, 64)].into_iter().filter(|(limb, _)| !limb.is_zero()) {
        let terms = limb.to_vec().into_iter().map(|word| (i128::from(word) * i128::from(weight)) << shift);
        sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum = sum.wrapping_add(term));
    }
}

impl Reader {
    /// The sums of `slice`, by lane and then by group. Ten members must each have all the stripes.
    pub async fn sums(
        &self,
        request: Sums,
        slice: Slice,
        avoid: SlotSet,
        meter: &Meter,
    ) -> Result<Vec<Vec<i128>>> {
        let (scan, context) = (&request.scan, self.context(&request.scan, None).await?);
        let (schema, me) = (&context.table.schema, scan.slot_of(self.net.me()));
        let family = schema.column(request.lanes[0].column).family;
        let position = |slot| schema.diagonal().position(family, slot);
        context.check_seat(self.net.me(), |seat| {
            seat.is_some_and(|slot| schema.diagonal().may_decode(slot, family))
        })?;
        if !request.is_sound() {
            return Err(ReadError::Inconsistent);
        }
        let errand = Errand { avoid, meter: meter.clone(), repair: false };
        let shapes = self.shapes(&context, &errand, |stripe| !request.rows[stripe].is_empty()).await?;

        let (asked, mut replies) = (digest_of(&request), Vec::new());
        let accept = |slot, reply: Result<Summed>| {
            let stamp = |stripe: usize| {
                let lines = shapes[stripe].as_ref().map_or(0, |shape| shape.lines());
                Stamp::new(scan.group, slot, asked, &scan.stripes[stripe], lines)
            };
            let is_like = |reply: &Summed| {
                reply.stamps.iter().copied().eq(request.stripes().map(stamp))
                    && reply.lanes.len() == request.lanes.len()
                    && reply.lanes.iter().flatten().all(|limb| limb.is_zero() || limb.len() == request.groups)
            };
            replies.extend(reply.ok().filter(is_like).map(|reply| (position(slot), reply)));
            DATA.saturating_sub(replies.len())
        };
        let mut slots: Vec<_> = Slot::all().collect();
        slots.sort_by_key(|&slot| (position(slot) == slice.position(), Some(slot) != me, position(slot)));
        self.gather(scan, &errand, &request, slots, DATA, accept).await;
        if replies.len() < DATA {
            return Err(ReadError::TooFew { reachable: replies.len() as u8 });
        }
        self.host.compute(errand.priority(), move || request.decode(&replies, slice.position())).await
    }

    pub(crate) async fn serve_sums(self, from: PeerId, request: Sums) -> Result<Summed> {
        let context = self.context(&request.scan, Some(from)).await?;
        let schema = &context.table.schema;
        let columns: Vec<_> = request.lanes.iter().map(|lane| lane.column).collect();
        let families = context.families_of(&columns)?;
        let may_decode = |slot| families.iter().all(|family| schema.diagonal().may_decode(slot, family));
        context.check_seat(from, |seat| seat.is_some_and(may_decode))?;
        let is_heap = |lane: &Lane| lane.part == Part::High && schema.column(lane.column).ty == Type::Varchar;
        if !request.is_sound() || request.lanes.iter().any(is_heap) {
            return Err(ReadError::Inconsistent);
        }
        let fragments: Vec<_> = self.own_fragments(&context).collect();
        self.host.compute(Errand::default().priority(), move || request.sum(&fragments)).await
    }
}
