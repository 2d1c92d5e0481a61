//! Rebuilds one position of a family from ten others, at one of that family's parity slots.
//!
//! Each stripe is decoded from its own first ten like replies, so members that lack different stripes
//! can still cover for each other.

use std::sync::Arc;

use code::{DATA, Decoder, Recipe};
use layout::{Family, Part, Position, Slice, Slot, Symbols};
use pack::Packed;

use crate::describe::Shape;
use crate::gather::{Errand, Purpose};
use crate::lanes::{Lanes, Pick, Want, Width};
use crate::scan::{ByStripe, Stamp, digest_of};
use crate::{Context, ReadError, Reader, Result};

/// Symbols decoded at a time: ten inputs of this many fit a core's cache.
const CHUNK: usize = 2048;

/// One member's symbols of one stripe, by column.
type Input = (Position, Vec<Symbols>);

/// What to rebuild of some stripes.
pub(crate) struct Order {
    pub context: Context,
    pub family: Family,
    pub target: Position,
    /// One of each for each stripe.
    pub shapes: Vec<Shape>,
    pub wants: Vec<Want>,
}

impl Order {
    /// A guess at the memory that the ten replies take.
    pub fn bytes_in_flight(&self) -> usize {
        let of_stripe = |(want, shape): (&Want, &Shape)| {
            let lines = want.rows.as_ref().map_or(shape.lines(), |rows| rows.count());
            lines * Width::guess(&self.context.table.schema, &want.columns).bytes
        };
        DATA * self.wants.iter().zip(&self.shapes).map(of_stripe).sum::<usize>()
    }

    /// What the ten replies take for stripes of long strings. The guess is far too low for those.
    pub fn bytes_of_long_strings(&self) -> usize {
        let words = |(stripe, want): (usize, &Want)| {
            self.context.long_strings(stripe, &want.columns, want.rows.as_ref())
        };
        DATA * size_of::<i64>() * self.wants.iter().enumerate().map(words).sum::<usize>()
    }

    /// Data first, as it is narrower than parity, and last the target, whose holder is out.
    pub fn sources(&self, me: Option<Slot>) -> Vec<Slot> {
        let diagonal = self.context.table.schema.diagonal();
        let mut slots: Vec<_> = Slot::all().collect();
        slots.sort_by_key(|&slot| {
            let position = diagonal.position(self.family, slot);
            (position == self.target, Some(slot) != me, position)
        });
        slots
    }
}

impl Reader {
    /// By stripe, then by column. Lines that were not wanted may be zero.
    pub(crate) async fn decode(&self, order: Order, errand: &Errand) -> Result<Vec<Vec<Symbols>>> {
        let slots = order.sources(order.context.scan.slot_of(self.net.me()));
        let Order { context: Context { scan, table, view }, family, target, shapes, wants } = order;
        let request = Lanes { scan, wants: Arc::new(wants), purpose: errand.purpose };
        let (scan, asked) = (&request.scan, digest_of(&request));

        let mut inputs: Vec<Vec<Input>> = shapes.iter().map(|_| Vec::new()).collect();
        let fewest = |inputs: &[Vec<Input>]| inputs.iter().map(Vec::len).min().unwrap_or(DATA);
        let mut met_full_member = false;
        let accept = |slot, reply: ByStripe<Vec<Symbols>>| {
            met_full_member |= matches!(reply, Err(ReadError::NoRoom));
            for (stripe, part) in reply.unwrap_or_default().into_iter().take(shapes.len()).enumerate() {
                let expected =
                    Stamp::new(scan.group, slot, asked, &scan.stripes[stripe], shapes[stripe].lines());
                let symbols = part.and_then(|part| part.open(|_| expected));
                let symbols = symbols.filter(|symbols| symbols.len() == request.wants[stripe].columns.len());
                inputs[stripe]
                    .extend(symbols.map(|symbols| (table.schema.diagonal().position(family, slot), symbols)));
            }
            DATA.saturating_sub(fewest(&inputs))
        };
        self.gather(scan, errand, &request, slots, DATA, accept).await;
        if fewest(&inputs) < DATA {
            let too_few = ReadError::TooFew { reachable: fewest(&inputs) as u8 };
            return Err(if met_full_member { ReadError::NoRoom } else { too_few });
        }

        let (wants, names, may_stash) = (
            request.wants.clone(),
            scan.stripes.clone(),
            errand.purpose != Purpose::Repair && self.stash.is_on(),
        );
        let decode = move || {
            let (mut rebuilt, mut lasting) = (Vec::new(), Vec::new());
            for (stripe, inputs) in inputs.iter().enumerate() {
                let (name, shape, want) = (names[stripe], &shapes[stripe], &wants[stripe]);
                let decoded = decode_stripe(inputs, target, shape, want)?;
                let is_final = view.stripe(name.id).is_some_and(|it| it.closed && it.name() == name);
                if may_stash && is_final && want.rows.is_none() {
                    for position in Slice::all().map(Slice::position) {
                        let symbols = match inputs.iter().find(|input| input.0 == position) {
                            _ if position == target => decoded.clone(),
                            Some((_, symbols)) => symbols.clone(),
                            // Parity came in its place. Its holder is late, and so the likeliest to be out next.
                            None => decode_stripe(&inputs[..DATA], position, shape, want)?,
                        };
                        lasting.extend(want.columns.iter().map(|&id| (name, position, id)).zip(symbols));
                    }
                }
                rebuilt.push(decoded);
            }
            Ok::<_, ReadError>((rebuilt, lasting))
        };
        let (rebuilt, lasting) = self.host.compute(errand.purpose.priority(), decode).await?;
        self.stash.offer(lasting);
        Ok(rebuilt)
    }
}

fn decode_stripe(inputs: &[Input], target: Position, shape: &Shape, want: &Want) -> Result<Vec<Symbols>> {
    let decoder = Decoder::new(std::array::from_fn(|input| inputs[input].0));
    let (recipe, directory) = (decoder.recipe(target), shape.directory()?);
    let column = |(place, &column)| {
        let picks = Pick::of(column, &directory, shape.zones(), want.rows.as_ref());
        let mut lanes: [Packed; 3] = Default::default();
        for ((lane, pick), part) in lanes.iter_mut().zip(picks).zip(Part::ALL) {
            let of = |input: usize| -> &Packed { Symbols::part(&inputs[input].1[place], part) };
            if (0..inputs.len()).all(|input| of(input).is_zero()) {
                continue;
            }
            let ten = std::array::from_fn(of);
            if let Some((position, _)) = inputs.get(DATA) {
                let implied = Packed::encode(&combine(&decoder.recipe(*position), ten, pick.count())?);
                if !(implied.is_zero() && of(DATA).is_zero()) && implied != *of(DATA) {
                    return Err(ReadError::Inconsistent);
                }
            }
            *lane = pick.spread(&combine(&recipe, ten, pick.count())?);
        }
        Ok(Symbols::new(lanes))
    };
    want.columns.iter().enumerate().map(column).collect()
}

fn combine(recipe: &Recipe, lanes: [&Packed; DATA], len: usize) -> Result<Vec<i64>> {
    if lanes.iter().any(|lane| !lane.is_zero() && lane.len() != len) {
        return Err(ReadError::Inconsistent);
    }
    let mut chunks: [Vec<i64>; DATA] = Default::default();
    let mut symbols = Vec::with_capacity(len);
    for start in (0..len).step_by(CHUNK) {
        let range = start..len.min(start + CHUNK);
        for (chunk, lane) in chunks.iter_mut().zip(lanes) {
            chunk.clear();
            if lane.is_zero() {
                chunk.resize(range.len(), 0);
            } else {
                lane.decode(range.clone(), chunk);
            }
        }
        recipe.rebuild(&chunks.each_ref().map(Vec::as_slice), &mut symbols);
    }
    Ok(symbols)
}
