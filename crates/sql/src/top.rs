//! Carries filters and `ORDER BY ... LIMIT n` down a plan to the aggregate below it, so that few groups need be kept.
//!
//! The filter, the sort and the limit stay in the plan. So all that must hold is that some right answer is among the
//! groups that are kept, and whatever cannot be carried down is simply left out.

use aggregate::{Sort, Top, Wanted};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, FetchType, LogicalPlan, Operator, Projection, SkipType, SortExpr,
};
use expr::{Op, ValueType};
use layout::ColumnId;

use crate::convert::from_logical;
use crate::typing::{Budget, check_depth, is_number};

/// Which of an operator's rows are needed: of those that pass all the tests, the first so many.
#[derive(Clone, Debug, Default)]
pub(crate) struct Needed {
    /// In the order in which they are made.
    tests: Vec<Expr>,
    /// If it is empty, any rows will do.
    order: Vec<SortExpr>,
    limit: Option<usize>,
}

impl Needed {
    /// How many rows a sort need give, of which this is needed.
    pub fn of_a_sort(&self) -> Option<usize> {
        self.limit.filter(|_| self.tests.is_empty() && self.order.is_empty())
    }

    /// What `plan` needs of its input, if this is needed of it.
    pub fn below(mut self, plan: &LogicalPlan, budget: &Budget) -> Self {
        match plan {
            LogicalPlan::Limit(limit) => match (limit.get_skip_type(), limit.get_fetch_type()) {
                (Ok(SkipType::Literal(skip)), Ok(FetchType::Literal(Some(fetch)))) => {
                    Self { limit: skip.checked_add(fetch), ..Self::default() }
                }
                _ => Self::default(),
            },
            LogicalPlan::Sort(sort) if self.limit.is_some() && self.order.is_empty() => {
                Self { order: sort.expr.clone(), ..self }
            }
            LogicalPlan::Sort(_) => self,
            LogicalPlan::Filter(filter) => {
                self.tests.splice(..0, split_conjunction(&filter.predicate).into_iter().cloned());
                self
            }
            LogicalPlan::Projection(projection) => self.through(projection, budget).unwrap_or_default(),
            _ => Self::default(),
        }
    }

    /// The same, in terms of the projection's input.
    fn through(mut self, projection: &Projection, budget: &Budget) -> Result<Self> {
        let restate = |node: Expr| match &node {
            Expr::Column(name) => {
                let computed = &projection.expr[projection.schema.index_of_column(name)?];
                Ok(Transformed::yes(budget.copy(computed)?.unalias()))
            }
            _ => Ok(Transformed::no(node)),
        };
        for expr in self.tests.iter_mut().chain(self.order.iter_mut().map(|key| &mut key.expr)) {
            *expr = std::mem::take(expr).transform_up(restate)?.data;
            check_depth(expr)?;
        }
        Ok(self)
    }

    /// Like [`Self::of_groups`], for rows that will be put in the order of all their columns.
    pub fn of_rows(&self, rows: &DFSchema) -> Wanted {
        let types = rows.fields().iter().map(|field| ValueType::from_arrow(field.data_type()));
        let Ok(types) = types.collect::<Result<Vec<_>, _>>() else { return Wanted::default() };
        let wanted = self.of_groups(rows, &types);
        let any = self.of_a_sort().map(|limit| Top { order: Vec::new(), limit, with_ties: false });
        Wanted { top: wanted.top.or(any), ..wanted }
    }

    /// As much of it as can be decided from one group alone. The groups have these columns, of these `types`.
    pub fn of_groups(&self, groups: &DFSchema, types: &[ValueType]) -> Wanted {
        let column = |name: &Column| {
            let place = groups.maybe_index_of_column(name)?;
            let is_alike = ValueType::from_arrow(groups.field(place).data_type()) == Ok(types[place]);
            place.try_into().ok().filter(|_| is_alike).map(ColumnId)
        };
        // Subqueries and `random()` have no such form.
        let convert = |expr: &Expr| from_logical(expr, groups, &column).ok();
        let as_test = |test| convert(test).filter(|test| test.ty == ValueType::Boolean);
        let mut tests: Vec<_> = self.tests.iter().filter_map(as_test).collect();
        let has_all_tests = tests.len() == self.tests.len();
        // One that is left out may have guarded another.
        tests.retain(|test| has_all_tests || !test.can_fail());
        let having = match tests.len() {
            0 | 1 => tests.pop(),
            _ => Some(expr::Expr::apply(ValueType::Boolean, Op::And, tests)),
        };

        let (mut order, mut formulas) = (Vec::new(), Vec::new());
        for (place, key) in self.order.iter().enumerate().filter(|_| has_all_tests) {
            // Rounding can make ties. That is harmless only where nothing would break them.
            let column = source(&key.expr, groups, place + 1 == self.order.len()).or_else(|| {
                formulas.push(convert(&key.expr)?);
                Some(types.len() + formulas.len() - 1)
            });
            let Some(column) = column else { break };
            order.push(Sort { column, descending: !key.asc, nulls_first: key.nulls_first });
        }
        let (limit, with_ties) = (self.limit.filter(|_| !order.is_empty()), order.len() < self.order.len());
        Wanted { having, formulas, top: limit.map(|limit| Top { order, limit, with_ties }) }
    }
}

/// The input column that an expression is, or (if `may_round`) that it rises with.
fn source(expr: &Expr, input: &DFSchema, may_round: bool) -> Option<usize> {
    let is_number = |expr: &Expr| expr.get_type(input).is_ok_and(|ty| is_number(&ty));
    let inner = match expr {
        Expr::Column(column) => return input.maybe_index_of_column(column),
        Expr::Alias(alias) => &alias.expr,
        _ if !may_round => return None,
        Expr::Cast(cast) if is_number(expr) && is_number(&cast.expr) => &cast.expr,
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply | Operator::Divide, right })
            if is_positive(right) =>
        {
            left
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right }) if is_positive(left) => right,
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("round", [rounded]) => rounded,
            ("round", [rounded, Expr::Literal(places, _)]) if !places.is_null() => rounded,
            ("div" | "/" | "*", [scaled, factor]) if is_number(expr) && is_positive(factor) => scaled,
            ("*", [factor, scaled]) if is_number(expr) && is_positive(factor) => scaled,
            _ => return None,
        },
        _ => return None,
    };
    source(inner, input, may_round)
}

pub(crate) fn is_positive(expr: &Expr) -> bool {
    match expr.as_literal() {
        Some(&ScalarValue::Int16(Some(number))) => number > 0,
        Some(&ScalarValue::Int32(Some(number))) => number > 0,
        Some(&ScalarValue::Int64(Some(number))) => number > 0,
        Some(&ScalarValue::Decimal128(Some(number), ..)) => number > 0,
        Some(&ScalarValue::Float64(Some(number))) => number > 0.0 && number.is_finite(),
        _ => false,
    }
}
