//! Follows approximate values from their aggregates to the answer's columns.
//!
//! A relative bound survives whatever only scales a value. After any other computation nothing is promised, and
//! the column says so with a bound of confidence 0, so that it is never taken for exact.
//!
//! An approximate value may also *choose* rows: by a filter, a join or an order. Each such row is still true of itself, but
//! nothing is promised of what is computed from several of them, or from whether there is one.

use std::collections::BTreeMap;

use aggregate::{Bound, BoundKind};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, JoinType, LogicalPlan, Operator};

use crate::above::Series;
use crate::gather::{Gather, Leaf};
use crate::typing::NUMERIC;

type Bounds = Vec<Option<Bound>>;

/// The gathers that have an approximate column, by their numbers.
pub(crate) type OfGathers = BTreeMap<usize, Bounds>;

const NO_PROMISE: Bound = Bound { kind: BoundKind::Relative, error: 1.0, confidence: 0.0 };

/// The bound of each of a plan's columns.
pub(crate) fn of_plan(plan: &LogicalPlan, gathers: &OfGathers) -> Bounds {
    match gathers.is_empty() {
        true => vec![None; plan.schema().fields().len()],
        false => Scope { inputs: Vec::new(), outer: None, gathers }.of_plan(plan).bounds,
    }
}

/// The bounds of a gather's columns. The peers gave their `own`, and took the answers of its subqueries for exact.
pub(crate) fn of_gather(gather: &Gather, own: Bounds, gathers: &OfGathers) -> Bounds {
    if gathers.is_empty() {
        return own;
    }
    let mut scope = Scope { inputs: Vec::new(), outer: None, gathers };
    let mut are_chosen = false;
    for join in &gather.parts.joins {
        are_chosen |= scope.any_approximate(&join.filter) || scope.of_plan(&join.other).are_chosen;
        // The other side is exact, or the join would have been refused.
        let mut bounds = scope.of_all(&join.columns);
        bounds.resize(join.output.fields().len(), None);
        scope.inputs = vec![(&join.output, bounds)];
        are_chosen |= scope.any_approximate(&join.on);
    }
    are_chosen |= scope.any_approximate(&gather.parts.filter);
    let written = scope.of_groups(&gather.parts.keys, &gather.parts.aggregates, are_chosen);
    written.into_iter().zip(own).map(|(written, own)| written.or(own)).collect()
}

fn looser(a: Bound, b: Bound) -> Bound {
    if a.kind != b.kind {
        return NO_PROMISE;
    }
    Bound { kind: a.kind, error: a.error.max(b.error), confidence: a.confidence.min(b.confidence) }
}

/// What is known of a plan's rows.
struct Rows {
    bounds: Bounds,
    /// An approximate value had a say in which rows there are, or in their order.
    are_chosen: bool,
}

impl Rows {
    /// Of a subquery's one column, taken as a whole.
    fn as_value(&self) -> Option<Bound> {
        if self.are_chosen { Some(NO_PROMISE) } else { self.bounds[0] }
    }
}

struct Scope<'a> {
    inputs: Vec<(&'a DFSchema, Bounds)>,
    /// What a correlated or a `LATERAL` subquery may read.
    outer: Option<&'a Scope<'a>>,
    gathers: &'a OfGathers,
}

impl Scope<'_> {
    /// For a plan that may read this scope's columns as outer ones.
    fn of_plan(&self, plan: &LogicalPlan) -> Rows {
        let width = plan.schema().fields().len();
        if let Some(gather) = Leaf::of(plan) {
            let bounds = self.gathers.get(&gather.number).cloned().unwrap_or_else(|| vec![None; width]);
            return Rows { are_chosen: bounds.contains(&Some(NO_PROMISE)), bounds };
        }
        let mut scope = Scope { inputs: Vec::new(), outer: Some(self), gathers: self.gathers };
        let mut are_chosen = false;
        for input in plan.inputs() {
            // The right side of a join may read the left.
            let rows = scope.of_plan(input);
            are_chosen |= rows.are_chosen;
            scope.inputs.push((input.schema(), rows.bounds));
        }
        are_chosen |= scope.chooses(plan);
        let mut bounds = match (plan, &scope.inputs[..]) {
            (LogicalPlan::Projection(projection), _) => scope.of_all(&projection.expr),
            (LogicalPlan::Aggregate(node), _) => {
                scope.of_groups(&node.group_expr, &node.aggr_expr, are_chosen)
            }
            (LogicalPlan::Window(window), [(_, input)]) => {
                [input.clone(), scope.of_calls(&window.window_expr, are_chosen)].concat()
            }
            // A NULL would say that no row matches.
            (LogicalPlan::Join(join), [(_, left), (_, right)]) if are_chosen && join.join_type.is_outer() => {
                let side = |bounds: &Bounds, kept| match join.join_type == kept {
                    true => bounds.clone(),
                    false => vec![Some(NO_PROMISE); bounds.len()],
                };
                [side(left, JoinType::Left), side(right, JoinType::Right)].concat()
            }
            (LogicalPlan::Union(_), inputs) => (0..width)
                .map(|column| inputs.iter().filter_map(|(_, input)| input[column]).reduce(looser))
                .collect(),
            // Its values are sums of the start and the step. The stop only filters.
            (_, [(_, input)]) if Series::is(plan) => vec![input[0].or(input[2]).map(|_| NO_PROMISE)],
            (_, [(_, input)]) => input.clone(),
            _ => plan.schema().columns().iter().map(|column| scope.of_column(column)).collect(),
        };
        bounds.resize(width, None);
        Rows { bounds, are_chosen }
    }

    /// Whether this operator itself chooses rows by an approximate value.
    fn chooses(&self, plan: &LogicalPlan) -> bool {
        let reads_any = || self.inputs.iter().flat_map(|(_, bounds)| bounds).any(Option::is_some);
        match plan {
            LogicalPlan::Filter(filter) => self.any_approximate([&filter.predicate]),
            LogicalPlan::Sort(sort) => self.any_approximate(sort.expr.iter().map(|key| &key.expr)),
            LogicalPlan::Join(join) => {
                self.any_approximate(join.on.iter().flat_map(|(a, b)| [a, b]).chain(&join.filter))
            }
            LogicalPlan::Aggregate(node) => self.any_approximate(&node.group_expr),
            LogicalPlan::Distinct(_) => reads_any(),
            _ => Series::is(plan) && reads_any(),
        }
    }

    fn any_approximate<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> bool {
        exprs.into_iter().any(|expr| self.of_expr(expr).is_some())
    }

    /// Of the keys, and then the aggregates. Where there are none of those, the keys say that their rows were chosen.
    fn of_groups(&self, keys: &[Expr], calls: &[Expr], are_chosen: bool) -> Bounds {
        let keys = self.of_calls(keys, are_chosen && calls.is_empty());
        let calls = self.of_calls(calls, are_chosen || keys.iter().any(Option::is_some));
        [keys, calls].concat()
    }

    /// Of values that are each computed from several rows.
    fn of_calls(&self, calls: &[Expr], are_chosen: bool) -> Bounds {
        if are_chosen { vec![Some(NO_PROMISE); calls.len()] } else { self.of_all(calls) }
    }

    fn of_column(&self, column: &Column) -> Option<Bound> {
        let own =
            |(schema, bounds): &(&DFSchema, Bounds)| Some(bounds[schema.maybe_index_of_column(column)?]);
        self.inputs.iter().find_map(own).unwrap_or_else(|| self.outer?.of_column(column))
    }

    fn of_all(&self, exprs: &[Expr]) -> Bounds {
        exprs.iter().map(|expr| self.of_expr(expr)).collect()
    }

    fn of_expr(&self, expr: &Expr) -> Option<Bound> {
        let scaled = |bound: Bound| if bound.kind == BoundKind::Relative { bound } else { NO_PROMISE };
        match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => self.of_column(column),
            Expr::Alias(alias) => self.of_expr(&alias.expr),
            Expr::ScalarSubquery(subquery) => self.of_plan(&subquery.subquery).as_value(),
            Expr::Exists(Exists { subquery, .. }) => {
                self.of_plan(&subquery.subquery).are_chosen.then_some(NO_PROMISE)
            }
            Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
                self.of_expr(expr).or(self.of_plan(&subquery.subquery).as_value()).map(|_| NO_PROMISE)
            }
            Expr::Negative(operand) => self.of_expr(operand),
            Expr::Cast(cast) if self.keeps_value(&cast.expr, cast.field.data_type()) => {
                self.of_expr(&cast.expr)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                match (self.of_expr(left), op, self.of_expr(right)) {
                    (None, _, None) => None,
                    (Some(bound), Operator::Multiply, None) | (None, Operator::Multiply, Some(bound)) => {
                        Some(scaled(bound))
                    }
                    (Some(bound), Operator::Divide, None) if self.is_double(right) => Some(scaled(bound)),
                    _ => Some(NO_PROMISE),
                }
            }
            Expr::ScalarFunction(call)
                if matches!(call.name(), "*" | "/") && self.type_of(expr) == Some(NUMERIC) =>
            {
                match (self.of_expr(&call.args[0]), call.name(), self.of_expr(&call.args[1])) {
                    (None, _, None) => None,
                    (Some(bound), _, None) | (None, "*", Some(bound)) => Some(scaled(bound)),
                    _ => Some(NO_PROMISE),
                }
            }
            _ => {
                let mut approximate = false;
                let _ = expr.apply_children(|operand| {
                    approximate |= self.of_expr(operand).is_some();
                    Ok(TreeNodeRecursion::Continue)
                });
                approximate.then_some(NO_PROMISE)
            }
        }
    }

    /// Whether a cast drops no digit that matters. One to a type that is too narrow fails.
    fn keeps_value(&self, expr: &Expr, to: &DataType) -> bool {
        let places = |ty: &DataType| match *ty {
            DataType::Decimal128(_, scale) => Some(scale),
            _ => ty.is_integer().then_some(0),
        };
        matches!(*to, DataType::Float64 | NUMERIC)
            || places(to)
                .is_some_and(|to| self.type_of(expr).as_ref().and_then(places).is_some_and(|from| from <= to))
    }

    fn is_double(&self, expr: &Expr) -> bool {
        self.type_of(expr) == Some(DataType::Float64)
    }

    fn type_of(&self, expr: &Expr) -> Option<DataType> {
        self.inputs.iter().find_map(|(input, _)| expr.get_type(*input).ok())
    }
}
