//! Rebuilds one position without showing anyone another: for tables of two families, where whoever
//! decoded a whole family would have complete records.
//!
//! The stand-in calls the first of ten members, which calls the second, and so on. The tenth asks the
//! stand-in for a random mask. On the way back each adds its weighted symbols, modulo a power of two
//! that the total cannot reach. A member
//! sees one masked partial sum, which is uniformly random, and only the stand-in can unmask the total.
//! Two members that compare notes learn the symbols of those between them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use code::DATA;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{ColumnId, Digest, Part, Position, Slot, SlotSet, Symbols, Type};
use net::{PeerId, Request};
use pack::{Packed, Selection};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::decode::Order;
use crate::describe::Shape;
use crate::gather::Errand;
use crate::hop::{Break, Hop, LAP_SYMBOLS, Lap};
use crate::lanes::{Pick, Strings};
use crate::scan::{Stamp, digest_of};
use crate::{Context, ReadError, Reader, Result, Scan};

const STRIPES_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
pub(crate) struct Mask(pub u64);

impl Request for Mask {
    type Reply = Option<Bytes>;
    const NAME: &'static str = "rebuild.mask";
}

/// The masks of this peer's running laps, by ticket and the one member that may ask.
#[derive(Default)]
pub(crate) struct Masks(Mutex<BTreeMap<(u64, PeerId), Bytes>>);

pub(crate) struct Offer<'a>(&'a Masks, (u64, PeerId));

impl Masks {
    pub fn offer(&self, ticket: u64, to: PeerId, mask: Bytes) -> Offer<'_> {
        self.0.lock().insert((ticket, to), mask);
        Offer(self, (ticket, to))
    }
}

impl Drop for Offer<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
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
        let stalled = Mutex::new(Slot::all().filter(|&slot| self.doubts(scan, errand, slot)).collect());
        let ring = &Ring { reader: self, errand, sources, stalled, target: order.target, excepted };
        let order = &order;
        let stripe = |stripe: usize| async move {
            let (context, want, mut columns) =
                (order.context.of_stripes([stripe]), &order.wants[stripe], Vec::new());
            for &column in &want.columns {
                columns.push(ring.column(&context, &order.shapes[stripe], column, want.rows.as_ref()).await?);
            }
            Ok(columns)
        };
        stream::iter(0..order.shapes.len()).map(stripe).buffered(STRIPES_AT_ONCE).try_collect().await
    }

    pub(crate) async fn serve_mask(self, from: PeerId, Mask(ticket): Mask) -> Option<Bytes> {
        self.masks.0.lock().remove(&(ticket, from))
    }
}

/// The stand-in's side: it runs laps, and routes round the members at which they break.
struct Ring<'a> {
    reader: &'a Reader,
    errand: &'a Errand,
    sources: Vec<Slot>,
    stalled: Mutex<SlotSet>,
    target: Position,
    excepted: bool,
}

impl Ring<'_> {
    async fn column(
        &self,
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
        let picks = Pick::of(column, &directory, shape.zones(), rows, Strings::WithBytes);
        for ((lane, pick), part) in lanes.iter_mut().zip(picks).zip(Part::ALL) {
            let (len, mut symbols) = (if possible(part) { pick.count() } else { 0 }, Vec::new());
            while symbols.len() < len {
                let (members, patient) = self.choose(&context.scan, failed).await?;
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
                        self.stalled.lock().insert(slot)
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
    async fn choose(&self, scan: &Scan, failed: SlotSet) -> Result<([Slot; DATA], bool)> {
        let (net, stalled) = (&self.reader.net, *self.stalled.lock());
        let sources = self.sources.iter().copied().filter(|&slot| !failed.contains(slot));
        let (doubted, mut slots): (Vec<_>, Vec<_>) = sources.partition(|&slot| stalled.contains(slot));
        let prompt = slots.len();
        if prompt < DATA && prompt + doubted.len() >= DATA {
            // The lap will wait for these however long they take, so they must not be the frozen ones.
            let answer = async |slot| {
                net.ping(scan.member(slot), Duration::ZERO);
                net.answered(scan.member(slot)).await;
                slot
            };
            let answers: FuturesUnordered<_> = doubted.into_iter().map(answer).collect();
            slots.extend(answers.take(DATA - prompt).collect::<Vec<_>>().await);
        }
        let ten = slots.first_chunk().ok_or(ReadError::TooFew { reachable: prompt as u8 })?;
        Ok((*ten, prompt < DATA))
    }

    async fn run(&self, context: &Context, shape: &Shape, lap: Lap) -> Result<Result<Vec<i64>, Break>> {
        let Reader { host, masks, .. } = self.reader;
        let seed: [[u8; 8]; 4] = std::array::from_fn(|_| host.random().to_le_bytes());
        let (recipe, width) = lap.recipe(context);
        let mut mask = vec![0; lap.symbols.len() * width.0];
        StdRng::from_seed(seed.as_flattened().try_into().expect("32 bytes")).fill_bytes(&mut mask);
        let mask = Bytes::from(mask);
        let _offer = masks.offer(lap.ticket, lap.scan.member(lap.members[DATA - 1]), mask.clone());

        let (asked, name) = (digest_of(&lap), &context.scan.stripes[0]);
        let stamp = |&slot| digest_of(&Stamp::new(context.scan.group, slot, asked, name, shape.lines())).0;
        let expected = lap.members.iter().rev().map(stamp).fold(Digest::EMPTY, Digest::mix);
        let sum = match self.reader.call_hop(Hop { lap, place: 0 }).await {
            Ok(sum) if sum.stamps == expected && sum.words.len() == mask.len() => sum,
            Ok(_) => return Err(ReadError::Inconsistent),
            Err(broken) => return Ok(Err(broken)),
        };
        let unmask = move || {
            let symbol = |(sum, mask): (i128, i128)| {
                recipe.divide(width.signed(sum.wrapping_sub(mask))).ok()?.try_into().ok()
            };
            width.words(&sum.words).zip(width.words(&mask)).map(symbol).collect::<Option<_>>()
        };
        host.compute(self.errand.purpose.priority(), unmask).await.map(Ok).ok_or(ReadError::Inconsistent)
    }
}
