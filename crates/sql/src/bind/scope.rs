//! What the names at one place in a query mean.

use std::cell::Cell;
use std::collections::BTreeMap;

use arrow::datatypes::FieldRef;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::WindowSpec;
use itertools::Itertools;

use super::wrong;
use crate::Mistake;

/// A column of a `FROM` clause, and how the user may name it.
#[derive(Clone)]
pub(super) struct Attribute {
    pub table: Option<String>,
    pub name: String,
    /// One side's key in a join with `USING`. Its bare name, and `*`, mean the column that merges both sides.
    pub needs_table: bool,
    pub column: Column,
    pub field: FieldRef,
    /// Under an outer join, a column that is NULL just where this one's table has no row.
    pub presence: Option<Expr>,
}

impl Attribute {
    /// One for each of the plan's columns.
    pub fn all_of(plan: &LogicalPlan, table: Option<&str>, names: Vec<String>) -> Vec<Self> {
        let attribute = |((qualifier, field), name): ((_, &FieldRef), _)| Self {
            table: table.map(Into::into),
            name,
            needs_table: false,
            column: Column::from((qualifier, field)),
            field: field.clone(),
            presence: None,
        };
        plan.schema().iter().zip(names).map(attribute).collect()
    }

    pub fn is_of(&self, table: Option<&str>) -> bool {
        table.map_or(!self.needs_table, |table| self.table.as_deref() == Some(table))
    }

    pub fn expr(&self) -> Expr {
        Expr::Column(self.column.clone())
    }
}

/// The place of the attribute that a name means, if there is one.
pub(super) fn find(attributes: &[Attribute], table: Option<&str>, name: &str) -> Result<Option<usize>> {
    let found = attributes.iter().positions(|attribute| attribute.name == name && attribute.is_of(table));
    found.at_most_one().or_else(|_| {
        Mistake::AmbiguousColumn.error(format!("the column {name} is ambiguous; say which is meant"))
    })
}

pub(super) struct Cte {
    pub plan: LogicalPlan,
    pub columns: Vec<String>,
    pub was_read: Cell<bool>,
}

impl Cte {
    pub fn new(plan: LogicalPlan, columns: Vec<String>) -> Self {
        Self { plan, columns, was_read: Cell::new(false) }
    }
}

#[derive(Default)]
pub(super) struct Scope<'a> {
    pub attributes: Vec<Attribute>,
    pub windows: BTreeMap<String, WindowSpec>,
    /// The select list, for the clauses after it. It is tried last, for a name that means nothing else.
    pub aliases: Vec<(String, Expr)>,
    ctes: BTreeMap<String, Cte>,
    outer: Option<&'a Scope<'a>>,
}

impl Scope<'_> {
    pub fn inner(&self, attributes: Vec<Attribute>) -> Scope<'_> {
        Scope { attributes, outer: Some(self), ..Scope::default() }
    }

    fn outward(&self) -> impl Iterator<Item = &Scope<'_>> {
        std::iter::successors(Some(self), |scope| scope.outer)
    }

    pub fn depth(&self) -> usize {
        self.outward().count()
    }

    /// Whether it is that of a statement's own `SELECT`, inside those of the statement and of its `WITH`.
    pub fn is_outermost(&self) -> bool {
        self.depth() == 3
    }

    pub fn define(&mut self, name: String, cte: Cte) -> Result<()> {
        match self.ctes.insert(name.clone(), cte) {
            Some(_) => wrong(format!("WITH defines {name} twice")),
            None => Ok(()),
        }
    }

    pub fn cte(&self, name: &str) -> Option<&Cte> {
        self.outward().find_map(|scope| scope.ctes.get(name))
    }

    /// The nearest column of this name, and its type. A table hides any of the same name further out.
    pub fn column(&self, table: Option<&str>, name: &str) -> Result<Option<(Expr, FieldRef)>> {
        for (depth, scope) in self.outward().enumerate() {
            if let Some(place) = find(&scope.attributes, table, name)? {
                let Attribute { column, field, .. } = scope.attributes[place].clone();
                let expr = match depth {
                    0 => Expr::Column(column),
                    _ => Expr::OuterReferenceColumn(field.clone(), column),
                };
                return Ok(Some((expr, field)));
            }
            if table.is_some() && scope.has_table(table) {
                break;
            }
        }
        Ok(None)
    }

    fn has_table(&self, table: Option<&str>) -> bool {
        self.attributes.iter().any(|attribute| attribute.is_of(table))
    }

    pub fn sees_table(&self, table: &str) -> bool {
        self.outward().any(|scope| scope.has_table(Some(table)))
    }

    /// The expression in the select list that has this name.
    pub fn alias(&self, name: &str) -> Result<Option<&Expr>> {
        let found = self.aliases.iter().filter(|(alias, _)| alias == name).map(|(_, expr)| expr);
        found.dedup().at_most_one().or_else(|_| wrong(format!("{name} is the name of two columns")))
    }
}
