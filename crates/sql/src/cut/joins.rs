//! Joins under an aggregate: of one log with whatever the root can compute by itself, such as a look-up table.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{self as logical, Expr, JoinType, LogicalPlan, Operator, lit};
use itertools::Itertools;
use layout::{Schema, Type};

use super::{Cutter, Rows, reads_rows};
use crate::above::flatten_inner_joins;
use crate::algebra::{self, columns_read, conjunction, outer_columns};
use crate::gather::{Join, Parts, subquery};
use crate::join::JoinKind;
use crate::typing::{NUMERIC, is_address};

/// Whether all that the test reads, also in its subqueries, is in these schemas.
fn reads_only(test: &Expr, schemas: &[&DFSchema]) -> bool {
    !test.is_volatile()
        && columns_read(test).iter().all(|column| schemas.iter().any(|it| it.has_column(column)))
}

pub(super) fn take_tests(tests: &mut Vec<Expr>, schemas: &[&DFSchema]) -> Vec<Expr> {
    tests.extract_if(.., |test| reads_only(test, schemas)).collect()
}

fn is_correlated(test: &Expr) -> bool {
    let reads_outer =
        |node: &Expr| subquery(node).is_some_and(|inner| !outer_columns(&inner.subquery).is_empty());
    test.exists(|node| Ok(reads_outer(node))).unwrap_or_default()
}

fn is_equality(test: &Expr) -> bool {
    matches!(test, Expr::BinaryExpr(both) if both.op == Operator::Eq)
}

impl Cutter<'_> {
    /// A tree of inner joins and filters. It starts from the log, and goes on to a table that some test links to what it
    /// has so far, since a join with no test pairs every row with every other.
    pub(super) fn inner_joins(&self, plan: &LogicalPlan) -> Result<Rows> {
        let (mut others, mut tests) = (Vec::new(), Vec::new());
        flatten_inner_joins(plan.clone(), &mut others, &mut tests);
        let log = others.remove(others.iter().position(reads_rows).expect("one of them is a log"));
        let mut rows = self.rows(&log)?;
        self.narrow(&mut rows, take_tests(&mut tests, &[log.schema()]))?;
        while !others.is_empty() {
            let linked_by = |wanted: fn(&Expr) -> bool| {
                others.iter().position(|other| {
                    let links = |test| {
                        reads_only(test, &[&rows.output, other.schema()])
                            && !reads_only(test, &[other.schema()])
                    };
                    tests.iter().any(|test| wanted(test) && links(test))
                })
            };
            let other = others.remove(linked_by(is_equality).or_else(|| linked_by(|_| true)).unwrap_or(0));
            let (on, kind) = (take_tests(&mut tests, &[&rows.output, other.schema()]), JoinType::Inner);
            self.join(&mut rows, kind, other, on)?;
        }
        self.narrow(&mut rows, tests)?;
        rows.project(plan.schema());
        Ok(rows)
    }

    pub(super) fn outer_join(&self, join: &logical::Join) -> Result<Rows> {
        let (log, kind, other) = match reads_rows(&join.left) {
            true => (&join.left, join.join_type, &join.right),
            false => (&join.right, join.join_type.swap(), &join.left),
        };
        let mut rows = self.rows(log)?;
        let on = join.filter.clone().map_or_else(Vec::new, split_conjunction_owned);
        self.join(&mut rows, kind, (**other).clone(), on)?;
        rows.project(&join.schema);
        Ok(rows)
    }

    /// A test of one side goes down to that side, unless the join keeps the side's rows that fail it.
    fn join(&self, rows: &mut Rows, kind: JoinType, other: LogicalPlan, mut on: Vec<Expr>) -> Result<()> {
        if matches!(kind, JoinType::Inner | JoinType::Left) && !outer_columns(&other).is_empty() {
            return self.lateral(rows, kind, &other, on);
        }
        if matches!(kind, JoinType::Inner | JoinType::Right) {
            let ours = take_tests(&mut on, &[&rows.output]);
            self.narrow(rows, ours)?;
        }
        let mut on = self.unnest(on, rows)?;
        // A subquery that reads both sides can be answered only once they are joined.
        let must_wait = |test: &mut Expr| {
            kind == JoinType::Inner && is_correlated(test) && !reads_only(test, &[other.schema()])
        };
        let later = on.extract_if(.., must_wait).collect();
        let kind = match kind {
            JoinType::Inner => JoinKind::Inner,
            JoinType::Left => JoinKind::Left,
            JoinType::Right => JoinKind::Right,
            _ => JoinKind::Full,
        };
        rows.join(kind, other, on)?;
        self.narrow(rows, later)
    }

    /// Keeps the rows that pass the tests. Those of an inner join's other side make that side smaller instead.
    pub(super) fn narrow(&self, rows: &mut Rows, tests: Vec<Expr>) -> Result<()> {
        // By join. Each gets one filter, since one for each test would make its plan as deep as they are many.
        let mut theirs = BTreeMap::<usize, Vec<Expr>>::new();
        for test in tests {
            let test = self.unnest(vec![test], rows)?.remove(0);
            let test = self.restate(&test, rows)?;
            let Some(join) = rows.joins.last().filter(|join| join.kind == JoinKind::Inner) else {
                rows.filter.push(test);
                continue;
            };
            let mut tests = split_conjunction_owned(test);
            theirs
                .entry(rows.joins.len() - 1)
                .or_default()
                .extend(take_tests(&mut tests, &[join.other.schema()]));
            rows.filter.extend(tests);
        }
        for (place, tests) in theirs {
            let other = &mut rows.joins[place].other;
            *other = Arc::new(algebra::filter((**other).clone(), tests)?);
        }
        Ok(())
    }
}

impl Rows {
    pub(super) fn join(&mut self, kind: JoinKind, mut other: LogicalPlan, mut on: Vec<Expr>) -> Result<()> {
        let theirs = take_tests(&mut on, &[other.schema()]);
        if !matches!(kind, JoinKind::Right | JoinKind::Full) {
            other = algebra::filter(other, theirs)?;
        } else if let Some(test) = conjunction(theirs) {
            // Its rows are kept in any case, but the root can still make the test for the peers.
            let passes = Column::new_unqualified(format!("passes@{}", self.joins.len()));
            other = algebra::extend(other, vec![test.alias(&passes.name)])?;
            on.push(passes.into());
        }
        let mut output = self.output.join(other.schema())?;
        if kind == JoinKind::First {
            let flag = |name| Field::new(format!("{name}@{}", self.joins.len()), DataType::Boolean, true);
            let flags = DFSchema::from_unqualified_fields(
                [flag("any"), flag("several")].into_iter().collect(),
                Default::default(),
            )?;
            output = output.join(&flags)?;
        }
        let (output, own) = (Arc::new(output), self.output.columns().into_iter().map(Expr::Column));
        self.joins.push(Join {
            input: std::mem::replace(&mut self.input, output.clone()),
            filter: std::mem::take(&mut self.filter),
            columns: self.columns.take().unwrap_or_else(|| own.collect()),
            kind,
            other: Arc::new(other),
            on,
            output: output.clone(),
        });
        self.output = output;
        Ok(())
    }

    /// Keeps some of the output's columns, in any order.
    pub(super) fn project(&mut self, output: &Arc<DFSchema>) {
        if let Some(columns) = &mut self.columns {
            let place = |column| self.output.index_of_column(&column).expect("it is one of the output's");
            *columns = output.columns().into_iter().map(|column| columns[place(column)].clone()).collect();
        }
        self.output = output.clone();
    }
}

/// Puts NULL in the place of each column of a join that nothing reads, so that the root does not copy it.
pub(super) fn without_unread_columns(mut parts: Parts) -> Result<Parts> {
    let reads = |exprs: &[&Vec<Expr>]| {
        exprs.iter().copied().flatten().flat_map(columns_read).collect::<BTreeSet<_>>()
    };
    let mut read = reads(&[&parts.filter, &parts.keys, &parts.aggregates]);
    for join in parts.joins.iter_mut().rev() {
        read.extend(reads(&[&join.on]));
        let null = || lit(ScalarValue::Null);
        let ours = join.columns.iter_mut().zip(join.output.columns());
        ours.filter(|(_, name)| !read.contains(name)).for_each(|(column, _)| *column = null());
        let theirs = join.other.schema().columns().into_iter().map(|name| match read.contains(&name) {
            true => Expr::Column(name),
            false => null().alias_qualified(name.relation, name.name),
        });
        join.other = Arc::new(algebra::project((*join.other).clone(), theirs.collect())?);
        read = reads(&[&join.filter, &join.columns]);
    }
    Ok(parts)
}

/// The column of the log that a key shows in full: by itself, or as the column of another table that a join equates with it.
pub(super) fn whole_column<'a>(key: &'a Expr, joins: &'a [Join], log: &Schema) -> Option<&'a str> {
    let cast_to = |ty, from| {
        let is_whole = |name: &&str| log.find(name).is_some_and(|id| keeps_all(log.column(id).ty, ty));
        whole_column(from, joins, log).filter(|name| !joins.is_empty() || is_whole(name))
    };
    match (key, joins.split_last()) {
        (Expr::Cast(cast), _) => cast_to(cast.field.data_type(), &cast.expr),
        (Expr::TryCast(cast), _) => cast_to(cast.field.data_type(), &cast.expr),
        // `AT TIME ZONE`, and a cast to `NUMERIC` with no precision.
        (Expr::ScalarFunction(call), _)
            if matches!(call.name(), "timezone" | "local_time" | "numeric" | "trim_scale") =>
        {
            whole_column(call.args.last()?, joins, log)
        }
        // Casts in a time zone.
        (Expr::ScalarFunction(call), _) if matches!(call.name(), "text_of_instant" | "instant_of_text") => {
            whole_column(call.args.first()?, joins, log)
        }
        // A cast to `VARCHAR(n)`.
        (Expr::ScalarFunction(call), _)
            if let ("left" | "varchar", [text, Expr::Literal(ScalarValue::Int64(Some(length)), _)]) =
                (call.name(), &call.args[..]) =>
        {
            let fits =
                |name: &&str| log.find(name).is_some_and(|id| longest_text(log.column(id).ty) <= *length);
            whole_column(text, joins, log).filter(fits)
        }
        _ if let Some(operand) = reversible_operand(key) => whole_column(operand, joins, log),
        (Expr::Column(column), None) => Some(&column.name),
        (Expr::Column(column), Some((join, earlier))) => {
            let ours = |column| join.columns.get(join.output.maybe_index_of_column(column)?);
            let equated = || {
                let equalities = join.on.iter().filter_map(equated_columns);
                equalities
                    .flat_map(|[a, b]| [(a, b), (b, a)])
                    .find_map(|(a, b)| ours(b).filter(|_| a == column))
            };
            whole_column(ours(column).or_else(equated)?, earlier, log)
        }
        // The column that `USING` makes.
        (Expr::ScalarFunction(call), Some(_)) if call.name() == "coalesce" => {
            call.args.iter().find_map(|side| whole_column(side, joins, log))
        }
        _ => None,
    }
}

/// The operand that can be worked out from the result, since the operation only shifts, scales or pads it by a constant.
fn reversible_operand(operation: &Expr) -> Option<&Expr> {
    use Operator::{BitwiseXor, Minus, Multiply, Plus, StringConcat};
    let (operands, scales) = match operation {
        Expr::Negative(operand) | Expr::Not(operand) => return Some(operand),
        Expr::Alias(alias) => return Some(&alias.expr),
        Expr::BinaryExpr(both) if matches!(both.op, Plus | Minus | Multiply | BitwiseXor | StringConcat) => {
            (vec![&*both.left, &*both.right], both.op == Multiply)
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "+" | "-" | "*" | "concat" | "reverse") => {
            (call.args.iter().collect(), call.name() == "*")
        }
        _ => return None,
    };
    let is_zero =
        |value: &ScalarValue| ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| zero == *value);
    let loses_nothing = |value: &ScalarValue| !(value.is_null() || scales && is_zero(value));
    operands.into_iter().filter(|operand| !operand.as_literal().is_some_and(loses_nothing)).exactly_one().ok()
}

/// In characters, for the years 1 to 9999.
fn longest_text(ty: Type) -> i64 {
    match ty {
        Type::Boolean => 5,
        Type::SmallInt => 6,
        Type::Date => 10,
        Type::Int => 11,
        Type::BigInt => 20,
        Type::Decimal { precision, .. } => i64::from(precision) + 3,
        Type::Double => 24,
        Type::Timestamp => 26,
        Type::TimestampTz => 29,
        Type::Varchar => layout::MAX_STRING_BYTES as i64,
    }
}

/// Whether the cast keeps a column's values apart. One to a narrower number does, or else it fails.
fn keeps_all(from: Type, to: &DataType) -> bool {
    let places = if let DataType::Decimal128(_, scale) = to { *scale } else { 0 };
    match from {
        _ if to.is_string()
            || is_address(to)
            || matches!(to, DataType::Timestamp(..) | DataType::Float64 | &NUMERIC) =>
        {
            true
        }
        Type::Varchar | Type::Boolean | Type::Date => true,
        Type::SmallInt | Type::Int | Type::BigInt => to.is_numeric(),
        Type::Decimal { scale, .. } => to.is_numeric() && i16::from(places) >= scale.into(),
        Type::Double | Type::Timestamp | Type::TimestampTz => false,
    }
}

fn equated_columns(test: &Expr) -> Option<[&Column; 2]> {
    fn uncast(side: &Expr) -> &Expr {
        if let Expr::Cast(cast) = side { &cast.expr } else { side }
    }
    let Expr::BinaryExpr(both) = test else { return None };
    is_equality(test).then_some([uncast(&both.left).try_as_col()?, uncast(&both.right).try_as_col()?])
}
