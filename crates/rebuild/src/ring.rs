//! Rebuilds one position without showing anyone another: for tables of two families, where whoever
//! decoded a whole family would have complete records.
//!
//! The stand-in calls the first of ten members, which calls the second, and so on. The tenth asks the
//! stand-in for a random mask. On the way back each adds its weighted symbols, modulo 2^128. A member
//! sees one masked partial sum, which is uniformly random, and only the stand-in can unmask the total.
//! Two members that compare notes learn the symbols of those between them.

use std::collections::BTreeMap;

use bytes::Bytes;
use code::{DATA, Decoder, Recipe};
use layout::{ColumnId, Digest, Family, Part, Position, Slot, SlotSet, Symbols, Type};
use net::{Meter, PeerId, Request};
use pack::{Packed, Selection};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::decode::Order;
use crate::describe::Shape;
use crate::gather::{Errand, patient_call};
use crate::lanes::{Pick, picked};
use crate::scan::{Stamp, digest_of};
use crate::{Context, ReadError, Reader, Result, Scan};

const WORD: usize = size_of::<i128>();
/// The most symbols in one lap. A longer column takes several.
const LAP_SYMBOLS: usize = 1 << 18;

/// One lap round the ring, for one column of one stripe.
#[derive(Clone, Serialize, Deserialize)]
struct Lap {
    scan: Scan,
    column: ColumnId,
    rows: Option<Selection>,
    /// Which of the picked symbols, of which lane.
    part: Part,
    symbols: std::ops::Range<usize>,
    target: Position,
    stand_in: PeerId,
    excepted: bool,
    members: [Slot; DATA],
    /// Whether to wait for a member that stalls, as there is no other.
    patient: bool,
    ticket: u64,
}

impl Lap {
    fn recipe(&self, context: &Context) -> Recipe {
        let (schema, family) = (&context.table.schema, context.table.schema.column(self.column).family);
        Decoder::new(self.members.map(|slot| schema.diagonal().position(family, slot))).recipe(self.target)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hop {
    lap: Lap,
    place: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sum {
    words: Bytes,
    /// The stamps of the members that have added theirs, chained.
    stamps: Digest,
    network_bytes: u64,
}

/// Where the ring broke.
#[derive(Serialize, Deserialize)]
pub(crate) enum Break {
    Stalled(Slot),
    Failed(Slot),
}

impl Request for Hop {
    type Reply = Result<Sum, Break>;
    const NAME: &'static str = "rebuild.hop";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Mask(u64);

impl Request for Mask {
    type Reply = Option<Bytes>;
    const NAME: &'static str = "rebuild.mask";
}

/// The masks of this peer's running laps, by ticket and the one member that may ask.
#[derive(Default)]
pub(crate) struct Masks(Mutex<BTreeMap<(u64, PeerId), Bytes>>);

struct Offer<'a>(&'a Masks, (u64, PeerId));

impl Drop for Offer<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

fn words(bytes: &[u8]) -> impl Iterator<Item = i128> {
    bytes.as_chunks::<WORD>().0.iter().map(|&word| i128::from_le_bytes(word))
}

impl Reader {
    /// As [`Reader::decode`].
    pub(crate) async fn ring(
        &self,
        order: Order,
        errand: &Errand,
        excepted: bool,
    ) -> Result<Vec<Vec<Symbols>>> {
        let (sources, scan) = (order.sources(order.context.scan.slot_of(self.net.me())), &order.context.scan);
        let stalled = Slot::all().filter(|&slot| self.doubts(scan, errand, slot)).collect();
        let mut ring = Ring { reader: self, errand, sources, stalled, target: order.target, excepted };
        let mut stripes = Vec::new();
        for (stripe, (shape, want)) in order.shapes.iter().zip(&order.wants).enumerate() {
            let (context, mut columns) = (order.context.of_stripes([stripe]), Vec::new());
            for &column in &want.columns {
                columns.push(ring.column(&context, shape, column, want.rows.as_ref()).await?);
            }
            stripes.push(columns);
        }
        Ok(stripes)
    }

    async fn call_hop(&self, hop: Hop, meter: &Meter) -> Result<Sum, Break> {
        let (slot, patient) = (hop.lap.members[usize::from(hop.place)], hop.lap.patient);
        let peer = hop.lap.scan.member(slot);
        tokio::select! {
            biased;
            reply = patient_call(&self.net, peer, hop, meter) => reply.unwrap_or(Err(Break::Failed(slot))),
            () = self.net.stalled(peer), if !patient => Err(Break::Stalled(slot)),
        }
    }

    pub(crate) async fn serve_hop(self, from: PeerId, Hop { lap, place }: Hop) -> Result<Sum, Break> {
        let failed = || Break::Failed(lap.scan.slot_of(self.net.me()).unwrap_or_default());
        let (stamp, term) = self.term(from, &lap, place.into()).await.ok_or_else(failed)?;
        let meter = Meter::default();
        let mut sum = if usize::from(place) + 1 < DATA {
            self.call_hop(Hop { lap: lap.clone(), place: place + 1 }, &meter).await?
        } else {
            let mask = patient_call(&self.net, lap.stand_in, Mask(lap.ticket), &meter).await;
            Sum { words: mask.flatten().ok_or_else(failed)?, stamps: Digest::EMPTY, network_bytes: 0 }
        };
        let added = words(&sum.words).zip(term).flat_map(|(sum, term)| sum.wrapping_add(term).to_le_bytes());
        sum.words = added.collect();
        sum.stamps = sum.stamps.mix(digest_of(&stamp).0);
        sum.network_bytes += meter.total();
        Ok(sum)
    }

    /// This member's weighted symbols, if the lap is in order and it has them.
    async fn term(&self, from: PeerId, lap: &Lap, place: usize) -> Option<(Stamp, Vec<i128>)> {
        let context = self.context(&lap.scan, Some(from)).await.ok()?;
        let family = context.families_of(&[lap.column]).ok()?.iter().next()?;
        let caller = place
            .checked_sub(1)
            .map_or(Some(lap.stand_in), |before| lap.members.get(before).map(|&slot| lap.scan.member(slot)));
        if caller != Some(from) || lap.symbols.len() > LAP_SYMBOLS {
            return None;
        }
        check_stand_in(&context, lap, family).ok()?;
        let fragment = self.own_fragments(&context).next()??;
        let (lap, weight) = (lap.clone(), i128::from(lap.recipe(&context).weight(place)));
        let read = move || {
            let symbols = picked(&fragment, lap.column, lap.rows.as_ref())?;
            let (lane, mut own) = (symbols.part(lap.part), Vec::new());
            if lane.is_zero() {
                own.resize(lap.symbols.len(), 0);
            } else {
                lane.decode(lap.symbols.clone(), &mut own);
            }
            let stamp = Stamp::of(lap.scan.group, digest_of(&lap), &fragment);
            Some((stamp, own.into_iter().map(|symbol| weight * i128::from(symbol)).collect()))
        };
        self.host.compute(host::Priority::Urgent, read).await
    }

    pub(crate) async fn serve_mask(self, from: PeerId, Mask(ticket): Mask) -> Option<Bytes> {
        self.masks.0.lock().remove(&(ticket, from))
    }
}

/// The stand-in may have a slice that it sees, and the parity of its own slot.
fn check_stand_in(context: &Context, lap: &Lap, family: Family) -> Result<()> {
    match lap.target.slice() {
        Some(_) if lap.excepted => Ok(()),
        Some(slice) => context.check_sight(lap.stand_in, slice, [family].into_iter().collect()),
        None => {
            let slot = context.table.schema.diagonal().slot(family, lap.target);
            context.check_seat(lap.stand_in, |seat| seat == Some(slot))
        }
    }
}

/// The stand-in's side: it runs laps, and routes round the members at which they break.
struct Ring<'a> {
    reader: &'a Reader,
    errand: &'a Errand,
    sources: Vec<Slot>,
    stalled: SlotSet,
    target: Position,
    excepted: bool,
}

impl Ring<'_> {
    async fn column(
        &mut self,
        context: &Context,
        shape: &Shape,
        column: ColumnId,
        rows: Option<&Selection>,
    ) -> Result<Symbols> {
        let (declared, directory) = (context.table.schema.column(column), shape.directory()?);
        // Masked zeros cost as much as any symbols, so leave out the lanes that the type rules out.
        let possible = |part| match (part, declared.ty) {
            (Part::Null, _) => declared.nullable,
            (Part::High, Type::Varchar) => directory.has_heap(column),
            (Part::High, Type::Boolean | Type::SmallInt | Type::Int | Type::Date) => false,
            _ => true,
        };
        let (mut lanes, mut failed): ([Packed; 3], _) = (Default::default(), SlotSet::EMPTY);
        let picks = Pick::of(column, &directory, shape.zones(), rows);
        for ((lane, pick), part) in lanes.iter_mut().zip(picks).zip(Part::ALL) {
            let (len, mut symbols) = (if possible(part) { pick.count() } else { 0 }, Vec::new());
            while symbols.len() < len {
                let (members, patient) = self.choose(failed)?;
                let lap = Lap {
                    scan: context.scan.clone(),
                    column,
                    rows: rows.cloned(),
                    part,
                    symbols: symbols.len()..len.min(symbols.len() + LAP_SYMBOLS),
                    target: self.target,
                    stand_in: self.reader.net.me(),
                    excepted: self.excepted,
                    members,
                    patient,
                    ticket: self.reader.host.random(),
                };
                match self.run(context, shape, lap).await? {
                    Ok(more) => symbols.extend(more),
                    Err(Break::Stalled(slot)) if !patient && members.contains(&slot) => {
                        self.stalled.insert(slot)
                    }
                    Err(Break::Failed(slot)) if members.contains(&slot) => failed.insert(slot),
                    Err(_) => return Err(ReadError::Inconsistent),
                }
            }
            *lane = pick.spread(&symbols);
        }
        Ok(Symbols::new(lanes))
    }

    /// The best ten, and whether one of them has stalled before.
    fn choose(&self, failed: SlotSet) -> Result<([Slot; DATA], bool)> {
        let mut slots: Vec<_> = self.sources.iter().copied().filter(|&slot| !failed.contains(slot)).collect();
        slots.sort_by_key(|&slot| self.stalled.contains(slot));
        let prompt = slots.iter().filter(|&&slot| !self.stalled.contains(slot)).count();
        let ten = slots.first_chunk().ok_or(ReadError::TooFew { reachable: prompt as u8 })?;
        Ok((*ten, prompt < DATA))
    }

    async fn run(&self, context: &Context, shape: &Shape, lap: Lap) -> Result<Result<Vec<i64>, Break>> {
        let Reader { host, masks, .. } = self.reader;
        let seed: [[u8; 8]; 4] = std::array::from_fn(|_| host.random().to_le_bytes());
        let mut mask = vec![0; lap.symbols.len() * WORD];
        StdRng::from_seed(seed.as_flattened().try_into().expect("32 bytes")).fill_bytes(&mut mask);
        let (mask, offer) =
            (Bytes::from(mask), Offer(masks, (lap.ticket, lap.scan.member(lap.members[DATA - 1]))));
        masks.0.lock().insert(offer.1, mask.clone());

        let (recipe, asked, name) = (lap.recipe(context), digest_of(&lap), &context.scan.stripes[0]);
        let stamp = |&slot| digest_of(&Stamp::new(context.scan.group, slot, asked, name, shape.lines())).0;
        let expected = lap.members.iter().rev().map(stamp).fold(Digest::EMPTY, Digest::mix);
        let sum = match self.reader.call_hop(Hop { lap, place: 0 }, &self.errand.meter).await {
            Ok(sum) if sum.stamps == expected && sum.words.len() == mask.len() => sum,
            Ok(_) => return Err(ReadError::Inconsistent),
            Err(broken) => return Ok(Err(broken)),
        };
        self.errand.meter.add(sum.network_bytes);
        let unmask = move || {
            let symbol =
                |(sum, mask): (i128, i128)| recipe.divide(sum.wrapping_sub(mask)).ok()?.try_into().ok();
            words(&sum.words).zip(words(&mask)).map(symbol).collect::<Option<_>>()
        };
        host.compute(self.errand.priority(), unmask).await.map(Ok).ok_or(ReadError::Inconsistent)
    }
}
