//! Cuts every aggregate over a table out of a typed plan, and refuses the plan if a table is left in it.
//!
//! That refusal is the guard against gathering raw rows, and it does not depend on recognising a query's shape.

mod joins;
mod records;
mod subqueries;
mod ties;

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, DataFusionError, Result};
use datafusion::logical_expr::{Distinct, Expr, Extension, LogicalPlan, TableScan};
use layout::{Table, Type};

use self::joins::without_unread_columns;
use crate::SqlError;
use crate::above::is_inner_join;
use crate::algebra::{self, outer_columns};
use crate::context::Source;
use crate::gather::{Gather, Join, Leaf, Parts};
use crate::top::Needed;
use crate::typing::{Budget, check_depth};

pub(crate) fn cut(plan: LogicalPlan, budget: &Budget) -> Result<LogicalPlan> {
    Cutter { budget, spare: Budget::new(), gathers: 0 }.cut(plan, Needed::default(), false)
}

/// A table's rows, after any number of projections, filters and joins.
struct Rows {
    table: Arc<Table>,
    joins: Vec<Join>,
    /// The columns of the last join, or else the table's.
    input: DFSchemaRef,
    filter: Vec<Expr>,
    output: DFSchemaRef,
    /// Each output column in terms of the input's, unless they are among the input's.
    columns: Option<Vec<Expr>>,
}

struct Cutter<'a> {
    budget: &'a Budget,
    /// For what is only an optimisation, and so must not make a statement too complex.
    spare: Budget,
    gathers: usize,
}

/// Whether a plan only projects, filters or sorts the rows of one log, or joins them to something else.
pub(crate) fn reads_rows(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(scan) => !table_of(scan).schema.is_lookup(),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Sort(_) => {
            reads_rows(plan.inputs()[0])
        }
        LogicalPlan::Join(join) => reads_rows(&join.left) != reads_rows(&join.right),
        _ => false,
    }
}

fn table_of(scan: &TableScan) -> &Arc<Table> {
    &scan.source.downcast_ref::<Source>().expect("every table is a Source").table
}

/// DataFusion takes a subquery's value to be never NULL if its column is not, and forgets that it may give no row.
pub(crate) fn nullable(schema: &DFSchema) -> DFSchemaRef {
    let fields = schema
        .iter()
        .map(|(table, field)| (table.cloned(), Arc::new(Field::clone(field).with_nullable(true))));
    Arc::new(
        DFSchema::new_with_metadata(fields.collect(), Default::default()).expect("the names are the same"),
    )
}

fn correlated() -> DataFusionError {
    SqlError::unsupported(
        "a correlated subquery over a table's rows, unless it only picks rows of a look-up table,",
    )
    .into()
}

fn raw_rows(how: &str) -> SqlError {
    SqlError::RawRows(format!(
        "{how} would return raw records; ask for aggregates of them, or for SELECT DISTINCT of some columns"
    ))
}

impl Cutter<'_> {
    /// `aggregated` says that an aggregate further up would have hidden any rows that are found here.
    fn cut(&mut self, mut plan: LogicalPlan, needed: Needed, aggregated: bool) -> Result<LogicalPlan> {
        if reads_rows(&plan) {
            return Err(raw_rows("this query").into());
        }
        if let LogicalPlan::TableScan(lookup) = &plan {
            return Ok(self.leaf(
                self.rows(&plan)?,
                Parts::default(),
                &lookup.projected_schema,
                Needed::default(),
            ));
        }
        if plan.inputs().into_iter().any(reads_rows) {
            let what = match &plan {
                LogicalPlan::Aggregate(node) => {
                    return self.gather(&node.input, &node.group_expr, &node.aggr_expr, &node.schema, needed);
                }
                LogicalPlan::Distinct(Distinct::All(input)) => {
                    let keys: Vec<_> = input.schema().columns().into_iter().map(Expr::Column).collect();
                    return self.gather(input, &keys, &[], input.schema(), needed);
                }
                _ if !aggregated => return Err(raw_rows("this query").into()),
                LogicalPlan::Join(_) => "a join",
                LogicalPlan::Union(_) => "a UNION",
                LogicalPlan::Window(_) => "a window function",
                LogicalPlan::Limit(_) => "a LIMIT",
                _ => "this operation",
            };
            return Err(SqlError::Unsupported(format!(
                "{what} is not supported on raw rows; aggregate them first"
            ))
            .into());
        }
        let aggregated = aggregated || matches!(plan, LogicalPlan::Aggregate(_));
        let columns = plan.schema().clone();
        if let (LogicalPlan::Sort(sort), Some(rows)) = (&mut plan, needed.of_a_sort()) {
            sort.fetch = Some(rows.max(1));
            ties::order_by_keys(sort)?;
        }
        let needed = needed.below(&plan, &self.spare);
        let plan = plan.map_subqueries(|subquery| self.cut_subquery(subquery))?.data;
        let plan = plan
            .map_children(|input| self.cut(input, needed.clone(), aggregated).map(Transformed::yes))?
            .data;
        match plan.schema().fields().len() > columns.fields().len() {
            true => algebra::project(plan, columns.columns().into_iter().map(Expr::Column).collect()),
            false => Ok(plan),
        }
    }

    fn cut_subquery(&mut self, subquery: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        subquery.map_children(|plan| self.cut(plan, Needed::default(), false).map(Transformed::yes))
    }

    fn gather(
        &mut self,
        input: &LogicalPlan,
        keys: &[Expr],
        aggregates: &[Expr],
        output: &DFSchemaRef,
        needed: Needed,
    ) -> Result<LogicalPlan> {
        assert_eq!(keys.len() + aggregates.len(), output.fields().len(), "columns are matched by position");
        let mut rows = self.rows(input)?;
        let exprs = self.unnest([keys, aggregates].concat(), &mut rows)?;
        let (keys, aggregates) = exprs.split_at(keys.len());
        let (keys, aggregates) = (self.restate_all(keys, &rows)?, self.restate_all(aggregates, &rows)?);
        records::refuse_whole(&keys, &aggregates, &rows)?;
        let parts = Parts { joins: take(&mut rows.joins), filter: take(&mut rows.filter), keys, aggregates };
        let mut parts = without_unread_columns(parts)?.try_map(|expr| self.cut_inner(expr))?;
        for join in &mut parts.joins {
            if !outer_columns(&join.other).is_empty() {
                return Err(correlated());
            }
            join.other = Arc::new(self.cut((*join.other).clone(), Needed::default(), true)?);
        }
        Ok(self.leaf(rows, parts, output, needed))
    }

    fn leaf(&mut self, rows: Rows, parts: Parts, output: &DFSchemaRef, needed: Needed) -> LogicalPlan {
        self.gathers += 1;
        let schema = &rows.table.schema;
        let gather = Gather {
            number: self.gathers,
            has_stored_doubles: schema.is_lookup() && schema.columns().iter().any(|it| it.ty == Type::Double),
            table: rows.table,
            input: rows.input,
            output: nullable(output),
            parts,
            needed,
        };
        LogicalPlan::Extension(Extension { node: Arc::new(Leaf(Arc::new(gather))) })
    }

    /// Cuts the subqueries of an expression that peers will evaluate.
    fn cut_inner(&mut self, expr: Expr) -> Result<Expr> {
        let cut = expr.transform_up(|mut node| {
            let subquery = match &mut node {
                Expr::ScalarSubquery(subquery) => subquery,
                Expr::InSubquery(test) => &mut test.subquery,
                Expr::Exists(test) => &mut test.subquery,
                Expr::SetComparison(_) => {
                    return Err(SqlError::unsupported("ANY or ALL over a table's rows").into());
                }
                Expr::OuterReferenceColumn(..) => return Err(correlated()),
                _ => return Ok(Transformed::no(node)),
            };
            if !outer_columns(&subquery.subquery).is_empty() {
                return Err(correlated());
            }
            subquery.subquery = Arc::new(self.cut((*subquery.subquery).clone(), Needed::default(), false)?);
            Ok(Transformed::yes(node))
        })?;
        Ok(cut.data)
    }

    fn rows(&self, plan: &LogicalPlan) -> Result<Rows> {
        if let LogicalPlan::TableScan(scan) = plan {
            let table = table_of(scan).clone();
            let schema = &scan.projected_schema;
            return Ok(Rows {
                table,
                joins: Vec::new(),
                input: schema.clone(),
                filter: Vec::new(),
                output: schema.clone(),
                columns: None,
            });
        }
        if is_inner_join(plan) {
            return self.inner_joins(plan);
        }
        if let LogicalPlan::Join(join) = plan {
            return self.outer_join(join);
        }
        let mut rows = self.rows(plan.inputs()[0])?;
        match plan {
            LogicalPlan::Filter(filter) => self.narrow(&mut rows, vec![filter.predicate.clone()])?,
            LogicalPlan::Projection(projection) => {
                let exprs = self.unnest(projection.expr.clone(), &mut rows)?;
                (rows.columns, rows.output) = (Some(self.restate_all(&exprs, &rows)?), plan.schema().clone());
                return Ok(rows);
            }
            _ => {}
        }
        rows.project(plan.schema());
        Ok(rows)
    }

    fn restate_all(&self, exprs: &[Expr], rows: &Rows) -> Result<Vec<Expr>> {
        exprs.iter().map(|expr| self.restate(expr, rows)).collect()
    }

    /// An expression over `rows`, in terms of their input's columns.
    fn restate(&self, expr: &Expr, rows: &Rows) -> Result<Expr> {
        let expr = expr.clone().unalias();
        let Some(columns) = &rows.columns else { return Ok(expr) };
        let restated = expr.transform_up(|node| match &node {
            Expr::Column(name) => {
                Ok(Transformed::yes(self.budget.copy(&columns[rows.output.index_of_column(name)?])?))
            }
            _ => Ok(Transformed::no(node)),
        })?;
        check_depth(&restated.data)?;
        Ok(restated.data)
    }
}
