//! Makes an expression's nodes from the bottom up, so that each has its type before the next is built on it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{Between, Expr, ExprSchemable, Operator, binary_expr};

use super::parameters::Use;
use super::scope::Scope;
use super::{Binder, unsupported, wrong};
use crate::algebra::columns_read;
use crate::context::UNARY_PLUS;
use crate::functions::ignores_order;
use crate::typing::{TIMESTAMP, Typer, is_number, local_time};

/// A column, a subquery or a parameter.
pub(super) struct Leaf {
    pub expr: Expr,
    pub ty: DataType,
    /// It is a test against a subquery, whose two sides have yet to meet in one type.
    pub is_untyped: bool,
    /// Of the parameters in a subquery. They count where it stands, though it is bound first.
    pub uses: Vec<Use>,
}

pub(super) struct Nodes<'a> {
    pub binder: &'a Binder<'a>,
    pub scope: &'a Scope<'a>,
    pub typer: Typer<'a>,
    pub leaves: &'a BTreeMap<String, Leaf>,
}

impl Nodes<'_> {
    /// `operations` have names in the places of their leaves. If they are only a parameter, that gets the type `wanted`.
    pub fn all(&self, operations: Expr, wanted: Option<&DataType>) -> Result<Expr> {
        // PostgreSQL comes to the parameters in a window's keys last, so those are made apart.
        let windows = RefCell::new(Vec::new());
        let down = |mut node| {
            // It has typed those of the first comparison before it comes to the upper bound.
            if let (Expr::Between(Between { expr, low, high, negated }), Some(_)) =
                (&mut node, self.binder.unbound)
            {
                let within = self
                    .binder
                    .budget
                    .copy(expr)?
                    .gt_eq(take(&mut **low))
                    .and(take(&mut **expr).lt_eq(take(&mut **high)));
                node = if *negated { !within } else { within };
            }
            if let Expr::WindowFunction(call) = &mut node {
                let (mut partition, mut order) =
                    (take(&mut call.params.partition_by), take(&mut call.params.order_by));
                let before = self.binder.count_uses();
                for key in partition.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr)) {
                    *key = self.all(take(key), None)?;
                }
                self.binder.move_uses_to_windows(before);
                windows.borrow_mut().push((partition, order));
            }
            Ok(Transformed::yes(node))
        };
        let up = |mut node| {
            if let Expr::WindowFunction(call) = &mut node {
                (call.params.partition_by, call.params.order_by) =
                    windows.borrow_mut().pop().expect("it was passed on the way down");
            }
            self.node(node).map(Transformed::yes)
        };
        self.fill(operations.transform_down_up(down, up)?.data, wanted)
    }

    fn node(&self, node: Expr) -> Result<Expr> {
        match node {
            Expr::Column(name) => {
                let leaf = &self.leaves[&name.name];
                self.binder.put_back_uses(leaf.uses.clone());
                let copy = self.binder.budget.copy(&leaf.expr)?;
                if leaf.is_untyped { self.typer.node(copy) } else { Ok(copy) }
            }
            Expr::Literal(ScalarValue::Utf8(Some(text)), _)
                if self.binder.times_with_offsets.contains(&text) =>
            {
                Ok(local_time(text))
            }
            Expr::Cast(ref cast) if self.may_hold_offset(&cast.expr, cast.field.data_type())? => unsupported(
                "a cast of a column's text to TIMESTAMP, beside a parameter that is a time with an offset and has no type,",
            ),
            // Here its offset would count, and in PostgreSQL it would not. A view keeps the meaning that it has had.
            Expr::Cast(ref cast) if self.binder.nesting.is_outside() && drops_offset(cast) => unsupported(
                "a TIMESTAMP that is written with an offset or a zone, unless it is a TIMESTAMPTZ,",
            ),
            Expr::Alias(ref alias) if alias.name == UNARY_PLUS && self.has_no_sign(&alias.expr) => {
                wrong("the sign + needs a number")
            }
            Expr::Alias(alias) => Ok(*alias.expr),
            // By the standard it belongs to the enclosing query, and would make that an aggregation.
            Expr::AggregateFunction(_) if self.reads_only_outer(&node) => {
                unsupported("an aggregate of nothing but an enclosing query's columns")
            }
            // DataFusion would pass the keys as more arguments, which a count takes for more that must not be NULL.
            Expr::AggregateFunction(mut call) => {
                let matters = !ignores_order(call.func.name());
                call.params
                    .order_by
                    .retain(|key| matters && key.expr.clone().unalias().as_literal().is_none());
                self.operation(Expr::AggregateFunction(call))
            }
            Expr::WindowFunction(call) => self.window_function(*call),
            Expr::Between(between) => self.between(between),
            Expr::InList(test) => self.in_list(test),
            other => self.operation(other),
        }
    }

    pub fn operation(&self, node: Expr) -> Result<Expr> {
        self.typer.node(self.fill_operands(self.typer.resolve_operator(node)?)?)
    }

    pub fn type_of(&self, expr: &Expr) -> Result<DataType> {
        expr.get_type(self.typer.schema)
    }

    fn has_no_sign(&self, value: &Expr) -> bool {
        self.type_of(value).is_ok_and(|ty| {
            !is_number(&ty) && !matches!(ty, DataType::Null | DataType::Interval(_) | DataType::Timestamp(..))
        })
    }

    /// Whether the text may be a parameter's that has come through a subquery. Its offset must not count, but would.
    fn may_hold_offset(&self, text: &Expr, to: &DataType) -> Result<bool> {
        if *to != TIMESTAMP || self.binder.times_with_offsets.is_empty() || !self.type_of(text)?.is_string() {
            return Ok(false);
        }
        // Only a table's own columns have a qualifier.
        let is_stored = text.try_as_col().is_some_and(|column| column.relation.is_some());
        Ok(text.as_literal().is_none() && !is_stored)
    }

    /// Whether the call reads columns, itself or in its subqueries, and all of them are an enclosing query's.
    fn reads_only_outer(&self, call: &Expr) -> bool {
        let read = columns_read(call);
        let reads_own =
            call.any_column_refs() || self.scope.attributes.iter().any(|at| read.contains(&at.column));
        !reads_own && (call.contains_outer() || !read.is_empty())
    }

    /// Each comparison is typed by itself.
    fn between(&self, Between { expr, negated, low, high }: Between) -> Result<Expr> {
        let low = self.operation(self.binder.budget.copy(&expr)?.gt_eq(*low))?;
        let within = self.operation(low.and(self.operation(expr.lt_eq(*high))?))?;
        if negated { self.operation(!within) } else { Ok(within) }
    }

    /// As in PostgreSQL, an item that reads a column has no say in the type of a literal in quotes, or of a parameter.
    fn in_list(&self, InList { expr, list, negated }: InList) -> Result<Expr> {
        let is_open =
            |item: &Expr| matches!(item, Expr::Literal(ScalarValue::Utf8(_), _) | Expr::Placeholder(_));
        let ty = self.type_of(&expr)?;
        let is_apart =
            |item: &Expr| item.any_column_refs() && self.type_of(item).is_ok_and(|other| other != ty);
        if !list.iter().chain([&*expr]).any(is_open) || !list.iter().any(is_apart) {
            return self.operation(expr.in_list(list, negated));
        }
        let mut lists = vec![(None, Vec::new())];
        for item in list {
            let key = is_apart(&item).then(|| self.type_of(&item)).transpose()?;
            match lists.iter_mut().find(|(known, _)| *known == key) {
                Some((_, items)) => items.push(item),
                None => lists.push((key, vec![item])),
            }
        }
        let lists = lists.into_iter().filter(|(_, items)| !items.is_empty());
        let tests =
            lists.map(|(_, items)| self.operation(self.binder.budget.copy(&expr)?.in_list(items, negated)));
        let op = if negated { Operator::And } else { Operator::Or };
        tests.reduce(|a, b| self.operation(binary_expr(a?, op, b?))).expect("one item is apart")
    }
}

fn drops_offset(cast: &datafusion::logical_expr::Cast) -> bool {
    let Expr::Literal(ScalarValue::Utf8(Some(text)), None) = &*cast.expr else { return false };
    *cast.field.data_type() == TIMESTAMP && expr::without_offset(text).is_some()
}
