//! Finds the parts of a plan that can be run on one range of their gathers' groups at a time.
//!
//! An operator has a [`Way`] if its rows are the union of what it gives for each range. A gather has one by all its keys.
//! Each operator above keeps those keys on which any rows that it brings together must agree, and has no way once none is left.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, Expr, JoinType, LogicalPlan, Operator};

use crate::above::{Gaps, is_inner_join, is_sorted};
use crate::algebra::{self, by_all_columns};
use crate::gather::{Gather, Leaf, subquery};
use crate::top::Needed;
use crate::typing::{Budget, NUMERIC};

/// Any of the keys will do, so these limits lose little, and keep a wide statement cheap to plan.
const MOST_KEYS: usize = 16;
const MOST_WAYS: usize = 4;
const MOST_SPELLINGS: usize = 8;

/// An operator with all that is under it, and one way to run it by ranges.
#[derive(Debug)]
pub(crate) struct Region {
    pub plan: Arc<LogicalPlan>,
    pub needed: Needed,
    pub way: Way,
    /// The operator is an aggregate, and the way is its input's. Each range then gives states, which are merged.
    pub gives_states: bool,
}

/// Every other gather under the operator is read whole for each range.
#[derive(Clone, Debug)]
pub(crate) struct Way {
    pub gathers: Vec<Arc<Gather>>,
    keys: Vec<Key>,
    /// Whether anything is done that the gathers' own pages could not do.
    has_work: bool,
    /// Whether the rows have an order, which the union would lose.
    is_sorted: bool,
}

/// A value that decides a row's range.
#[derive(Clone, Debug)]
struct Key {
    /// Its place among the keys of each gather.
    places: Vec<usize>,
    is_integer: bool,
    /// Each has columns that are the value or NULL, and not all NULL unless it is. Only a full join makes one of several.
    spellings: Vec<Vec<Column>>,
    /// Other columns that are the value or NULL.
    or_null: Vec<Column>,
}

/// The highest operators first, and each one's best way first.
pub(crate) fn regions(plan: &Arc<LogicalPlan>) -> Vec<Region> {
    let mut search = Search { found: Vec::new(), budget: Budget::new() };
    search.visit(plan, Needed::default());
    search.found.reverse();
    search.found
}

/// Whether what one of its calls gives may depend on the order of the rows.
pub(super) fn heeds_order(aggregate: &Aggregate) -> bool {
    let heeds = |node: &Expr| {
        let Expr::AggregateFunction(call) = node else { return Ok(false) };
        Ok(matches!(call.func.name(), "string_agg" | "first_value" | "last_value"))
    };
    aggregate.aggr_expr.iter().any(|call| call.exists(heeds).unwrap_or(true))
}

struct Search {
    found: Vec<Region>,
    budget: Budget,
}

impl Search {
    fn visit(&mut self, plan: &Arc<LogicalPlan>, needed: Needed) -> Vec<Way> {
        let (mut inputs, mut tests, mut inner) = (Vec::new(), Vec::new(), Vec::new());
        if is_inner_join(plan) {
            flatten(plan, &mut inputs, &mut tests, &mut inner);
        } else {
            (inputs, inner) = (inputs_of(plan), subqueries_of(plan));
        }
        inner.iter().for_each(|plan| drop(self.visit(plan, Needed::default())));
        let below =
            if inputs.len() == 1 { needed.clone().below(plan, &self.budget) } else { Needed::default() };
        let of_inputs: Vec<_> = inputs.iter().map(|input| self.visit(input, below.clone())).collect();

        let region = |way: &Way, gives_states| Region {
            plan: plan.clone(),
            needed: needed.clone(),
            way: way.clone(),
            gives_states,
        };
        let has_states = match &**plan {
            LogicalPlan::Aggregate(aggregate) => !heeds_order(aggregate) && inner.is_empty(),
            LogicalPlan::Distinct(distinct) => !is_sorted(distinct.input()),
            _ => false,
        };
        if has_states {
            self.found.extend(of_inputs[0].iter().rev().map(|way| region(way, true)));
        }
        let mut ways =
            if is_inner_join(plan) { of_inner_joins(of_inputs, &tests) } else { ways_of(plan, of_inputs) };
        ways.retain(|way| !way.keys.is_empty());
        ways.truncate(MOST_WAYS);
        ways.iter_mut().for_each(|way| way.has_work |= !inner.is_empty());
        let worthwhile = ways.iter().filter(|way| way.has_work && !way.is_sorted);
        self.found.extend(worthwhile.rev().map(|way| region(way, false)));
        ways
    }
}

fn ways_of(plan: &LogicalPlan, of_inputs: Vec<Vec<Way>>) -> Vec<Way> {
    if let Some(gather) = Leaf::of(plan) {
        return vec![Way::of(gather)];
    }
    let mut of_inputs = of_inputs.into_iter();
    let mut ways = of_inputs.next().unwrap_or_default();
    match plan {
        LogicalPlan::Filter(_) => {}
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
            ways.iter_mut().for_each(|way| way.is_sorted = true)
        }
        LogicalPlan::Projection(projection) => {
            ways.iter_mut().for_each(|way| way.project(&projection.expr, plan.schema()));
        }
        LogicalPlan::Aggregate(aggregate) => {
            let has_no_ties = matches!(&*aggregate.input, LogicalPlan::Sort(sort) if sort.expr == by_all_columns(&sort.input));
            ways.retain(|way| has_no_ties || !(way.is_sorted && heeds_order(aggregate)));
            for way in &mut ways {
                way.project(&aggregate.group_expr, plan.schema());
                way.bring_together(|key| !key.spellings.is_empty());
            }
        }
        LogicalPlan::Distinct(distinct) if !is_sorted(distinct.input()) => {
            ways.iter_mut().for_each(|way| way.bring_together(|key| !key.spellings.is_empty()));
        }
        LogicalPlan::Window(window) => {
            let partitions_by = |key: &Key| {
                let spans = |node: &Expr| {
                    let Expr::WindowFunction(call) = node else { return Ok(false) };
                    Ok(!call.params.partition_by.iter().any(|expr| key.is(expr)))
                };
                !window.window_expr.iter().any(|call| call.exists(spans).unwrap_or(true))
            };
            ways.iter_mut().for_each(|way| way.bring_together(partitions_by));
        }
        LogicalPlan::Join(join)
            if matches!(join.join_type, JoinType::Left | JoinType::Right | JoinType::Full) =>
        {
            let (mut kept, mut other) = (ways, of_inputs.next().unwrap_or_default());
            if join.join_type == JoinType::Right {
                std::mem::swap(&mut kept, &mut other);
            }
            let tests = Vec::from_iter(join.filter.iter().flat_map(split_conjunction));
            let pairs = kept.iter().flat_map(|ours| other.iter().map(move |theirs| (ours, theirs)));
            ways = pairs.filter_map(|(ours, theirs)| ours.joined(theirs, join.join_type, &tests)).collect();
            if join.join_type != JoinType::Full {
                ways.extend(kept);
            }
            ways.iter_mut().for_each(|way| way.bring_together(|_| true));
        }
        _ if let Some(gaps) = Gaps::of(plan) => {
            let series = &algebra::columns(plan)[..gaps.keys];
            for way in &mut ways {
                way.project(series, plan.schema());
                way.bring_together(|key| !key.spellings.is_empty());
            }
        }
        _ => ways.clear(),
    }
    ways
}

/// First those in which as many inputs as can be are split alike, and then those of each input alone.
fn of_inner_joins(inputs: Vec<Vec<Way>>, tests: &[&Expr]) -> Vec<Way> {
    let mut ways = Vec::new();
    for (first, of_first) in inputs.iter().enumerate() {
        for mut way in of_first.iter().take(MOST_WAYS.saturating_sub(ways.len())).cloned() {
            let mut rest = Vec::from_iter(&inputs[first + 1..]);
            while let Some((next, joined)) = rest.iter().enumerate().find_map(|(next, theirs)| {
                Some((next, theirs.iter().find_map(|theirs| way.joined(theirs, JoinType::Inner, tests))?))
            }) {
                way = joined;
                rest.remove(next);
            }
            ways.extend((rest.len() < inputs.len() - first - 1).then_some(way));
        }
    }
    ways.extend(inputs.into_iter().flatten());
    ways.iter_mut().for_each(|way| way.bring_together(|_| true));
    ways
}

impl Way {
    fn of(gather: &Arc<Gather>) -> Self {
        let key = |place| Key {
            places: vec![place],
            is_integer: gather.output.field(place).data_type().is_signed_integer(),
            spellings: vec![vec![gather.output.qualified_field(place).into()]],
            or_null: Vec::new(),
        };
        // Numerics that are equal may differ.
        let places =
            (0..gather.parts.keys.len()).filter(|&place| *gather.output.field(place).data_type() != NUMERIC);
        let keys = places.take(MOST_KEYS).map(key).collect();
        Self { gathers: vec![gather.clone()], keys, has_work: false, is_sorted: false }
    }

    /// The places of the keys by which it splits a gather, if it splits that one.
    pub fn by(&self, gather: &Gather) -> Option<Vec<usize>> {
        let which = self.gathers.iter().position(|each| each.number == gather.number)?;
        Some(self.keys.iter().map(|key| key.places[which]).collect())
    }

    /// `exprs` make the first columns of `output`.
    fn project(&mut self, exprs: &[Expr], output: &DFSchema) {
        for key in &mut self.keys {
            let places = (0..exprs.len()).filter(|&place| key.is(&exprs[place])).take(MOST_SPELLINGS);
            key.spellings = places.map(|place| vec![output.qualified_field(place).into()]).collect();
            key.or_null.clear();
        }
    }

    fn bring_together(&mut self, agree_on: impl Fn(&Key) -> bool) {
        self.keys.retain(agree_on);
        (self.has_work, self.is_sorted) = (true, false);
    }

    /// Splits both sides by the keys that `tests` equate. If the join keeps the unmatched rows of one side, that is ours.
    fn joined(&self, other: &Self, kind: JoinType, tests: &[&Expr]) -> Option<Self> {
        let pair = |ours: &Key| {
            let theirs =
                other.keys.iter().find(|theirs| tests.iter().any(|test| equates(test, ours, theirs)))?;
            let spellings = match kind {
                JoinType::Inner => [&ours.spellings[..], &theirs.spellings].concat(),
                JoinType::Full => {
                    let with = |a: &Vec<Column>| {
                        Vec::from_iter(theirs.spellings.iter().map(|b| [&a[..], b].concat()))
                    };
                    ours.spellings.iter().flat_map(with).take(MOST_SPELLINGS).collect()
                }
                _ => ours.spellings.clone(),
            };
            let or_null = ours.columns().chain(theirs.columns()).cloned().collect::<BTreeSet<_>>();
            let places = [&ours.places[..], &theirs.places].concat();
            Some(Key { places, spellings, or_null: or_null.into_iter().collect(), ..*ours })
        };
        let keys = Some(Vec::from_iter(self.keys.iter().filter_map(pair))).filter(|keys| !keys.is_empty())?;
        Some(Self { gathers: [&self.gathers[..], &other.gathers].concat(), keys, ..*self })
    }
}

impl Key {
    fn columns(&self) -> impl Iterator<Item = &Column> {
        self.spellings.iter().flatten().chain(&self.or_null)
    }

    /// Whether `expr` has its value in every row.
    fn is(&self, expr: &Expr) -> bool {
        let mut read = Vec::new();
        self.is_first_present(expr, &mut read)
            && read.iter().all(|&column| self.columns().any(|ours| ours == column))
            && self.spellings.iter().any(|spelling| spelling.iter().all(|column| read.contains(&column)))
    }

    /// Whether `expr` is the first of some columns that is not NULL, if those have its type. Adds them to `read`.
    fn is_first_present<'a>(&self, expr: &'a Expr, read: &mut Vec<&'a Column>) -> bool {
        match expr {
            Expr::Column(column) => {
                read.push(column);
                true
            }
            Expr::Alias(alias) => self.is_first_present(&alias.expr, read),
            Expr::Cast(cast) if self.is_integer && cast.field.data_type().is_signed_integer() => {
                self.is_first_present(&cast.expr, read)
            }
            Expr::ScalarFunction(call) if call.name() == "coalesce" => {
                call.args.iter().all(|argument| self.is_first_present(argument, read))
            }
            _ => false,
        }
    }
}

fn equates(test: &Expr, ours: &Key, theirs: &Key) -> bool {
    let Expr::BinaryExpr(test) = test else { return false };
    matches!(test.op, Operator::Eq | Operator::IsNotDistinctFrom)
        && (ours.is(&test.left) && theirs.is(&test.right) || ours.is(&test.right) && theirs.is(&test.left))
}

/// Takes a tree of inner joins and filters apart, and copies none of it.
fn flatten<'a>(
    plan: &'a Arc<LogicalPlan>,
    inputs: &mut Vec<Arc<LogicalPlan>>,
    tests: &mut Vec<&'a Expr>,
    subqueries: &mut Vec<Arc<LogicalPlan>>,
) {
    let (below, test) = match &**plan {
        LogicalPlan::Filter(filter) if is_inner_join(plan) => (vec![&filter.input], Some(&filter.predicate)),
        LogicalPlan::Join(join) if is_inner_join(plan) => {
            (vec![&join.left, &join.right], join.filter.as_ref())
        }
        _ => return inputs.push(plan.clone()),
    };
    below.into_iter().for_each(|input| flatten(input, inputs, tests, subqueries));
    tests.extend(test.into_iter().flat_map(split_conjunction));
    subqueries.extend(subqueries_of(plan));
}

/// Those of the usual operators are shared, and not copied.
fn inputs_of(plan: &LogicalPlan) -> Vec<Arc<LogicalPlan>> {
    match plan {
        LogicalPlan::Projection(it) => vec![it.input.clone()],
        LogicalPlan::Filter(it) => vec![it.input.clone()],
        LogicalPlan::Sort(it) => vec![it.input.clone()],
        LogicalPlan::Limit(it) => vec![it.input.clone()],
        LogicalPlan::Window(it) => vec![it.input.clone()],
        LogicalPlan::Aggregate(it) => vec![it.input.clone()],
        LogicalPlan::Join(it) => vec![it.left.clone(), it.right.clone()],
        LogicalPlan::Union(it) => it.inputs.clone(),
        _ => plan.inputs().into_iter().cloned().map(Arc::new).collect(),
    }
}

pub(super) fn subqueries_of(operator: &LogicalPlan) -> Vec<Arc<LogicalPlan>> {
    let mut plans = Vec::new();
    _ = operator.apply_expressions(|expr| {
        expr.apply(|node| {
            plans.extend(subquery(node).map(|inner| inner.subquery.clone()));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    plans
}
