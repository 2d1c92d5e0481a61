//! One aggregate over one table: the leaf that stands in a plan where the table was.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use aggregate::{Aggregate, Aggregation, Function, Op, Wanted};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, UserDefinedLogicalNodeCore};
use layout::Table;

use crate::SqlError;
use crate::functions::function_of;
use crate::top::Needed;

/// Its output is the keys, then the aggregates. That of a look-up table has neither, and gives all its rows.
#[derive(Debug)]
pub(crate) struct Gather {
    /// Its place among the query's gathers.
    pub number: usize,
    pub table: Arc<Table>,
    /// The table's columns, as the expressions name them.
    pub input: DFSchemaRef,
    pub output: DFSchemaRef,
    pub parts: Parts,
    pub needed: Needed,
}

/// Expressions over the table's columns. They may hold subqueries, which must be answered first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Parts {
    pub filter: Vec<Expr>,
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Expr>,
}

impl Parts {
    pub fn iter(&self) -> impl Iterator<Item = &Expr> {
        self.filter.iter().chain(&self.keys).chain(&self.aggregates)
    }

    pub fn try_map(self, mut f: impl FnMut(Expr) -> Result<Expr>) -> Result<Self> {
        let mut map = |exprs: Vec<Expr>| exprs.into_iter().map(&mut f).collect::<Result<_>>();
        Ok(Self { filter: map(self.filter)?, keys: map(self.keys)?, aggregates: map(self.aggregates)? })
    }

    /// The plans of the subqueries.
    pub fn subqueries(&self) -> Vec<Arc<LogicalPlan>> {
        let mut plans = Vec::new();
        for expr in self.iter() {
            let _ = expr.apply(|node| {
                plans.extend(subquery(node).map(|subquery| subquery.subquery.clone()));
                Ok(TreeNodeRecursion::Continue)
            });
        }
        plans
    }
}

pub(crate) fn subquery(expr: &Expr) -> Option<&datafusion::logical_expr::Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::InSubquery(test) => Some(&test.subquery),
        Expr::Exists(test) => Some(&test.subquery),
        Expr::SetComparison(test) => Some(&test.subquery),
        _ => None,
    }
}

impl Gather {
    /// What the peers are asked. `parts` are this gather's, with the answers of any subqueries written in.
    pub fn lower(&self, parts: &Parts) -> Result<Aggregation, SqlError> {
        let convert =
            |exprs: &[Expr]| exprs.iter().map(|expr| self.convert(expr)).collect::<Result<Vec<_>, _>>();
        let (filter, keys) = (convert(&parts.filter)?, convert(&parts.keys)?);
        let aggregates =
            parts.aggregates.iter().map(|call| self.aggregate(call)).collect::<Result<Vec<_>, _>>()?;
        let types = keys.iter().map(|key| Ok(key.ty)).chain(aggregates.iter().map(Aggregate::ty));
        let wanted = match keys.is_empty() {
            true => Wanted::default(),
            false => self.needed.of_groups(&self.output, &types.collect::<Result<Vec<_>, _>>()?),
        };
        Ok(Aggregation { table: self.table.id, filter, keys, aggregates, wanted })
    }

    fn convert(&self, expr: &Expr) -> Result<aggregate::Expr, SqlError> {
        Ok(aggregate::Expr::from_logical(expr, &self.input, &|column| self.table.schema.find(&column.name))?)
    }

    fn aggregate(&self, expr: &Expr) -> Result<Aggregate, SqlError> {
        let call = match expr {
            Expr::Alias(alias) => return self.aggregate(&alias.expr),
            Expr::AggregateFunction(call) => call,
            other => return Err(SqlError::unsupported(format!("the aggregate {other}"))),
        };
        let arguments = &call.params.args;
        let function =
            function_of(&call.func, call.params.distinct, arguments.get(1).and_then(Expr::as_literal))?;
        let mut argument = self.convert(&arguments[0])?;
        if let Some(weight) = arguments.get(2) {
            argument =
                aggregate::Expr::apply(argument.ty, Op::Weighted, vec![argument, self.convert(weight)?]);
        }
        let never_null = match argument.as_column() {
            Some(column) => !self.table.schema.column(column).nullable,
            None => arguments[0].as_literal().is_some_and(|value| !value.is_null()),
        };
        Ok(Aggregate {
            function,
            argument: (function != Function::Count || !never_null).then_some(argument),
            filter: call.params.filter.as_deref().map(|filter| self.convert(filter)).transpose()?,
        })
    }
}

/// A gather in a plan. It shows DataFusion no expressions and no inputs, so no rule can change it.
#[derive(Clone, Debug)]
pub(crate) struct Leaf(pub Arc<Gather>);

impl Leaf {
    pub fn of(plan: &LogicalPlan) -> Option<&Arc<Gather>> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref::<Self>().map(|leaf| &leaf.0)
    }

    /// The gathers that feed a plan directly, and not through another gather's subqueries.
    pub fn all_of(plan: &LogicalPlan) -> Vec<Arc<Gather>> {
        let mut gathers = Vec::new();
        let _ = plan.apply_with_subqueries(|node| {
            gathers.extend(Self::of(node).cloned());
            Ok(TreeNodeRecursion::Continue)
        });
        gathers.sort_by_key(|gather| gather.number);
        gathers.dedup_by_key(|gather| gather.number);
        gathers
    }
}

impl UserDefinedLogicalNodeCore for Leaf {
    fn name(&self) -> &str {
        "Gather"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.0.output
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Aggregate over {}", self.0.table.name)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<Self> {
        Ok(self.clone())
    }
}

impl PartialEq for Leaf {
    fn eq(&self, other: &Self) -> bool {
        self.0.number == other.0.number
    }
}

impl Eq for Leaf {}

impl PartialOrd for Leaf {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        self.0.number.partial_cmp(&other.0.number)
    }
}

impl Hash for Leaf {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.number.hash(state);
    }
}
