//! Rebuilds one position of a family from ten others, at one of that family's parity slots.
//!
//! Each stripe is decoded from its own first ten like replies, so members that lack different stripes
//! can still cover for each other.

use code::{DATA, Decoder, Recipe};
use layout::{Family, Part, Position, Slot, Symbols, Type};
use pack::Packed;

use crate::describe::Shape;
use crate::encoded::Encoded;
use crate::gather::{Errand, Purpose};
use crate::lanes::{Lanes, Pick, Strings, Want, Width};
use crate::scan::{ByStripe, Stamp, digest_of};
use crate::slice::BATCH_SYMBOLS;
use crate::{Context, ReadError, Reader, Result};

/// Symbols decoded at a time: ten inputs of this many fit a core's cache.
const CHUNK: usize = 2048;
/// If the ten replies take less, three more cost less than a wait for the slowest of the ten.
const ASK_ALL_BYTES: usize = 256 << 10;

/// One member's symbols of one stripe, by column.
type Input = (Position, Vec<Symbols>);

/// What to rebuild of some stripes.
#[derive(Clone)]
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
        let stripes = || self.wants.iter().zip(&self.shapes).map(of_stripe);
        // The batch was cut by what its strings really take, and only its last stripe can have overfilled it.
        DATA * stripes().sum::<usize>().min(stripes().max().unwrap_or(0) + BATCH_SYMBOLS * size_of::<i64>())
    }

    /// How many symbols the ten replies have, besides heaps.
    fn symbols(&self) -> usize {
        let of_stripe = |(want, shape): (&Want, &Shape)| {
            want.rows.as_ref().map_or(shape.lines(), |rows| rows.count()) * want.columns.len()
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
    ///
    /// Most strings have no bytes on the heap, whose zones would have to travel whole. So a few rows' tags come first.
    pub(crate) async fn decode(&self, mut order: Order, errand: &Errand) -> Result<Vec<Vec<Symbols>>> {
        let schema = &order.context.table.schema;
        let has_strings = |want: &Want| want.columns.iter().any(|&id| schema.column(id).ty == Type::Varchar);
        let mut doubtful = Vec::new();
        for (stripe, want) in order.wants.iter_mut().enumerate() {
            if want.rows.is_some() && has_strings(want) {
                doubtful.push((stripe, order.shapes[stripe].clone(), want.clone()));
                want.strings = Strings::OnlyTags;
            }
        }
        let (context, family, target) = (order.context.clone(), order.family, order.target);
        let (mut rebuilt, lack_bytes) = self.decode_once(order, errand).await?;
        doubtful.retain(|(stripe, ..)| lack_bytes[*stripe]);
        if !doubtful.is_empty() {
            let (stripes, shapes, wants): (Vec<_>, _, _) = doubtful.into_iter().collect();
            let order = Order { context: context.of_stripes(stripes.clone()), family, target, shapes, wants };
            let (whole, _) = self.decode_once(order, errand).await?;
            stripes.into_iter().zip(whole).for_each(|(stripe, columns)| rebuilt[stripe] = columns);
        }
        Ok(rebuilt)
    }

    /// Also says of each stripe whether its tags name bytes that were left out.
    async fn decode_once(&self, order: Order, errand: &Errand) -> Result<(Vec<Vec<Symbols>>, Vec<bool>)> {
        let is_small = order.symbols() * size_of::<u32>() + order.bytes_of_long_strings() < ASK_ALL_BYTES;
        let errand = &Errand { asks_all: is_small && errand.purpose == Purpose::Query, ..errand.clone() };
        let slots = order.sources(order.context.scan.slot_of(self.net.me()));
        let Order { context: Context { scan, table, .. }, family, target, shapes, wants } = order;
        let request = Lanes { scan, wants: Encoded::new(wants), purpose: errand.purpose };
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

        let wants = request.wants.clone();
        let decode = move || {
            let (mut rebuilt, mut lack_bytes) = (Vec::new(), Vec::new());
            let workspace = &mut Workspace::default();
            for (stripe, inputs) in inputs.iter().enumerate() {
                let (shape, want) = (&shapes[stripe], &wants[stripe]);
                let decoded = decode_stripe(inputs, target, shape, want, workspace)?;
                lack_bytes.push(lacks_bytes(&decoded, shape, want)?);
                rebuilt.push(decoded);
            }
            Ok((rebuilt, lack_bytes))
        };
        match errand.place_among_scans().filter(|_| !is_small) {
            Some(priority) => self.host.compute(priority, decode).await,
            None => self.work(errand.purpose, is_small, decode).await,
        }
    }
}

/// What the stripes of a batch share.
#[derive(Default)]
struct Workspace {
    /// The last positions that the code was solved for, which are nearly always the next too.
    solved: Option<([Position; DATA], Decoder)>,
    chunks: [Vec<i64>; DATA],
}

fn lacks_bytes(decoded: &[Symbols], shape: &Shape, want: &Want) -> Result<bool> {
    let (Some(rows), Strings::OnlyTags) = (&want.rows, want.strings) else { return Ok(false) };
    let directory = shape.directory()?;
    let lacks = |(symbols, &column): (&Symbols, _)| {
        directory.has_heap(column) && !symbols.low.is_zero() && {
            let mut on_heap = rows.clone();
            symbols.low.retain_between(i64::MIN, -1, &mut on_heap);
            !on_heap.is_empty()
        }
    };
    Ok(decoded.iter().zip(&want.columns).any(lacks))
}

fn decode_stripe(
    inputs: &[Input],
    target: Position,
    shape: &Shape,
    want: &Want,
    Workspace { solved, chunks }: &mut Workspace,
) -> Result<Vec<Symbols>> {
    let from = std::array::from_fn(|input| inputs[input].0);
    solved.take_if(|(known, _)| *known != from);
    let (_, decoder) = solved.get_or_insert_with(|| (from, Decoder::new(from)));
    let (recipe, directory) = (decoder.recipe(target), shape.directory()?);
    let column = |(place, &column)| {
        let picks = Pick::of(column, &directory, shape.zones(), want.rows.as_ref(), want.strings);
        let mut lanes: [Packed; 3] = Default::default();
        for ((lane, pick), part) in lanes.iter_mut().zip(picks).zip(Part::ALL) {
            let of = |input: usize| -> &Packed { Symbols::part(&inputs[input].1[place], part) };
            if (0..inputs.len()).all(|input| of(input).is_zero()) {
                continue;
            }
            let ten = std::array::from_fn(of);
            if let Some((position, _)) = inputs.get(DATA) {
                let implied =
                    Packed::encode(&combine(&decoder.recipe(*position), ten, pick.count(), chunks)?);
                if !(implied.is_zero() && of(DATA).is_zero()) && implied != *of(DATA) {
                    return Err(ReadError::Inconsistent);
                }
            }
            *lane = pick.spread(&combine(&recipe, ten, pick.count(), chunks)?);
        }
        Ok(Symbols::new(lanes))
    };
    want.columns.iter().enumerate().map(column).collect()
}

fn combine(
    recipe: &Recipe,
    lanes: [&Packed; DATA],
    len: usize,
    chunks: &mut [Vec<i64>; DATA],
) -> Result<Vec<i64>> {
    if lanes.iter().any(|lane| !lane.is_zero() && lane.len() != len) {
        return Err(ReadError::Inconsistent);
    }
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
