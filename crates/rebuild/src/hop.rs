//! A member's part in a [`ring`](crate::ring): it adds its weighted symbols to a masked sum.

use bytes::Bytes;
use code::{DATA, DATA_BITS, Decoder, PARITY_GROWTH, Recipe};
use host::Priority;
use layout::{ColumnId, Digest, Family, Part, Position, Slot, Type};
use net::{PeerId, Request};
use pack::Selection;
use serde::{Deserialize, Serialize};

use crate::gather::patient_call;
use crate::lanes::{Strings, picked};
use crate::ring::Mask;
use crate::scan::{Stamp, digest_of};
use crate::{Context, Reader, Result, Scan};

/// The most symbols in one lap. A longer column takes several.
pub const LAP_SYMBOLS: usize = 1 << 18;

/// One lap round the ring, for one column of one stripe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lap {
    pub scan: Scan,
    pub column: ColumnId,
    pub rows: Option<Selection>,
    /// Which of the picked symbols, of which lane.
    pub part: Part,
    pub symbols: std::ops::Range<usize>,
    pub target: Position,
    pub stand_in: PeerId,
    pub excepted: bool,
    pub members: [Slot; DATA],
    /// Whether to wait for a member that stalls, as there is no other.
    pub patient: bool,
    pub ticket: u64,
}

impl Lap {
    /// Whether it names ten different slots, and a position that there is.
    fn is_sound(&self) -> bool {
        Slot::all().filter(|slot| self.members.contains(slot)).count() == DATA
            && Position::all().any(|position| position == self.target)
    }

    pub fn recipe(&self, context: &Context) -> (Recipe, Width) {
        let (diagonal, column) = (context.table.schema.diagonal(), context.table.schema.column(self.column));
        let decoder = Decoder::new(self.members.map(|slot| diagonal.position(column.family, slot)));
        let recipe = decoder.recipe(self.target);
        (recipe, Width::of(self, column.ty, &recipe))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hop {
    pub lap: Lap,
    pub place: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sum {
    pub words: Bytes,
    /// The stamps of the members that have added theirs, chained.
    pub stamps: Digest,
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

/// The bytes in each word of a lap: enough for the total, by the column's type and whatever its values.
#[derive(Clone, Copy)]
pub struct Width(pub usize);

impl Width {
    fn of(lap: &Lap, ty: Type, recipe: &Recipe) -> Width {
        let data_bits = match (lap.part, ty) {
            (Part::Null, _) | (_, Type::Boolean) => 1,
            (_, Type::Varchar) => DATA_BITS,
            (Part::High, _) => 64 - DATA_BITS,
            (_, Type::SmallInt) => 16,
            (_, Type::Int | Type::Date) => 32,
            _ => DATA_BITS,
        };
        let growth = if lap.target.slice().is_some() { 0 } else { PARITY_GROWTH };
        Width((data_bits + growth + recipe.divisor().ilog2() + 2).div_ceil(8) as usize)
    }

    pub fn words(self, bytes: &[u8]) -> impl Iterator<Item = i128> {
        bytes
            .chunks_exact(self.0)
            .map(|word| word.iter().rev().fold(0, |high, &byte| high << 8 | i128::from(byte)))
    }

    fn add(self, sum: &[u8], terms: &[i128]) -> Bytes {
        let mut added = Vec::with_capacity(sum.len() + size_of::<i128>());
        for (word, term) in self.words(sum).zip(terms) {
            added.extend_from_slice(&word.wrapping_add(*term).to_le_bytes());
            added.truncate(added.len() - size_of::<i128>() + self.0);
        }
        added.into()
    }

    pub fn signed(self, word: i128) -> i128 {
        let spare = 128 - 8 * self.0;
        word << spare >> spare
    }
}

impl Reader {
    pub(crate) async fn call_hop(&self, hop: Hop) -> Result<Sum, Break> {
        let (slot, patient) = (hop.lap.members[usize::from(hop.place)], hop.lap.patient);
        let peer = hop.lap.scan.member(slot);
        tokio::select! {
            biased;
            reply = patient_call(&self.net, peer, hop) => reply.unwrap_or(Err(Break::Failed(slot))),
            () = self.net.stalled(peer), if !patient => Err(Break::Stalled(slot)),
        }
    }

    pub(crate) async fn serve_hop(self, from: PeerId, Hop { lap, place }: Hop) -> Result<Sum, Break> {
        let failed = || Break::Failed(lap.scan.slot_of(self.net.me()).unwrap_or_default());
        let (stamp, width, term) = self.term(from, &lap, place.into()).await.ok_or_else(failed)?;
        let mut sum = if usize::from(place) + 1 < DATA {
            self.call_hop(Hop { lap: lap.clone(), place: place + 1 }).await?
        } else {
            let mask = patient_call(&self.net, lap.stand_in, Mask(lap.ticket)).await;
            Sum { words: mask.flatten().ok_or_else(failed)?, stamps: Digest::EMPTY }
        };
        sum.words = self.host.compute(Priority::Urgent, move || width.add(&sum.words, &term)).await;
        sum.stamps = sum.stamps.mix(digest_of(&stamp).0);
        Ok(sum)
    }

    /// This member's weighted symbols, if the lap is in order and it has them.
    async fn term(&self, from: PeerId, lap: &Lap, place: usize) -> Option<(Stamp, Width, Vec<i128>)> {
        if !lap.is_sound() || place >= DATA {
            return None;
        }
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
        let (lap, (recipe, width)) = (lap.clone(), lap.recipe(&context));
        let weight = i128::from(recipe.weight(place));
        let read = move || {
            let symbols = picked(&fragment, &[lap.column], lap.rows.as_ref(), Strings::WithBytes)?.pop()?;
            let (lane, mut own) = (symbols.part(lap.part), Vec::new());
            if lane.is_zero() {
                own.resize(lap.symbols.len(), 0);
            } else if lap.symbols.start > lap.symbols.end || lap.symbols.end > lane.len() {
                return None;
            } else {
                lane.decode(lap.symbols.clone(), &mut own);
            }
            let stamp = Stamp::of(lap.scan.group, digest_of(&lap), &fragment);
            Some((stamp, width, own.into_iter().map(|symbol| weight * i128::from(symbol)).collect()))
        };
        self.host.compute(Priority::Urgent, read).await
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
