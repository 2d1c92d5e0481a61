//! Cuts the right side of a join into layers, in each of which a row of the left side has at most one candidate.
//!
//! Each row covers an interval of keys: one key, a range, or a subnet. No two intervals of a layer overlap. So a table
//! whose keys are unique is one layer, and nested networks are as many as they are deep. If the condition has nothing
//! that an index can decide, every row covers the empty key, and is a layer by itself.

use std::sync::Arc;

use aggregate::Job;
use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, BooleanArray, Int64Array, UInt32Array,
};
use arrow::compute::concat;
use expr::words::Words;
use expr::{
    Comparison, Error, Expr, Index, KeyColumns, Literal, Map, Node, Op, Result, Search, Subnet, ValueType,
    checkpoint, conform, push_address,
};
use layout::{ColumnId, TableId};

use super::condition::{Condition, Span};
use super::{Layered, test};

/// Each is a scan of the log.
pub(super) const MAX_BRANCHES: usize = 64;

/// An expression is evaluated for so many rows at a time, since nothing weighs the values that it makes on the way.
const ROWS_AT_ONCE: usize = 8192;

pub(super) fn too_many_matches() -> Error {
    Error::Unsupported(format!(
        "a join in which one row of a log may meet more than {MAX_BRANCHES} others, unless the log is aggregated first,"
    ))
}

/// The right side's columns, each in the physical form of its type.
pub(super) struct Other(Vec<(ValueType, ArrayRef)>);

impl Other {
    pub fn new(columns: &[ArrayRef]) -> Result<Self> {
        assert!(!columns.is_empty(), "rows are counted by their columns");
        let typed = |array: &ArrayRef| {
            let ty = ValueType::from_arrow(array.data_type())?;
            checkpoint(array.len() * size_of::<i64>())?;
            Ok((ty, conform(array, ty)?))
        };
        columns.iter().map(typed).collect::<Result<_>>().map(Self)
    }

    pub fn rows(&self) -> usize {
        self.0[0].1.len()
    }

    fn row_numbers(&self) -> Result<ArrayRef> {
        checkpoint(self.rows() * size_of::<i64>())?;
        Ok(Arc::new(Int64Array::from_iter_values(0..self.rows() as i64)))
    }

    /// Its columns, in the row that has this number.
    pub fn columns_at(&self, number: &Expr) -> Result<Vec<Expr>> {
        let bounds = keys_of(&[self.row_numbers()?], self.rows())?;
        checkpoint(self.rows() * size_of::<u32>())?;
        let layer =
            Layer { index: Index { search: Search::Equal, bounds }, rows: (0..self.rows() as u32).collect() };
        self.0.iter().map(|(ty, values)| layer.lookup(vec![number.clone()], *ty, values)).collect()
    }

    /// For an expression in which its columns come after `width` others.
    fn evaluate(&self, expr: &Expr, width: usize) -> Result<ArrayRef> {
        let is_integer = expr.ty.is_integer() && expr.unwidened().ty.is_integer();
        if let Some(column) = if is_integer { expr.unwidened() } else { expr }.as_column() {
            return Ok(self.0[usize::from(column.0) - width].1.clone());
        }
        let unread = std::iter::repeat_n(&self.0[0].1, width);
        let (columns, mut bytes) = (unread.chain(self.0.iter().map(|(_, values)| values)), 0);
        let part = |first: usize| {
            let rows = ROWS_AT_ONCE.min(self.rows() - first);
            let columns: Vec<_> = columns.clone().map(|column| column.slice(first, rows)).collect();
            let part = conform(&expr.evaluate(&columns, rows)?, expr.ty)?;
            let more = part.to_data().get_slice_memory_size()?;
            bytes += more;
            checkpoint(more).map(|()| part)
        };
        let parts = (0..self.rows().max(1)).step_by(ROWS_AT_ONCE).map(part).collect::<Result<Vec<_>>>()?;
        checkpoint(bytes)?;
        Ok(concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?)
    }
}

struct Layer {
    index: Index,
    /// The row of each of the index's entries.
    rows: UInt32Array,
}

impl Layer {
    fn lookup(&self, key: Vec<Expr>, ty: ValueType, values: &ArrayRef) -> Result<Expr> {
        if !key.is_empty() && !self.rows.is_empty() {
            let map = Map::new(self.index.clone(), self.rows.clone(), values.clone());
            return Ok(Expr::apply(ty, Op::Lookup(map), key));
        }
        let Some(&row) = self.rows.values().first() else { return Ok(Expr::literal(ty, Literal::Null)) };
        Ok(Expr { ty, ..Expr::constant(values, row)? })
    }
}

/// Its expressions read the columns of the left side.
pub(super) struct Layers {
    pub other: Other,
    width: usize,
    condition: Condition,
    /// For each part of the key, its least and its greatest value in each row.
    ends: Vec<[ArrayRef; 2]>,
    /// There is at least one, which may be empty.
    layers: Vec<Layer>,
}

impl Layers {
    /// The left side has `width` columns. If `two_suffice`, a row's matches after its second may be left out.
    pub fn new(other: Other, width: usize, on: &[Expr], two_suffice: bool) -> Result<Self> {
        let condition = Condition::new(on, width)?;
        let of = |expr: &Expr| other.evaluate(expr, width);
        let keys = condition.keys.iter().map(|(_, right)| of(right)).collect::<Result<Vec<_>>>()?;
        let mut ends: Vec<_> = keys.iter().map(|key| [key.clone(), key.clone()]).collect();
        let with = |last: &ArrayRef| keys_of(&[&keys[..], std::slice::from_ref(last)].concat(), other.rows());
        let (starts, stops) = match &condition.within {
            None => (keys_of(&keys, other.rows())?, None),
            Some((_, Span::Subnet(subnet))) => {
                let (starts, stops) = of_subnets(&keys_of(&keys, other.rows())?, &of(subnet)?)?;
                (starts, Some(stops))
            }
            Some((_, Span::Between(low, high))) => {
                let [lows, highs] = [of(&low.value)?, of(&high.value)?];
                let (starts, stops) = (with(&lows)?, with(&highs)?);
                ends.push([lows, highs]);
                (
                    if low.is_included { starts } else { past(&starts)? },
                    Some(if high.is_included { past(&stops)? } else { stops }),
                )
            }
        };
        let two_suffice = two_suffice && condition.within.is_none() && condition.rest.is_empty();
        let layer = |rows: Vec<u32>| {
            let of_row =
                |&row: &u32| [&starts].into_iter().chain(&stops).map(move |ends| ends.value(row as usize));
            let each = || rows.iter().flat_map(of_row);
            let mut bounds = builder(each().count(), each().map(<[u8]>::len).sum())?;
            each().for_each(|bound| bounds.append_value(bound));
            Ok(Layer {
                index: Index { search: condition.search(), bounds: bounds.finish() },
                rows: rows.into(),
            })
        };
        let layers =
            deal(&starts, stops.as_ref(), two_suffice)?.into_iter().map(layer).collect::<Result<_>>()?;
        Ok(Self { other, width, condition, ends, layers })
    }

    /// One layer, whose maps have the right keys and types, and mean nothing. `None` if they would have no keys.
    pub fn outline(other: Other, width: usize, on: &[Expr]) -> Option<Self> {
        let condition = Condition::new(on, width).ok()?;
        let index = Index { search: Search::Equal, bounds: BinaryArray::from_iter_values([[]]) };
        let layers = vec![Layer { index, rows: vec![0].into() }];
        (!condition.sought().is_empty()).then_some(Self { other, width, condition, ends: Vec::new(), layers })
    }

    pub fn row_number(&self, layer: usize) -> Result<Expr> {
        self.lookup(layer, ValueType::BigInt, &self.other.row_numbers()?)
    }

    fn lookup(&self, layer: usize, ty: ValueType, values: &ArrayRef) -> Result<Expr> {
        self.layers[layer].lookup(self.condition.sought(), ty, values)
    }
}

impl Layered for Layers {
    fn len(&self) -> usize {
        self.layers.len()
    }

    fn index_decides(&self) -> bool {
        self.condition.rest.is_empty()
    }

    fn columns(&self, layer: usize) -> Result<Vec<Expr>> {
        self.other.0.iter().map(|(ty, values)| self.lookup(layer, *ty, values)).collect()
    }

    fn tests(&self, layer: usize) -> Result<Vec<Expr>> {
        let ranges = self.condition.sought().into_iter().zip(&self.ends);
        let ranges = ranges.filter_map(|(sought, ends)| range(&sought, ends, &self.layers[layer].rows));
        Ok(ranges.flatten().chain(self.conjuncts(layer)?).collect())
    }

    fn conjuncts(&self, layer: usize) -> Result<Vec<Expr>> {
        let truths: ArrayRef = Arc::new(BooleanArray::from(vec![true; self.other.rows()]));
        let has_candidate = self.lookup(layer, ValueType::Boolean, &truths)?;
        let theirs = self.columns(layer)?;
        let shifted = |conjunct: &Expr| with_right_side(conjunct, self.width, &theirs);
        Ok([has_candidate].into_iter().chain(self.condition.rest.iter().map(shifted)).collect())
    }
}

/// Writes in the columns from `width` on.
pub(super) fn with_right_side(expr: &Expr, width: usize, columns: &[Expr]) -> Expr {
    match &expr.node {
        &Node::Column(ColumnId(id)) if let Some(place) = usize::from(id).checked_sub(width) => {
            columns[place].clone()
        }
        Node::Apply(op, operands) => {
            let operands = operands.iter().map(|operand| with_right_side(operand, width, columns));
            Expr::apply(expr.ty, op.clone(), operands.collect())
        }
        _ => expr.clone(),
    }
}

/// That `sought` is between the least and the greatest of these rows' ends, if that is a range of a column.
fn range(sought: &Expr, [lows, highs]: &[ArrayRef; 2], rows: &UInt32Array) -> Option<[Expr; 2]> {
    let end = |how, values: &ArrayRef, outer: fn(i64, i64) -> i64| {
        let words = Words::of_array(values).ok().filter(|_| sought.ty.is_integer_like())?;
        let end = rows.values().iter().map(|&row| words.values[row as usize]).reduce(outer)?;
        Some(test(
            Op::Compare(how),
            vec![sought.clone(), Expr::literal(sought.ty, Literal::Number(end.into()))],
        ))
    };
    let tests = [end(Comparison::AtLeast, lows, i64::min)?, end(Comparison::AtMost, highs, i64::max)?];
    Job::new(TableId(0), &tests, Vec::new(), Vec::new()).filters.is_empty().then_some(tests)
}

/// With just the room for so many keys, of so many bytes in all.
fn builder(keys: usize, bytes: usize) -> Result<BinaryBuilder> {
    checkpoint(keys * size_of::<i32>() + bytes)?;
    Ok(BinaryBuilder::with_capacity(keys, bytes))
}

fn keys_of(columns: &[ArrayRef], rows: usize) -> Result<BinaryArray> {
    let bytes =
        columns.iter().map(|column| column.to_data().get_slice_memory_size()).sum::<Result<_, _>>()?;
    checkpoint(bytes)?;
    let (columns, mut keys, mut key) = (KeyColumns::new(columns, false)?, builder(rows, bytes)?, Vec::new());
    (0..rows).for_each(|row| keys.append_option(columns.write(row, &mut key).map(|()| &key)));
    Ok(keys.finish())
}

/// For each key, something greater that is less than any greater key.
fn past(keys: &BinaryArray) -> Result<BinaryArray> {
    let mut greater = builder(keys.len(), keys.values().len() + keys.len())?;
    greater.extend(keys.iter().map(|key| key.map(|key| [key, &[0]].concat())));
    Ok(greater.finish())
}

fn of_subnets(keys: &BinaryArray, subnets: &ArrayRef) -> Result<(BinaryArray, BinaryArray)> {
    let subnets = subnets.as_string_opt::<i32>().ok_or(Error::Mismatch)?;
    let (mut firsts, mut lasts) = (BinaryBuilder::new(), BinaryBuilder::new());
    for (key, subnet) in keys.iter().zip(subnets) {
        let (first, last) = subnet.map(str::parse::<Subnet>).transpose()?.map(|subnet| subnet.ends()).unzip();
        for (bounds, address) in [(&mut firsts, first), (&mut lasts, last)] {
            bounds.append_option(key.zip(address).map(|(key, address)| {
                let mut bound = key.to_vec();
                push_address(address, &mut bound);
                bound
            }));
        }
    }
    Ok((firsts.finish(), past(&lasts.finish())?))
}

/// Deals the rows, in the order of their starts, each to the first layer that has ended by then. No fewer layers would do.
/// Without `stops`, each row covers just its start.
fn deal(starts: &BinaryArray, stops: Option<&BinaryArray>, two_suffice: bool) -> Result<Vec<Vec<u32>>> {
    let start = |row: u32| starts.value(row as usize);
    let covers_keys = |&row: &u32| {
        let is_open =
            |stops: &BinaryArray| stops.is_valid(row as usize) && start(row) < stops.value(row as usize);
        starts.is_valid(row as usize) && stops.is_none_or(is_open)
    };
    checkpoint(2 * starts.len() * size_of::<u32>())?;
    let mut rows: Vec<u32> = (0..starts.len() as u32).filter(covers_keys).collect();
    rows.sort_unstable_by_key(|&row| (start(row), row));
    let mut layers = vec![Vec::new()];
    for row in rows {
        let is_before = |&last: &u32| match stops {
            Some(stops) => stops.value(last as usize) <= start(row),
            None => start(last) < start(row),
        };
        let has_ended = |layer: &Vec<u32>| layer.last().is_none_or(is_before);
        match (layers.iter().position(has_ended), layers.len()) {
            (Some(layer), _) => layers[layer].push(row),
            (None, 2) if two_suffice => {}
            (None, MAX_BRANCHES) => return Err(too_many_matches()),
            (None, _) => layers.push(vec![row]),
        }
    }
    Ok(layers)
}
