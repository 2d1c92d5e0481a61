//! Joins a log to small tables under an aggregate, without moving any row of the log.
//!
//! If each row of the log meets at most one row of the other side, the join is only more columns, each a function of the
//! log's join keys. Those functions are written into the job as [maps](expr::Map). So every aggregate works on a
//! join, and a rollup that has the join keys serves it.
//!
//! Otherwise the other side is cut into [`layers`], of which that is true. The join is then a union of *branches*, each a
//! job of its own, whose replies merge as those of different cells do ([`union`]).
//!
//! A join by subnet to a look-up table has maps of its own, which are far smaller ([`networks`]).

mod condition;
mod layers;
mod networks;
mod split;
mod union;

use std::sync::Arc;

use aggregate::{Aggregate, Aggregation, Function, Scatter, Wanted};
use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use expr::{Comparison, Error, Expr, Literal, Node, Op, Result, ValueType};
use layout::{ColumnId, Table};

use self::layers::{Layers, MAX_BRANCHES, Other, too_many_matches};
pub use self::networks::Networks;
use self::union::{Branch, Source, Union, compute};

/// The rows so far, which at first are the log's, are the left side.
#[derive(Clone, PartialEq)]
pub struct Join {
    /// Which of the rows so far take part.
    pub filter: Vec<Expr>,
    /// What they bring to the join. Its result has these columns, and then those of `other`.
    pub columns: Vec<Expr>,
    pub kind: JoinKind,
    pub other: Vec<ArrayRef>,
    /// Conjuncts over the columns of both sides.
    pub on: Vec<Expr>,
    /// If it is set, `other` has no rows and is not used.
    pub networks: Option<Networks>,
}

/// The right side of a join, in layers. Its expressions read the columns of the left side.
trait Layered {
    /// There is at least one, which may be empty.
    fn len(&self) -> usize;

    /// Whether every candidate is a match.
    fn index_decides(&self) -> bool;

    /// The columns of a row's candidate in this layer, or NULLs.
    fn columns(&self, layer: usize) -> Result<Vec<Expr>>;

    /// The tests that a row passes if it has a match in this layer.
    fn conjuncts(&self, layer: usize) -> Result<Vec<Expr>>;

    /// The same, perhaps with ranges by which zones can be skipped.
    fn tests(&self, layer: usize) -> Result<Vec<Expr>> {
        self.conjuncts(layer)
    }

    /// Whether a row has a match in this layer. It is never NULL.
    fn matches(&self, layer: usize) -> Result<Expr> {
        let truth = Expr::literal(ValueType::Boolean, Literal::Number(1));
        let holds = |conjunct| test(Op::Compare(Comparison::NotDistinct), vec![conjunct, truth.clone()]);
        Ok(test(Op::And, self.conjuncts(layer)?.into_iter().map(holds).collect()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
    /// A left join with only the first row of `other` that matches, which is what a subquery needs. Two more columns
    /// say whether any row matches, and whether several do.
    First,
}

/// The aggregation's expressions read the columns of the last join, and not the table's. Gives what is left of it, and the
/// scatter to run that on.
pub async fn open_join<'a>(
    aggregation: &Aggregation,
    table: &Arc<Table>,
    joins: Vec<Join>,
    scatter: &'a dyn Scatter,
) -> Result<(Aggregation, Box<dyn Scatter + 'a>)> {
    let mut branches = vec![Branch::of_log(table)];
    let measured = aggregation.aggregates.iter().flat_map(|it| it.argument.iter().chain(&it.filter));
    let at_last =
        aggregation.filter.iter().chain(&aggregation.keys).chain(measured).flat_map(Expr::columns).collect();
    let by_join = |join: &Join| join.filter.iter().chain(&join.columns).flat_map(Expr::columns).collect();
    let read_after: Vec<Vec<_>> = joins.iter().skip(1).map(by_join).chain([at_last]).collect();
    for (join, read) in joins.into_iter().zip(read_after) {
        branches = join.apply(branches, &read, table, scatter).await?;
    }
    Union::open(branches, aggregation.clone(), table, scatter).await
}

/// The shape of what the peers will be asked, for `EXPLAIN`. Each join's other side need only be a row of NULLs.
pub fn outline_on_join(aggregation: &Aggregation, table: &Table, joins: &[Join]) -> Option<Aggregation> {
    let mut branch = Branch::of_log(table);
    for Join { filter, columns, kind, other, on, .. } in joins {
        let layers = Layers::outline(Other::new(other).ok()?, columns.len(), on)?;
        let before = branch.filtered(filter).and_then(|branch| branch.projected(columns)).ok()?;
        branch = joined(&before, *kind, &layers).ok()?.pop()?;
    }
    let aggregate = |Aggregate { function, argument, filter }: &Aggregate| {
        let argument = branch.argument(argument, *function == Function::Count, table).ok()?;
        Some(Aggregate { function: *function, argument, filter: branch.optional(filter).ok()? })
    };
    Some(Aggregation {
        filter: branch.filtered(&aggregation.filter).ok()?.filter,
        keys: Expr::substitute_all(&aggregation.keys, &branch.columns).ok()?,
        aggregates: aggregation.aggregates.iter().map(aggregate).collect::<Option<_>>()?,
        ..aggregation.clone()
    })
}

impl Join {
    /// `read` has the columns of its result that anything after it reads.
    async fn apply(
        self,
        before: Vec<Branch>,
        read: &[ColumnId],
        table: &Arc<Table>,
        scatter: &dyn Scatter,
    ) -> Result<Vec<Branch>> {
        let Self { filter, columns, kind, other, on, networks } = self;
        let nulls: Vec<_> = columns.iter().map(|column| Expr::literal(column.ty, Literal::Null)).collect();
        let width = columns.len();
        let project =
            move || before.iter().map(|branch| branch.filtered(&filter)?.projected(&columns)).collect();
        if let Some(networks) = networks {
            return networks.join(compute(scatter, project).await?, read, scatter).await;
        }
        let prepare = move || {
            let layers = Layers::new(Other::new(&other)?, width, &on, kind == JoinKind::First)?;
            let before: Vec<Branch> = project()?;
            if before.len() * if kind == JoinKind::First { 1 } else { layers.len() } > MAX_BRANCHES {
                return Err(too_many_matches());
            }
            Ok((each(&before, |branch| joined(branch, kind, &layers))?, before, layers))
        };
        let (mut branches, before, layers) = compute(scatter, prepare).await?;
        if matches!(kind, JoinKind::Right | JoinKind::Full) {
            branches.push(unmatched(before, nulls, layers, table, scatter).await?);
        }
        Ok(branches)
    }
}

fn each(before: &[Branch], after: impl Fn(&Branch) -> Result<Vec<Branch>>) -> Result<Vec<Branch>> {
    Ok(before.iter().map(after).collect::<Result<Vec<_>>>()?.concat())
}

fn joined(branch: &Branch, kind: JoinKind, layers: &Layers) -> Result<Vec<Branch>> {
    if kind == JoinKind::First {
        Ok(vec![first(branch, layers)?])
    } else {
        inner_or_left(branch, kind, layers)
    }
}

/// All the rows of a join that have a left side.
fn inner_or_left(branch: &Branch, kind: JoinKind, layers: &impl Layered) -> Result<Vec<Branch>> {
    match kind {
        JoinKind::Left | JoinKind::Full => {
            Ok([vec![first_or_none(branch, layers)?], inner(branch, layers, 1)?].concat())
        }
        _ => inner(branch, layers, 0),
    }
}

/// The pairs that match, from one layer on.
fn inner(branch: &Branch, layers: &impl Layered, from: usize) -> Result<Vec<Branch>> {
    let of_layer = |layer| branch.filtered(&layers.tests(layer)?)?.extended(&layers.columns(layer)?);
    (from..layers.len()).map(of_layer).collect()
}

/// The rows that match in the first layer, and those that match in none.
fn first_or_none(branch: &Branch, layers: &impl Layered) -> Result<Branch> {
    let (matches, mut columns) = (layers.matches(0)?, layers.columns(0)?);
    if !layers.index_decides() {
        columns = columns.into_iter().map(|column| only_if(matches.clone(), column)).collect();
    }
    let later = (1..layers.len()).map(|layer| layers.matches(layer)).collect::<Result<Vec<_>>>()?;
    let tests = match later.is_empty() {
        true => Vec::new(),
        false => vec![test(Op::Or, vec![matches, test(Op::Not, vec![test(Op::Or, later)])])],
    };
    branch.filtered(&tests)?.extended(&columns)
}

fn first(branch: &Branch, layers: &Layers) -> Result<Branch> {
    let matches = (0..layers.len()).map(|layer| layers.matches(layer)).collect::<Result<Vec<_>>>()?;
    let any = test(Op::Or, matches.clone());
    if layers.len() == 1 && layers.index_decides() {
        let several = Expr::literal(ValueType::Boolean, Literal::Number(0));
        return branch.extended(&[layers.columns(0)?, vec![any, several]].concat());
    }
    let number = |(layer, matches)| Ok(only_if(matches, layers.row_number(layer)?));
    let numbers = matches.into_iter().enumerate().map(number).collect::<Result<Vec<_>>>()?;
    let [least, greatest] = [Comparison::Less, Comparison::Greater]
        .map(|how| Expr::apply(ValueType::BigInt, Op::Extreme(how), numbers.clone()));
    let columns = layers.other.columns_at(&least)?;
    let several = test(Op::Compare(Comparison::Distinct), vec![least, greatest]);
    branch.extended(&[columns, vec![any, several]].concat())
}

/// The rows of the other side that no row matches, beside `nulls`. It takes a round of its own to learn which they are.
async fn unmatched(
    before: Vec<Branch>,
    nulls: Vec<Expr>,
    layers: Layers,
    table: &Arc<Table>,
    scatter: &dyn Scatter,
) -> Result<Branch> {
    let number = Expr { ty: ValueType::BigInt, node: Node::Column(ColumnId(0)) };
    let (mut is_matched, key) = (vec![false; layers.other.rows()], number.clone());
    let prepare = move || {
        let numbers = |branch: &Branch| {
            let of_layer =
                |layer| branch.filtered(&layers.tests(layer)?)?.projected(&[layers.row_number(layer)?]);
            (0..layers.len()).map(of_layer).collect()
        };
        Ok((each(&before, numbers)?, layers.other.columns_at(&number)?))
    };
    let (numbers, columns) = compute(scatter, prepare).await?;
    let aggregates = vec![Aggregate { function: Function::Count, argument: None, filter: None }];
    let distinct = Aggregation {
        table: table.id,
        filter: Vec::new(),
        keys: vec![key],
        aggregates,
        wanted: Wanted::default(),
    };
    let (distinct, union) = Union::open(numbers, distinct, table, scatter).await?;
    let matched = distinct.run(&*union).await?;
    for &row in matched.columns[0].as_primitive_opt::<Int64Type>().ok_or(Error::Mismatch)?.values() {
        *is_matched.get_mut(row as usize).ok_or(Error::Mismatch)? = true;
    }
    // They are here twice while they are collected.
    scatter.make_room(2 * size_of::<i64>() * is_matched.len().saturating_sub(matched.rows))?;
    let rows = (0..).zip(is_matched).filter(|&(_, is_matched)| !is_matched).map(|(row, _)| row);
    Ok(Branch {
        source: Source::Numbers(rows.collect()),
        filter: Vec::new(),
        columns: [nulls, columns].concat(),
    })
}

fn test(op: Op, operands: Vec<Expr>) -> Expr {
    Expr::apply(ValueType::Boolean, op, operands)
}

fn only_if(condition: Expr, value: Expr) -> Expr {
    let ty = value.ty;
    Expr::apply(ty, Op::Case, vec![condition, value, Expr::literal(ty, Literal::Null)])
}
