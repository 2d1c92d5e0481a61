//! Joins a log to the networks of a look-up table, which may be a full routing table.
//!
//! The table is never whole at the root. Its rows pass a page at a time into one map of prefixes, and a map for each column that
//! is read, by the prefix's number. The root remembers those until the table changes. Every layer and every spelling of
//! the test uses the same maps: layer `n` is an address's `n`th match, from the narrowest.

use std::cmp::Ordering;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use aggregate::{Finished, Scatter};
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, DynComparator, UInt32Array, make_comparator, new_empty_array,
};
use arrow::compute::{SortOptions, concat, filter, take};
use expr::{
    Error, Expr, Literal, Map, Op, PrefixList, Result, Sought, Subnet, ValueType, checkpoint, comparable,
    conform, holds,
};
use futures::FutureExt;
use layout::ColumnId;

use super::condition::{Condition, Span, inside};
use super::layers::{MAX_BRANCHES, too_many_matches, with_right_side};
use super::union::{Branch, compute};
use super::{JoinKind, Layered, each, inner_or_left, test};
use crate::lookup::{Selection, fold_lookup};

const ROWS_AT_ONCE: usize = 8192;

#[derive(Clone, PartialEq)]
pub struct Networks {
    rows: Selection,
    /// Like those of `rows`, it reads the look-up table's columns.
    subnet: Expr,
    /// It reads the left side, which has `width` columns.
    address: Expr,
    width: usize,
    sought: Sought,
    /// The other conjuncts of the join's condition.
    rest: Vec<Expr>,
    kind: JoinKind,
}

impl Networks {
    /// `None` unless the join searches by a subnet alone, and keeps no unmatched row of the table.
    pub fn new(rows: Selection, kind: JoinKind, width: usize, on: &[Expr]) -> Option<Self> {
        let Condition { keys, within: Some((mut address, Span::Subnet(subnet))), mut rest, is_implied } =
            Condition::new(on, width).ok()?
        else {
            return None;
        };
        let mut sought = Sought::Host;
        if is_implied {
            let test = rest.remove(rest.iter().position(|test| inside(test, width).is_some())?);
            let (inner, how, _) =
                inside(&test, width).filter(|(inner, ..)| rest.is_empty() || !inner.can_fail())?;
            (address, sought) =
                (inner.clone(), if inner.ty.is_address() { Sought::Inet(how) } else { Sought::Text(how) });
        }
        let fits = match kind {
            JoinKind::Inner | JoinKind::Left => true,
            JoinKind::First => rest.is_empty(),
            JoinKind::Right | JoinKind::Full => false,
        };
        let columns =
            [vec![Expr::literal(ValueType::Boolean, Literal::Null); width], rows.columns.clone()].concat();
        let subnet = subnet.substitute(&columns).ok().filter(|_| fits && keys.is_empty())?;
        Some(Self { rows, subnet, address, width, sought, rest, kind })
    }

    /// `read` has the columns of the join that anything after it reads.
    pub(super) async fn join(
        self,
        before: Vec<Branch>,
        read: &[ColumnId],
        scatter: &dyn Scatter,
    ) -> Result<Vec<Branch>> {
        let mut places = Vec::from_iter(self.rest.iter().flat_map(Expr::columns).chain(read.iter().copied()));
        places.sort_unstable();
        places.dedup();
        let places = Vec::from_iter(places.iter().filter_map(|id| usize::from(id.0).checked_sub(self.width)));
        let places = Vec::from_iter(places.into_iter().filter(|&place| place < self.rows.columns.len()));
        let only_first = self.kind == JoinKind::First;
        let recipe = Recipe {
            filter: self.rows.filter.clone(),
            subnet: self.subnet.clone(),
            order: if only_first { self.rows.order.clone() } else { Vec::new() },
            values: places.iter().map(|&place| self.rows.columns[place].clone()).collect(),
            only_first,
        };
        let (table, name) = (self.rows.table.clone(), recipe.name());
        let make = async {
            let columns = recipe.columns();
            let gathered = Gathered {
                columns: columns.clone(),
                kept: vec![Vec::new(); recipe.kept().count()],
                v4: Vec::new(),
                v6: Vec::new(),
                rows: 0,
                recipe,
            };
            let gathered = fold_lookup(&table, &columns, scatter, gathered, Gathered::add).await?;
            compute(scatter, move || gathered.finish()).await
        };
        let maps = scatter.maps_of_lookup(&table, name, make.boxed()).await?;
        let join = move || {
            let (prefixes, columns) = maps.split_first().ok_or(Error::Mismatch)?;
            let depth = prefixes.depth_of_prefixes().ok_or(Error::Mismatch)?;
            if !only_first && before.len() * depth > MAX_BRANCHES {
                return Err(too_many_matches());
            }
            let layers =
                Matches { join: &self, prefixes, depth, columns: places.into_iter().zip(columns).collect() };
            each(&before, |branch| {
                if only_first { layers.first(branch) } else { inner_or_left(branch, self.kind, &layers) }
            })
        };
        compute(scatter, join).await
    }
}

/// All that decides the maps, besides the table's rows.
struct Recipe {
    filter: Vec<Expr>,
    subnet: Expr,
    order: Vec<(Expr, SortOptions)>,
    values: Vec<Expr>,
    /// Whether each prefix gets the values of the first row, in that order, among its own and those that hold it.
    only_first: bool,
}

impl Recipe {
    fn name(&self) -> Vec<u8> {
        let order =
            Vec::from_iter(self.order.iter().map(|(key, how)| (key, how.descending, how.nulls_first)));
        postcard::to_stdvec(&(&self.filter, &self.subnet, order, &self.values, self.only_first))
            .expect("it is plain data")
    }

    /// What is kept of each row, and how it sorts. The values settle ties, so that the maps do not depend on how the rows were paged.
    fn kept(&self) -> impl Iterator<Item = (&Expr, SortOptions)> {
        let order = self.order.iter().map(|(key, how)| (key, *how));
        order.chain(
            self.values.iter().map(|value| (value, SortOptions { descending: false, nulls_first: false })),
        )
    }

    /// Those of the table that it reads. There is at least one.
    fn columns(&self) -> Vec<ColumnId> {
        let exprs = self.filter.iter().chain([&self.subnet]).chain(self.kept().map(|(expr, _)| expr));
        let columns = std::collections::BTreeSet::from_iter(exprs.flat_map(Expr::columns));
        if columns.is_empty() { vec![ColumnId(0)] } else { columns.into_iter().collect() }
    }
}

/// The rows so far.
struct Gathered {
    recipe: Recipe,
    /// Those of a page.
    columns: Vec<ColumnId>,
    /// For each of [`Recipe::kept`], its values in pieces.
    kept: Vec<Vec<ArrayRef>>,
    /// Each network's first address, its bits, and its row.
    v4: Vec<(Ipv4Addr, u8, u32)>,
    v6: Vec<(Ipv6Addr, u8, u32)>,
    rows: u32,
}

impl Gathered {
    fn add(&mut self, page: Finished) -> Result<()> {
        // The lists may double.
        checkpoint(
            size_of_val(&self.v4[..])
                + size_of_val(&self.v6[..])
                + page.rows * size_of::<(Ipv6Addr, u8, u32)>(),
        )?;
        let width = self.columns.last().map_or(0, |last| last.0 + 1);
        for first in (0..page.rows).step_by(ROWS_AT_ONCE) {
            // Any column will do in the place of one that is not read.
            let column = |id| &page.columns[self.columns.binary_search(&ColumnId(id)).unwrap_or(0)];
            let mut columns = Vec::from_iter(
                (0..width).map(|id| column(id).slice(first, ROWS_AT_ONCE.min(page.rows - first))),
            );
            for test in &self.recipe.filter {
                let truths = test.evaluate(&columns, columns[0].len())?;
                let passes = BooleanArray::from(holds(truths.as_boolean_opt().ok_or(Error::Mismatch)?));
                columns = columns.iter().map(|column| filter(column, &passes)).collect::<Result<_, _>>()?;
            }
            self.add_rows(&columns)?;
        }
        Ok(())
    }

    fn add_rows(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let value = |expr: &Expr| conform(&expr.evaluate(columns, columns[0].len())?, expr.ty);
        for ((expr, _), pieces) in self.recipe.kept().zip(&mut self.kept) {
            let piece = value(expr)?;
            checkpoint(piece.to_data().get_slice_memory_size()?)?;
            pieces.push(piece);
        }
        for subnet in value(&self.recipe.subnet)?.as_string_opt::<i32>().ok_or(Error::Mismatch)? {
            match subnet.map(str::parse::<Subnet>).transpose()?.map(|subnet| (subnet.ends().0, subnet.bits()))
            {
                Some((IpAddr::V4(first), bits)) => self.v4.push((first, bits, self.rows)),
                Some((IpAddr::V6(first), bits)) => self.v6.push((first, bits, self.rows)),
                None => {}
            }
            self.rows += 1;
        }
        Ok(())
    }

    /// The map of the prefixes, and then those of the values.
    fn finish(self) -> Result<Vec<Map>> {
        let Self { recipe, kept, mut v4, mut v6, .. } = self;
        let whole = |(pieces, (expr, _)): (Vec<ArrayRef>, (&Expr, _))| {
            checkpoint(
                pieces.iter().map(|piece| piece.to_data().get_slice_memory_size()).sum::<Result<_, _>>()?,
            )?;
            let none = new_empty_array(&expr.ty.physical());
            Ok(concat(&Vec::from_iter(pieces.iter().chain([&none]).map(AsRef::as_ref)))?)
        };
        let mut kept = kept.into_iter().zip(recipe.kept()).map(whole).collect::<Result<Vec<_>>>()?;
        let comparator = |(place, (array, (_, how))): (usize, (&ArrayRef, _))| {
            // Values that are equal and not alike, as 0 and -0 are, must not tie.
            let array = if place < recipe.order.len() { comparable(array)? } else { Arc::clone(array) };
            Ok(make_comparator(&array, &array, how)?)
        };
        let comparators = kept
            .iter()
            .zip(recipe.kept())
            .enumerate()
            .map(comparator)
            .collect::<Result<Vec<DynComparator>>>()?;
        let compare = |a: u32, b: u32| {
            comparators
                .iter()
                .map(|compare| compare(a as usize, b as usize))
                .find(|it| it.is_ne())
                .unwrap_or(Ordering::Equal)
        };
        v4.sort_unstable_by(|a, b| {
            (a.0.to_bits(), a.1).cmp(&(b.0.to_bits(), b.1)).then_with(|| compare(a.2, b.2))
        });
        v6.sort_unstable_by(|a, b| {
            (a.0.to_bits(), a.1).cmp(&(b.0.to_bits(), b.1)).then_with(|| compare(a.2, b.2))
        });
        checkpoint((v4.len() + v6.len()) * 2 * size_of::<u32>())?;
        let (mut list, mut rows, mut last_two) =
            (PrefixList::default(), Vec::with_capacity(v4.len() + v6.len()), [None; 2]);
        let v4 = v4.into_iter().map(|(first, bits, row)| (IpAddr::V4(first), bits, row));
        for (first, bits, row) in v4.chain(v6.into_iter().map(|(first, bits, row)| (first.into(), bits, row)))
        {
            // The first of equal networks gives the values, and a second shows that there are several.
            if recipe.only_first && last_two[0] == Some((first, bits)) {
                continue;
            }
            last_two = [last_two[1], Some((first, bits))];
            let of_parent =
                list.push(first, bits).filter(|_| recipe.only_first).map(|parent| rows[parent as usize]);
            rows.push(of_parent.filter(|&other| compare(other, row).is_lt()).unwrap_or(row));
        }
        drop(comparators);
        kept.drain(..recipe.order.len());
        let (rows, mut maps) = (UInt32Array::from(rows), vec![list.finish()]);
        for values in kept {
            let texts = values.as_string_opt::<i32>();
            let length =
                |&row: &u32| texts.map_or(0, |texts| texts.value(row as usize).len()) + size_of::<u64>();
            checkpoint(rows.values().iter().map(length).sum())?;
            let in_order = take(&values, &rows, None)?;
            drop(values);
            maps.push(Map::of_column(&in_order)?);
        }
        maps.iter().try_for_each(|map| map.packed_bytes().map(drop))?;
        Ok(maps)
    }
}

struct Matches<'a> {
    join: &'a Networks,
    prefixes: &'a Map,
    depth: usize,
    /// Those that are read, by their places in the right side.
    columns: Vec<(usize, &'a Map)>,
}

impl Matches<'_> {
    /// The number of a row's network in this layer, or NULL.
    fn number(&self, layer: usize) -> Expr {
        if layer >= self.depth {
            return Expr::literal(ValueType::BigInt, Literal::Null);
        }
        let number = |number: usize| Expr::literal(ValueType::BigInt, Literal::Number(number as i128));
        let key = vec![self.join.address.clone(), number(self.join.sought.code()), number(layer)];
        Expr::apply(ValueType::BigInt, Op::Lookup(self.prefixes.clone()), key)
    }

    fn has_candidate(&self, layer: usize) -> Expr {
        test(Op::IsNull, vec![self.number(layer)]).negated_if(true)
    }

    /// See [`JoinKind::First`].
    fn first(&self, branch: &Branch) -> Result<Vec<Branch>> {
        Ok(vec![
            branch
                .extended(&[self.columns(0)?, vec![self.has_candidate(0), self.has_candidate(1)]].concat())?,
        ])
    }
}

impl Layered for Matches<'_> {
    fn len(&self) -> usize {
        self.depth.max(1)
    }

    fn index_decides(&self) -> bool {
        self.join.rest.is_empty()
    }

    fn columns(&self, layer: usize) -> Result<Vec<Expr>> {
        let column =
            |(place, column): (usize, &Expr)| match self.columns.iter().find(|(read, _)| *read == place) {
                Some((_, map)) if layer < self.depth => {
                    Expr::apply(column.ty, Op::Lookup(Map::clone(map)), vec![self.number(layer)])
                }
                _ => Expr::literal(column.ty, Literal::Null),
            };
        Ok(self.join.rows.columns.iter().enumerate().map(column).collect())
    }

    fn conjuncts(&self, layer: usize) -> Result<Vec<Expr>> {
        let theirs = self.columns(layer)?;
        let rest = self.join.rest.iter().map(|conjunct| with_right_side(conjunct, self.join.width, &theirs));
        Ok([self.has_candidate(layer)].into_iter().chain(rest).collect())
    }
}
