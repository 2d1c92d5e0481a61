//! The values that a statement writes straight into a table. Each takes its meaning from its column, and from no other row.

use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr};
use expr::without_offset;
use itertools::Itertools;
use layout::Type;

use super::{Binder, wrong};
use crate::store::stored_constant;
use crate::syntax::{constant_real, parameter_place};
use crate::typing::fold_all;

/// The name and type of the table's column that each of a query's fills, where there is one.
pub(super) type Filling<'a> = &'a [Option<(String, Type)>];

impl Binder<'_> {
    /// A parameter that stands alone is read as its column reads text. One without a type loses a time's offset, as it does beside a column.
    pub(super) fn settle_parameters(&self, body: &mut SetExpr, filling: Filling) {
        let settle = |(value, column): (&mut ast::Expr, &Option<(String, Type)>)| {
            if let Some((_, ty)) = column {
                self.settle_parameter(value, *ty);
            }
        };
        match body {
            SetExpr::Values(values) => {
                values.rows.iter_mut().flat_map(|row| row.content.iter_mut().zip(filling)).for_each(settle);
            }
            SetExpr::Select(select) => {
                select.projection.iter_mut().map_while(value_of).zip(filling).for_each(settle);
            }
            _ => {}
        }
    }

    fn settle_parameter(&self, value: &mut ast::Expr, ty: Type) {
        match value {
            ast::Expr::Nested(inner) => self.settle_parameter(inner, ty),
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. })
                if matches!(ty, Type::Timestamp | Type::Date) && self.times_with_offsets.contains(text) =>
            {
                *text = without_offset(text).expect("it has an offset");
            }
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
                if let (Some(unbound), Some(place)) = (self.unbound, parameter_place(name)) {
                    unbound.note_filled(place, ty);
                }
            }
            _ if let (Some(real), Type::Decimal { .. }) = (constant_real(value), ty) => {
                *value = ast::Expr::value(ast::Value::SingleQuotedString(real.to_string()));
            }
            _ => {}
        }
    }

    /// A query whose times are read in the statement's zone, where their columns need that.
    pub(super) fn for_columns(&self, plan: LogicalPlan, filling: Filling) -> Result<LogicalPlan> {
        self.typer(DFSchema::empty_ref()).convert_columns(plan, |typer, place, value| {
            match filling.get(place) {
                Some(Some((_, ty))) => typer.for_column(value, *ty),
                _ => Ok(value),
            }
        })
    }

    /// One type for all the rows of `VALUES` could round some of them. So constants of several types are each brought to
    /// their column's by themselves.
    pub(super) fn keep_apart(&self, rows: &mut [Vec<Expr>], filling: Filling) -> Result<()> {
        for (place, column) in filling.iter().take(rows[0].len()).enumerate() {
            let Some((name, ty)) = column else { continue };
            for value in rows.iter_mut().map(|row| &mut row[place]) {
                *value = self.typer(DFSchema::empty_ref()).for_column(take(value), *ty)?;
            }
            if meet_exactly(rows, place)? {
                continue;
            }
            for value in rows.iter_mut().map(|row| &mut row[place]) {
                if let Expr::Literal(constant, _) = fold_all(value.clone())?.unalias() {
                    let (_, field) = value.to_field(DFSchema::empty_ref())?;
                    *value = lit(stored_constant(&constant, &field, name, *ty)?);
                }
            }
            if !meet_exactly(rows, place)? {
                return wrong(format!(
                    "the values for the column {name} have different types; cast each to {ty}"
                ));
            }
        }
        Ok(())
    }
}

/// Whether the values at this place have a common type that changes none of them.
fn meet_exactly(rows: &[Vec<Expr>], place: usize) -> Result<bool> {
    let types = rows.iter().map(|row| row[place].get_type(DFSchema::empty_ref()));
    let types = types.filter_ok(|ty| !ty.is_null()).collect::<Result<Vec<_>>>()?;
    let is_exact = |ty: &DataType| ty.is_integer() || matches!(ty, DataType::Decimal128(..));
    Ok(types.iter().all_equal() || types.iter().all(is_exact))
}

fn value_of(item: &mut SelectItem) -> Option<&mut ast::Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}
