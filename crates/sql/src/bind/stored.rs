//! The values that a statement writes straight into a table. Each takes its meaning from its column, and from no other row.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr};
use expr::{ValueType, without_offset};
use itertools::Itertools;
use layout::Type;

use super::Binder;
use crate::syntax::parameter_place;

/// The type of the table's column that each of a query's fills, where there is one.
pub(super) type Filling<'a> = &'a [Option<Type>];

impl Binder<'_> {
    /// Gives each parameter that stands alone, and has no type, that of its column.
    pub(super) fn settle_parameters(&self, body: &mut SetExpr, filling: Filling) {
        let settle = |(value, ty): (&mut ast::Expr, &Option<Type>)| {
            if let Some(ty) = ty {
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
        let written = match value {
            ast::Expr::Nested(inner) => return self.settle_parameter(inner, ty),
            ast::Expr::Value(written) => &mut written.value,
            _ => return,
        };
        match written {
            ast::Value::Placeholder(name)
                if let Some((unbound, place)) = self.unbound.zip(parameter_place(name)) =>
            {
                unbound.call_for(place, &ValueType::from(ty).arrow());
            }
            ast::Value::SingleQuotedString(text)
                if matches!(ty, Type::Timestamp | Type::Date) && self.times_with_offsets.contains(text) =>
            {
                *text = without_offset(text).expect("it has an offset");
            }
            _ => {}
        }
    }

    /// One type for all the rows of `VALUES` could round some of them. So values of several types become text, which loses
    /// nothing, and which the table's column reads exactly or refuses.
    pub(super) fn keep_apart(&self, rows: &mut [Vec<Expr>], filling: Filling) -> Result<()> {
        let schema = DFSchema::empty_ref();
        for place in filling.iter().take(rows[0].len()).positions(Option::is_some) {
            let mut types = rows.iter().map(|row| row[place].get_type(schema)).collect::<Result<Vec<_>>>()?;
            types.retain(|ty| !ty.is_null());
            let is_exact = |ty: &DataType| ty.is_integer() || matches!(ty, DataType::Decimal128(..));
            if types.iter().all_equal() || types.iter().all(is_exact) {
                continue;
            }
            for value in rows.iter_mut().map(|row| &mut row[place]) {
                *value = self.typer(schema).node(cast(std::mem::take(value), DataType::Utf8))?;
            }
        }
        Ok(())
    }
}

fn value_of(item: &mut SelectItem) -> Option<&mut ast::Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}
