//! Rebuilds one position of a family from ten others, at one of that family's parity slots.
//!
//! Each stripe is decoded from its own first ten like replies, so members that lack different stripes
//! can still cover for each other.

use std::sync::Arc;

use code::{DATA, Decoder, Recipe};
use layout::{ColumnId, Family, Part, Position, Slot, Symbols, Type};
use pack::Packed;

use crate::describe::Shape;
use crate::gather::Errand;
use crate::lanes::{Lanes, Pick, Want};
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
    /// A guess at the memory that the ten replies take. A string's length is not known before it has come.
    pub fn bytes_in_flight(&self) -> usize {
        let width =
            |&id: &ColumnId| if self.context.table.schema.column(id).ty == Type::Varchar { 64 } else { 4 };
        let of_stripe = |(want, shape): (&Want, &Shape)| {
            let lines = want.rows.as_ref().map_or(shape.lines(), |rows| rows.count());
            lines * want.columns.iter().map(width).sum::<usize>()
        };
        DATA * self.wants.iter().zip(&self.shapes).map(of_stripe).sum::<usize>()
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
        let request = Lanes { scan, wants: Arc::new(wants), repair: errand.repair };
        let (scan, asked) = (&request.scan, digest_of(&request));

        let mut inputs: Vec<Vec<Input>> = shapes.iter().map(|_| Vec::new()).collect();
        let fewest = |inputs: &[Vec<Input>]| inputs.iter().map(Vec::len).min().unwrap_or(DATA);
        let accept = |slot, reply: ByStripe<Vec<Symbols>>| {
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
            return Err(ReadError::TooFew { reachable: fewest(&inputs) as u8 });
        }

        let wants = request.wants.clone();
        let decode = move || {
            let stripes = inputs.iter().zip(&shapes).zip(wants.iter());
            let rebuilt = stripes.map(|((inputs, shape), want)| decode_stripe(inputs, target, shape, want));
            (rebuilt.collect::<Result<Vec<_>>>(), inputs)
        };
        let (rebuilt, inputs) = self.host.compute(errand.priority(), decode).await;
        let rebuilt = rebuilt?;

        let mut lasting = Vec::new();
        for (stripe, (mut inputs, want)) in inputs.into_iter().zip(request.wants.iter()).enumerate() {
            let name = scan.stripes[stripe];
            let is_final = view.stripe(name.id).is_some_and(|stripe| stripe.closed && stripe.name() == name);
            if is_final && want.rows.is_none() && !errand.repair {
                inputs.retain(|(position, _)| position.slice().is_some() && *position != target);
                inputs.push((target, rebuilt[stripe].clone()));
                for (position, symbols) in inputs {
                    lasting.extend(want.columns.iter().map(|&column| (name, position, column)).zip(symbols));
                }
            }
        }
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
