//! One aggregate over one table: the leaf that stands in a plan where the table was.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use aggregate::{Aggregate, Aggregation, Function, Job, Wanted};
use arrow::array::{ArrayRef, new_null_array};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Extension, LogicalPlan, UserDefinedLogicalNodeCore, lit,
};
use layout::{ColumnId, Table};

use crate::SqlError;
use crate::convert::from_logical;
use crate::functions::function_of;
use crate::join::{self, JoinKind};
use crate::top::Needed;

/// Its output is the keys, then the aggregates. That of a look-up table has neither, and gives all its rows.
#[derive(Debug)]
pub(crate) struct Gather {
    /// Its place among the query's gathers.
    pub number: usize,
    pub table: Arc<Table>,
    /// The columns of the last join, or else the table's, as the expressions name them.
    pub input: DFSchemaRef,
    pub output: DFSchemaRef,
    pub parts: Parts,
    pub needed: Needed,
    /// Whether its rows may have a look-up table's doubles, among which -0 is kept.
    pub has_stored_doubles: bool,
}

/// Expressions over the input's columns. They may hold subqueries, which must be answered first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Parts {
    pub joins: Vec<Join>,
    pub filter: Vec<Expr>,
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Expr>,
}

/// See [`join::Join`].
#[derive(Clone, Debug)]
pub(crate) struct Join {
    /// What `filter` and `columns` read.
    pub input: DFSchemaRef,
    pub filter: Vec<Expr>,
    pub columns: Vec<Expr>,
    pub kind: JoinKind,
    /// The root runs it first, as it does a subquery.
    pub other: Arc<LogicalPlan>,
    pub on: Vec<Expr>,
    pub output: DFSchemaRef,
}

impl Join {
    pub fn lower(&self, other: Vec<ArrayRef>) -> Result<join::Join, SqlError> {
        let (filter, columns) =
            (convert_all(&self.filter, &self.input)?, convert_all(&self.columns, &self.input)?);
        let (on, networks) = (convert_all(&self.on, &self.output)?, None);
        Ok(join::Join { filter, columns, kind: self.kind, other, on, networks })
    }

    /// If the join reads its look-up table by itself. The root then does not run `other`.
    pub fn networks(&self) -> Option<join::Networks> {
        let on = convert_all(&self.on, &self.output).ok()?;
        join::Networks::new(crate::lookup::Selection::of(&self.other)?, self.kind, self.columns.len(), &on)
    }
}

fn convert(expr: &Expr, input: &DFSchema) -> Result<expr::Expr, SqlError> {
    let place = |column: &_| Some(ColumnId(input.maybe_index_of_column(column)?.try_into().ok()?));
    Ok(from_logical(expr, input, &place)?)
}

pub(crate) fn convert_all(exprs: &[Expr], input: &DFSchema) -> Result<Vec<expr::Expr>, SqlError> {
    exprs.iter().map(|expr| convert(expr, input)).collect()
}

impl Parts {
    pub fn iter(&self) -> impl Iterator<Item = &Expr> {
        let joined =
            self.joins.iter().flat_map(|join| join.filter.iter().chain(&join.columns).chain(&join.on));
        joined.chain(&self.filter).chain(&self.keys).chain(&self.aggregates)
    }

    pub fn try_map(self, mut f: impl FnMut(Expr) -> Result<Expr>) -> Result<Self> {
        let mut map = |exprs: Vec<Expr>| exprs.into_iter().map(&mut f).collect::<Result<_>>();
        let join = |join: Join| {
            Ok(Join { filter: map(join.filter)?, columns: map(join.columns)?, on: map(join.on)?, ..join })
        };
        let joins = self.joins.into_iter().map(join).collect::<Result<_>>()?;
        Ok(Self {
            joins,
            filter: map(self.filter)?,
            keys: map(self.keys)?,
            aggregates: map(self.aggregates)?,
        })
    }

    /// The plans of the joins' other sides, and then those of the subqueries.
    pub fn subqueries(&self) -> Vec<Arc<LogicalPlan>> {
        let mut plans: Vec<_> = self.joins.iter().map(|join| join.other.clone()).collect();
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
    ///
    /// If it has joins, the result's columns are those of the last, and not the table's.
    pub fn lower(&self, parts: &Parts) -> Result<Aggregation, SqlError> {
        let (filter, keys) =
            (convert_all(&parts.filter, &self.input)?, convert_all(&parts.keys, &self.input)?);
        let aggregates =
            parts.aggregates.iter().map(|call| self.aggregate(call)).collect::<Result<Vec<_>, _>>()?;
        let types = keys.iter().map(|key| Ok(key.ty)).chain(aggregates.iter().map(Aggregate::ty));
        let wanted = match keys.is_empty() {
            true => Wanted::default(),
            false => self.needed.of_groups(&self.output, &types.collect::<Result<Vec<_>, _>>()?),
        };
        Ok(Aggregation { table: self.table.id, filter, keys, aggregates, wanted })
    }

    /// The number of [`Self::leaf_for_rows`], which no gather has.
    pub fn number_for_rows(&self) -> usize {
        !self.number
    }

    /// A leaf for the rows that `plan` has computed from its groups.
    pub fn leaf_for_rows(&self, plan: &LogicalPlan) -> LogicalPlan {
        let gather = Self {
            number: self.number_for_rows(),
            table: self.table.clone(),
            input: self.input.clone(),
            output: crate::cut::nullable(plan.schema()),
            parts: Parts::default(),
            needed: Needed::default(),
            has_stored_doubles: Leaf::all_of(plan).iter().any(|gather| gather.has_stored_doubles),
        };
        LogicalPlan::Extension(Extension { node: Arc::new(Leaf(Arc::new(gather))) })
    }

    /// The rows that it reads, as far as the tests without a subquery tell.
    pub fn rows(&self) -> Job {
        let (filter, input) = match self.parts.joins.first() {
            Some(join) => (&join.filter, &join.input),
            None => (&self.parts.filter, &self.input),
        };
        let tests = filter.iter().flat_map(split_conjunction).filter_map(|test| convert(test, input).ok());
        Job::of_rows(self.table.id, &tests.collect::<Vec<_>>())
    }

    /// What the peers will be asked, as far as that is known before anything has run.
    pub fn outline(&self) -> Option<Aggregation> {
        self.outline_of(&self.parts)
    }

    /// An outline with the same route as one whose filter has `x IN (subquery)`, since any list takes the same.
    pub fn outline_with_any_lists(&self) -> Option<Aggregation> {
        let any_list = |test: Expr| match test {
            Expr::InSubquery(test) => {
                let null = ScalarValue::try_from(test.expr.get_type(&self.input)?)?;
                Ok(Transformed::new(
                    test.expr.in_list(vec![lit(null)], test.negated),
                    true,
                    TreeNodeRecursion::Jump,
                ))
            }
            Expr::BinaryExpr(ref both) if both.op.is_logic_operator() => Ok(Transformed::no(test)),
            // Any deeper, and the made-up list would become part of an advised key.
            _ => Ok(Transformed::new(test, false, TreeNodeRecursion::Jump)),
        };
        let filter =
            self.parts.filter.iter().map(|test| Some(test.clone().transform_down(any_list).ok()?.data));
        let filter = filter.collect::<Option<_>>()?;
        self.outline_of(&Parts { filter, ..self.parts.clone() })
    }

    fn outline_of(&self, parts: &Parts) -> Option<Aggregation> {
        let aggregation = self.lower(parts).ok()?;
        let with_nulls = |join: &Join| {
            let nulls = join.other.schema().fields().iter().map(|field| new_null_array(field.data_type(), 1));
            join.lower(nulls.collect()).ok()
        };
        match &self.parts.joins.iter().map(with_nulls).collect::<Option<Vec<_>>>()?[..] {
            [] => Some(aggregation),
            joins => join::outline_on_join(&aggregation, &self.table, joins),
        }
    }

    fn convert(&self, expr: &Expr) -> Result<expr::Expr, SqlError> {
        convert(expr, &self.input)
    }

    fn aggregate(&self, expr: &Expr) -> Result<Aggregate, SqlError> {
        let call = match expr {
            Expr::Alias(alias) => return self.aggregate(&alias.expr),
            Expr::AggregateFunction(call) => call,
            other => return Err(SqlError::unsupported(format!("the aggregate {other}"))),
        };
        let (function, first, second) = function_of(call)?;
        let mut argument = self.convert(first)?;
        if let Some(second) = second {
            argument = argument.pair(self.convert(second)?);
        }
        let never_null = match argument.as_column() {
            Some(column) => self.parts.joins.is_empty() && !self.table.schema.column(column).nullable,
            None => first.as_literal().is_some_and(|value| !value.is_null()),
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
