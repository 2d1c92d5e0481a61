//! The values that a statement writes straight into a table. Each takes its meaning from its column, and from no other row.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr};
use expr::without_offset;
use itertools::Itertools;
use layout::Type;

use super::Binder;
use crate::store::check_constant;

/// The name and type of the table's column that each of a query's fills, where there is one.
pub(super) type Filling<'a> = &'a [Option<(String, Type)>];

impl Binder<'_> {
    /// A parameter without a type loses its offset if it stands alone for a column of times, as it does beside one.
    pub(super) fn settle_parameters(&self, body: &mut SetExpr, filling: Filling) {
        let settle = |(value, column): (&mut ast::Expr, &Option<(String, Type)>)| {
            if let Some((_, Type::Timestamp | Type::Date)) = column {
                self.settle_parameter(value);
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

    fn settle_parameter(&self, value: &mut ast::Expr) {
        match value {
            ast::Expr::Nested(inner) => self.settle_parameter(inner),
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. })
                if self.times_with_offsets.contains(text) =>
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
        for (place, column) in filling.iter().take(rows[0].len()).enumerate() {
            let Some((name, ty)) = column else { continue };
            let mut types = rows.iter().map(|row| row[place].get_type(schema)).collect::<Result<Vec<_>>>()?;
            types.retain(|ty| !ty.is_null());
            let is_exact = |ty: &DataType| ty.is_integer() || matches!(ty, DataType::Decimal128(..));
            if types.iter().all_equal() || types.iter().all(is_exact) {
                continue;
            }
            for value in rows.iter_mut().map(|row| &mut row[place]) {
                // A `DOUBLE` would take the text of any number, and round it.
                if let Some(number) =
                    value.as_literal().filter(|it| *ty == Type::Double && is_exact(&it.data_type()))
                {
                    check_constant(number, name, *ty)?;
                }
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
