//! One `SELECT`, clause by clause in the order in which they take effect.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, Sort, SortExpr, lit};
use datafusion::sql::sqlparser::ast::{self, OrderByExpr, SelectItem, SelectItemQualifiedWildcardKind};

use super::from::Relation;
use super::scope::{Attribute, Scope};
use super::spellings::Spellings;
use super::{Binder, gapfill, outputs, series, shown_names, unsupported, window, wrong};
use crate::algebra;
use crate::syntax::{default_name, folded};
use crate::typing::{check_name, check_width, reading};

/// The select list, and after it whatever else the later clauses need to have computed.
struct Outputs {
    columns: Vec<(String, Expr)>,
    /// How many of them the user asked for.
    width: usize,
}

impl Outputs {
    fn new(columns: Vec<(String, Expr)>) -> Self {
        Self { width: columns.len(), columns }
    }

    fn place_of(&mut self, expr: Expr) -> usize {
        self.columns.iter().position(|(_, known)| *known == expr).unwrap_or_else(|| {
            self.columns.push((String::new(), expr));
            self.columns.len() - 1
        })
    }
}

/// A key of `ORDER BY`, as a place among the outputs.
struct Key {
    place: usize,
    ascending: bool,
    nulls_first: bool,
}

impl Binder<'_> {
    pub(super) fn select(
        &self,
        mut select: ast::Select,
        mut order: Vec<OrderByExpr>,
        outer: &Scope,
    ) -> Result<LogicalPlan> {
        let gapfill = gapfill::take_calls(&mut select, &mut order)?;
        series::move_to_from(&mut select);
        let Relation { mut plan, attributes } = self.relations(select.from, outer)?;
        let mut scope = outer.inner(attributes);
        // PostgreSQL types parameters by the select list, WHERE, HAVING, ORDER BY, GROUP BY, DISTINCT ON and last the windows.
        let in_outer_windows = self.swap_uses_in_windows(Vec::new());
        let before = self.count_uses();
        let test = select.selection.map(|test| self.test(test, &scope, "WHERE")).transpose()?;
        let gapfill = gapfill.map(|call| self.gapfill(call, test.clone(), &scope)).transpose()?;
        if let Some(test) = test {
            plan = self.filter(plan, test)?;
        }
        let in_where = self.take_uses(before);
        window::define_all(select.named_window, &mut scope, self.budget)?;
        let mut spellings = Spellings::for_keys(&select.group_by);
        scope.aliases = self.select_list(select.projection, &scope, &mut spellings)?;
        self.put_back_uses(in_where);

        let mut outputs = Outputs::new(scope.aliases.clone());
        let before = self.count_uses();
        let order = self.order_keys(order, &mut outputs, &scope)?;
        let in_order = self.take_uses(before);
        let distinct_on = match select.distinct.clone() {
            Some(ast::Distinct::On(keys)) => self.places(keys, &mut outputs, &scope)?,
            _ => Vec::new(),
        };
        let is_distinct = select.distinct == Some(ast::Distinct::Distinct);
        if is_distinct && outputs.columns.len() > outputs.width {
            return wrong("with DISTINCT, what is in ORDER BY must be in the select list");
        }

        let mut exprs: Vec<_> = outputs.columns.iter_mut().map(|(_, expr)| expr).collect();
        let in_distinct = self.take_uses(before);
        plan = self.group(
            plan,
            (select.group_by, spellings, gapfill),
            select.having,
            &mut exprs,
            &scope,
            in_order,
        )?;
        self.put_back_uses([in_distinct, self.swap_uses_in_windows(in_outer_windows)].concat());
        plan = self.windows(plan, &mut exprs)?;
        plan = self.project(plan, outputs.columns)?;
        if is_distinct {
            plan = self.distinct(plan)?;
        } else if !distinct_on.is_empty() {
            plan = self.first_of_each(plan, &distinct_on, &order)?;
        }
        self.narrow(self.sort(plan, &order)?, outputs.width)
    }

    /// Orders the result of a set operation, or of anything else that is not a plain `SELECT`.
    pub(super) fn order_all(
        &self,
        plan: LogicalPlan,
        order: Vec<OrderByExpr>,
        outer: &Scope,
    ) -> Result<LogicalPlan> {
        if order.is_empty() {
            return Ok(plan);
        }
        let mut scope = outer.inner(Attribute::all_of(&plan, None, shown_names(&plan)));
        scope.aliases = outputs(&plan);
        let mut outputs = Outputs::new(scope.aliases.clone());
        let order = self.order_keys(order, &mut outputs, &scope)?;
        for (_, expr) in &outputs.columns {
            super::expr::refuse_calls(expr, "this ORDER BY")?;
        }
        self.narrow(self.sort(self.project(plan, outputs.columns)?, &order)?, outputs.width)
    }

    fn select_list(
        &self,
        items: Vec<SelectItem>,
        scope: &Scope,
        spellings: &mut Spellings,
    ) -> Result<Vec<(String, Expr)>> {
        let mut list = Vec::new();
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) => {
                    list.push((default_name(&expr), spellings.bind(self, expr, scope)?))
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    list.push((folded(&alias), spellings.bind(self, expr, scope)?))
                }
                SelectItem::Wildcard(_) => list.extend(wildcard(None, scope)?),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(path), _) => {
                    let table = path.0.last().and_then(|part| part.as_ident()).map(folded);
                    list.extend(wildcard(table.as_deref(), scope)?);
                }
                other => return unsupported(other),
            }
            check_width(list.len())?;
        }
        list.iter().try_for_each(|(name, _)| check_name(name))?;
        if list.is_empty() { unsupported("an empty select list") } else { Ok(list) }
    }

    fn order_keys(&self, order: Vec<OrderByExpr>, outputs: &mut Outputs, scope: &Scope) -> Result<Vec<Key>> {
        let key = |key: OrderByExpr| {
            let ascending = key.options.asc.unwrap_or(true);
            let nulls_first = key.options.nulls_first.unwrap_or(!ascending);
            Ok(Key { place: self.place(key.expr, outputs, scope)?, ascending, nulls_first })
        };
        order.into_iter().map(key).collect()
    }

    fn places(&self, keys: Vec<ast::Expr>, outputs: &mut Outputs, scope: &Scope) -> Result<Vec<usize>> {
        keys.into_iter().map(|key| self.place(key, outputs, scope)).collect()
    }

    /// In `ORDER BY` and `DISTINCT ON` a bare name means an output, but a name inside an expression means an input.
    fn place(&self, key: ast::Expr, outputs: &mut Outputs, scope: &Scope) -> Result<usize> {
        let output = match bare(&key) {
            ast::Expr::Identifier(name) => scope.alias(&folded(name))?,
            // It would sort nothing, and was most likely meant for a name or a position.
            other if is_odd_constant(other) => {
                return unsupported(format!("the constant {other} as a key to order by"));
            }
            other => numbered(other, scope)?,
        };
        let expr = output.map_or_else(|| self.expr(key, scope), |expr| self.budget.copy(expr))?;
        check_width(outputs.columns.len())?;
        Ok(outputs.place_of(expr))
    }

    fn sort(&self, input: LogicalPlan, order: &[Key]) -> Result<LogicalPlan> {
        if order.is_empty() {
            return Ok(input);
        }
        self.typed(LogicalPlan::Sort(Sort {
            expr: sort_exprs(&input, order),
            input: Arc::new(input),
            fetch: None,
        }))
    }

    /// `DISTINCT ON`: numbers the rows that have the same keys, and keeps the first.
    fn first_of_each(&self, input: LogicalPlan, keys: &[usize], order: &[Key]) -> Result<LogicalPlan> {
        let columns = algebra::columns(&input);
        let partition = keys.iter().map(|&place| columns[place].clone()).collect();
        let (call, number) = self.names.define("", algebra::row_number(partition, sort_exprs(&input, order)));
        let numbered = self.typed(algebra::window(input, vec![call])?)?;
        let is_first = self.typer(numbered.schema()).all(number.eq(lit(1i64)))?;
        self.filter(numbered, is_first)
    }
}

fn sort_exprs(plan: &LogicalPlan, order: &[Key]) -> Vec<SortExpr> {
    let columns = algebra::columns(plan);
    order.iter().map(|key| columns[key.place].clone().sort(key.ascending, key.nulls_first)).collect()
}

fn wildcard(table: Option<&str>, scope: &Scope) -> Result<Vec<(String, Expr)>> {
    let meant = scope.attributes.iter().filter(|attribute| attribute.is_of(table));
    let columns: Vec<_> = meant
        .map(|attribute| (attribute.name.clone(), reading(attribute.expr(), &attribute.field)))
        .collect();
    match table {
        _ if !columns.is_empty() => Ok(columns),
        Some(table) if scope.sees_table(table) => unsupported(format!("{table}.* of an enclosing query")),
        Some(table) => wrong(format!("there is no table {table} in FROM")),
        None => wrong("SELECT * needs a FROM"),
    }
}

/// A string, or a negative number.
fn is_odd_constant(key: &ast::Expr) -> bool {
    match key {
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => matches!(**expr, ast::Expr::Value(_)),
        _ => matches!(key, ast::Expr::Value(constant) if constant.value.clone().into_string().is_some()),
    }
}

/// Without its parentheses.
pub(super) fn bare(expr: &ast::Expr) -> &ast::Expr {
    if let ast::Expr::Nested(inner) = expr { bare(inner) } else { expr }
}

/// The item of the select list that a key names by its position, if the key is a number.
pub(super) fn numbered<'a>(key: &ast::Expr, scope: &'a Scope) -> Result<Option<&'a Expr>> {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) = key else {
        return Ok(None);
    };
    match digits.parse().ok().and_then(|position: usize| scope.aliases.get(position.checked_sub(1)?)) {
        Some((_, expr)) => Ok(Some(expr)),
        None => wrong(format!("the select list has no column {digits}")),
    }
}
