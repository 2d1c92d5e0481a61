//! Scalar expressions. We bind their columns and subqueries, DataFusion names the operations
//! between those, and [`super::nodes`] types them.

use std::collections::BTreeMap;
use std::mem::replace;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::tree_node::TreeNode;

use datafusion::common::{DFSchema, DataFusionError, Result, Spans};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Subquery, lit, placeholder,
};
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, UnaryOperator, VisitMut,
    VisitorMut,
};

use super::nodes::{Leaf, Nodes};
use super::scope::Scope;
use super::wanted::type_for_parameter;
use super::{Binder, unsupported, window, wrong};
use crate::Mistake;
use crate::context::as_binary;
use crate::cut::reads_rows;
use crate::error::to_datafusion;
use crate::functions::row;
use crate::syntax::folded;
use crate::typing::{Kind, reading};

impl Binder<'_> {
    pub(super) fn expr(&self, written: ast::Expr, scope: &Scope) -> Result<Expr> {
        self.expr_as(written, scope, None)
    }

    /// If it is a parameter without a type, it gets `wanted`.
    pub(super) fn expr_as(
        &self,
        mut written: ast::Expr,
        scope: &Scope,
        wanted: Option<&DataType>,
    ) -> Result<Expr> {
        let mut leaves = Leaves { binder: self, scope, found: BTreeMap::new() };
        if let ControlFlow::Break(error) = written.visit(&mut leaves) {
            return Err(error);
        }
        let fields = leaves.found.iter().map(|(name, leaf)| Field::new(name, leaf.ty.clone(), true));
        let names = DFSchema::try_from(Schema::new(fields.collect::<Vec<_>>()))?;
        let operations =
            SqlToRel::new(&self.context).sql_to_expr(written, &names, &mut PlannerContext::new())?;
        let schema = leaves.columns_read()?;
        Nodes { binder: self, scope, typer: self.typer(&schema), leaves: &leaves.found }
            .all(operations, wanted)
    }

    /// An expression in a clause that sees one row at a time.
    pub(super) fn row_expr(&self, written: ast::Expr, scope: &Scope, clause: &str) -> Result<Expr> {
        let expr = self.expr(written, scope)?;
        refuse_calls(&expr, clause)?;
        Ok(expr)
    }

    /// The same, for a condition.
    pub(super) fn test(&self, written: ast::Expr, scope: &Scope, clause: &str) -> Result<Expr> {
        let test = self.expr_as(written, scope, Some(&DataType::Boolean))?;
        refuse_calls(&test, clause).map(|()| test)
    }
}

pub(super) fn refuse_calls(expr: &Expr, place: &str) -> Result<()> {
    match expr.exists(|node| Ok(matches!(node, Expr::AggregateFunction(_) | Expr::WindowFunction(_))))? {
        true => Mistake::Grouping.error(format!("{place} cannot hold an aggregate or a window function")),
        false => Ok(()),
    }
}

/// Binds each column and subquery, and leaves a plain name in its place.
struct Leaves<'a> {
    binder: &'a Binder<'a>,
    scope: &'a Scope<'a>,
    found: BTreeMap<String, Leaf>,
}

impl VisitorMut for Leaves<'_> {
    type Break = DataFusionError;

    fn pre_visit_expr(&mut self, written: &mut ast::Expr) -> ControlFlow<DataFusionError> {
        let before = self.binder.count_uses();
        match self.bind(replace(written, ast::Expr::value(ast::Value::Null))) {
            Ok(replacement) => *written = replacement,
            Err(error) => return ControlFlow::Break(error),
        }
        if let ast::Expr::Identifier(leaf) = written
            && let Some(leaf) = self.found.get_mut(&leaf.value)
        {
            leaf.uses = self.binder.take_uses(before);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, written: &mut ast::Expr) -> ControlFlow<DataFusionError> {
        let ast::Expr::Function(call) = written else { return ControlFlow::Continue(()) };
        self.whole_rows(call).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}

impl Leaves<'_> {
    fn columns_read(&self) -> Result<DFSchema> {
        let mut types = BTreeMap::new();
        for Leaf { expr, ty, .. } in self.found.values() {
            let node = if let Expr::Alias(marked) = expr { &*marked.expr } else { expr };
            if let Expr::Column(column) = node {
                types.insert(column, ty);
                continue;
            }
            for column in expr.column_refs() {
                // One that is no attribute tells of a row's presence.
                let attribute = self.scope.attributes.iter().find(|attribute| attribute.column == *column);
                types.insert(column, attribute.map_or(&DataType::Boolean, |it| it.field.data_type()));
            }
        }
        let fields = types.into_iter().map(|(column, ty)| {
            (column.relation.clone(), Arc::new(Field::new(&column.name, ty.clone(), true)))
        });
        DFSchema::new_with_metadata(fields.collect(), Default::default())
    }

    /// Binds the argument of `count(t.*)`. Nothing else takes a whole row.
    fn whole_rows(&mut self, call: &mut ast::Function) -> Result<()> {
        let FunctionArguments::List(list) = &mut call.args else { return Ok(()) };
        for argument in &mut list.args {
            let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(path)) = argument else { continue };
            let last = |path: &ast::ObjectName| path.0.last().and_then(|part| part.as_ident()).map(folded);
            let table = last(path).unwrap_or_default();
            if !self.scope.sees_table(&table) {
                return wrong(format!("there is no table {table} in FROM"));
            }
            let counts = last(&call.name).as_deref() == Some("count")
                && list.duplicate_treatment != Some(ast::DuplicateTreatment::Distinct);
            let ours = self.scope.attributes.iter().find(|attribute| counts && attribute.is_of(Some(&table)));
            let Some(attribute) = ours else {
                return unsupported(format!("the whole row {table} as a value"));
            };
            let presence = attribute.presence.clone().unwrap_or(lit(1i64));
            let leaf = self.leaf(format!("{table}.*"), presence, DataType::Boolean);
            *argument = FunctionArg::Unnamed(FunctionArgExpr::Expr(leaf));
        }
        Ok(())
    }

    fn bind(&mut self, written: ast::Expr) -> Result<ast::Expr> {
        use ast::Expr as Sql;
        expr::checkpoint(size_of::<Expr>()).map_err(to_datafusion)?;
        let is_query = |operand: &Sql| matches!(operand, Sql::Subquery(_));
        let test = match written {
            Sql::Identifier(name) => return self.column(&[name]),
            Sql::CompoundIdentifier(path) => return self.column(&path),
            Sql::Function(mut call) => {
                window::spell_out(&mut call, self.scope, self.binder)?;
                return Ok(Sql::Function(call));
            }
            Sql::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
                return Ok(self.leaf(format!("(parameter {name})"), placeholder(name), DataType::Null));
            }
            Sql::UnaryOp {
                op: op @ (UnaryOperator::Not | UnaryOperator::Minus | UnaryOperator::Plus),
                expr,
            } if !matches!(&*expr, Sql::Value(it) if matches!(it.value, ast::Value::Number(..))) => {
                return Ok(as_binary(op, expr));
            }
            Sql::Tuple(_) => return unsupported("a row value such as (a, b)"),
            Sql::QualifiedWildcard(table, _) => {
                return unsupported(format!("the whole row {table} as a value"));
            }
            Sql::Subquery(query) => {
                let value = self.columns(*query, 1)?;
                let field = value.subquery.schema().field(0).clone();
                return Ok(self
                    .subquery_leaf(reading(Expr::ScalarSubquery(value), &field), field.data_type().clone()));
            }
            Sql::Exists { subquery, negated } => {
                Expr::Exists(Exists::new(self.subquery(*subquery)?, negated))
            }
            Sql::InSubquery { expr, subquery, negated } => {
                let (value, values) = self.sought_and_set(*expr, *subquery)?;
                Expr::InSubquery(InSubquery::new(Box::new(value), values, negated))
            }
            Sql::AnyOp { left, compare_op, right, .. } if is_query(&right) => {
                self.quantified(*left, &compare_op, SetQuantifier::Any, *right)?
            }
            Sql::AllOp { left, compare_op, right } if is_query(&right) => {
                self.quantified(*left, &compare_op, SetQuantifier::All, *right)?
            }
            Sql::AnyOp { .. } | Sql::AllOp { .. } => return unsupported("this form of ANY or ALL"),
            other => return Ok(other),
        };
        Ok(self.subquery_leaf(test, DataType::Boolean))
    }

    /// The name is one that DataFusion's messages can show.
    fn add(&mut self, name: String, leaf: Leaf) -> ast::Expr {
        self.found.insert(name.clone(), leaf);
        ast::Expr::Identifier(Ident::with_quote('"', name))
    }

    fn leaf(&mut self, name: String, expr: Expr, ty: DataType) -> ast::Expr {
        self.add(name, Leaf { expr, ty, is_untyped: false, uses: Vec::new() })
    }

    fn subquery_leaf(&mut self, expr: Expr, ty: DataType) -> ast::Expr {
        let is_untyped = matches!(expr, Expr::InSubquery(_) | Expr::SetComparison(_));
        self.add(
            format!("(subquery {})", self.found.len() + 1),
            Leaf { expr, ty, is_untyped, uses: Vec::new() },
        )
    }

    fn column(&mut self, path: &[Ident]) -> Result<ast::Expr> {
        let written = ast::ObjectName::from(path.to_vec()).to_string();
        let mut parts = path.iter().rev().map(folded);
        let (name, table) = (parts.next().unwrap_or_default(), parts.next());
        if let Some((expr, field)) = self.scope.column(table.as_deref(), &name)? {
            return Ok(self.leaf(written, reading(expr, &field), field.data_type().clone()));
        }
        if let (None, Some(expr)) = (&table, self.scope.alias(&name)?) {
            let fields =
                self.scope.attributes.iter().map(|at| (at.column.relation.clone(), at.field.clone()));
            let ty = expr.get_type(&DFSchema::new_with_metadata(fields.collect(), Default::default())?)?;
            return Ok(self.leaf(written, self.binder.budget.copy(expr)?, ty));
        }
        if written.eq_ignore_ascii_case("user") {
            return Ok(self.leaf(written, lit("admin"), DataType::Utf8));
        }
        let place = path[0].span.start;
        match table {
            Some(table) => Mistake::UnknownColumn.error(format!("there is no column {table}.{name}{place}")),
            None if self.scope.sees_table(&name) => unsupported(format!("the whole row {name} as a value")),
            None => Mistake::UnknownColumn.error(format!("there is no column {name}{place}")),
        }
    }

    fn subquery(&self, query: ast::Query) -> Result<Subquery> {
        let subquery = Arc::new(self.binder.query(query, self.scope)?);
        // Nothing reads this list: `algebra::outer_columns` finds them, also after they have been redirected.
        Ok(Subquery { subquery, outer_ref_columns: Vec::new(), spans: Spans::new() })
    }

    fn columns(&self, query: ast::Query, wanted: usize) -> Result<Subquery> {
        let inner = self.subquery(query)?;
        match wanted {
            _ if inner.subquery.schema().fields().len() == wanted => Ok(inner),
            1 => wrong("this subquery must give one column"),
            _ => wrong(format!("this subquery must give {wanted} columns")),
        }
    }

    /// The two sides of `IN`. The columns of a subquery become a row once they have been typed.
    fn sought_and_set(&self, sought: ast::Expr, query: ast::Query) -> Result<(Expr, Subquery)> {
        let (fields, is_row) = match sought {
            ast::Expr::Tuple(fields) => (fields, true),
            one => (vec![one], false),
        };
        let values = self.set(query, fields.len())?;
        let bind = |(value, column): (_, &FieldRef)| {
            let wanted = type_for_parameter(column.data_type(), Kind::of_field(column), true);
            let value = self.binder.expr_as(value, self.scope, Some(&wanted))?;
            // It may yet meet an instant.
            let is_local = matches!(value, Expr::Alias(_))
                && Kind::of(&value, DFSchema::empty_ref())? == Some(Kind::Local);
            Ok(if is_local { value } else { value.unalias() })
        };
        let mut fields = fields
            .into_iter()
            .zip(values.subquery.schema().fields())
            .map(bind)
            .collect::<Result<Vec<_>>>()?;
        Ok((if is_row { row(fields) } else { fields.remove(0) }, values))
    }

    /// `IN`, `ANY` and `ALL` do not care how often a value occurs, so their subquery is as good as aggregated.
    fn set(&self, query: ast::Query, width: usize) -> Result<Subquery> {
        let mut values = self.columns(query, width)?;
        if reads_rows(&values.subquery) {
            values.subquery = Arc::new(LogicalPlan::Distinct(Distinct::All(values.subquery)));
        }
        Ok(values)
    }

    fn quantified(
        &self,
        value: ast::Expr,
        op: &BinaryOperator,
        quantifier: SetQuantifier,
        values: ast::Expr,
    ) -> Result<Expr> {
        let ast::Expr::Subquery(values) = values else { unreachable!("the caller has looked") };
        if matches!(value, ast::Expr::Tuple(_)) {
            return unsupported("a row value such as (a, b)");
        }
        let (value, values) =
            self.sought_and_set(value, *values).map(|(value, values)| (Box::new(value), values))?;
        let op = match (op, quantifier) {
            (BinaryOperator::Eq, SetQuantifier::Any) | (BinaryOperator::NotEq, SetQuantifier::All) => {
                return Ok(Expr::InSubquery(InSubquery::new(
                    value,
                    values,
                    quantifier == SetQuantifier::All,
                )));
            }
            (BinaryOperator::Eq, _) => Operator::Eq,
            (BinaryOperator::NotEq, _) => Operator::NotEq,
            (BinaryOperator::Lt, _) => Operator::Lt,
            (BinaryOperator::LtEq, _) => Operator::LtEq,
            (BinaryOperator::Gt, _) => Operator::Gt,
            (BinaryOperator::GtEq, _) => Operator::GtEq,
            _ => return unsupported(format!("{op} {quantifier}")),
        };
        Ok(Expr::SetComparison(SetComparison::new(value, values, op, quantifier)))
    }
}
