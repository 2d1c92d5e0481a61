//! The half of a type that Arrow's does not say: what a number is in PostgreSQL, and by which clocks a `TIMESTAMP` goes.
//!
//! Arrow's type says how a value is held. A sum of `INT`s and a sum of `BIGINT`s are held alike, but the first is a `bigint`,
//! whose division truncates, and the second a `numeric`. Where the two halves do not go together, the binder wraps the
//! node that it has just made in a nameless alias, with the kind in its metadata. The next node up takes that off again, and a
//! select list writes it into its column's field. So no rule looks further than its own operands.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use arrow::datatypes::{DataType, Field};
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};

use super::{NUMERIC, TIMESTAMP};

const KEY: &str = "kind";

/// Where two meet, the later one wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// An `int` or less. A small number that is written is one, though it is held as a `BIGINT`.
    Int,
    BigInt,
    Numeric,
    /// A `numeric` that is made from an `epoch`, a `second` or a `millisecond`. The product of two is a `Quotient`.
    Seconds,
    /// A `numeric` that is a `DOUBLE` in an answer: a quotient, a mean, a root, and whatever is made from one.
    Quotient,
    Double,
    /// A `TIMESTAMP` that is not made from a table's. Beside an instant it is a time in the session's zone, as in PostgreSQL.
    Local,
    /// A table's `TIMESTAMP`, an instant that was cast in UTC, and any that is made from one of those.
    Utc,
}

const NAMES: [(Kind, &str); 8] = [
    (Kind::Int, "int"),
    (Kind::BigInt, "bigint"),
    (Kind::Numeric, "numeric"),
    (Kind::Seconds, "seconds"),
    (Kind::Quotient, "quotient"),
    (Kind::Double, "double"),
    (Kind::Local, "local"),
    (Kind::Utc, "utc"),
];

impl Kind {
    pub fn is_number(&self) -> bool {
        *self <= Self::Double
    }

    pub fn is_numeric(self) -> bool {
        (Self::Numeric..Self::Double).contains(&self)
    }

    /// The kind that goes with this type, if it is a number or a `TIMESTAMP`.
    pub fn usual(ty: &DataType) -> Option<Self> {
        Some(match *ty {
            DataType::Int16 | DataType::Int32 => Self::Int,
            DataType::Decimal128(..) | NUMERIC => Self::Numeric,
            TIMESTAMP => Self::Utc,
            _ if ty.is_integer() => Self::BigInt,
            _ if ty.is_floating() => Self::Double,
            _ => return None,
        })
    }

    fn named(name: Option<&String>) -> Option<Self> {
        NAMES.into_iter().find_map(|(kind, known)| (name? == known).then_some(kind))
    }

    fn metadata(self) -> &'static FieldMetadata {
        static ALL: LazyLock<[FieldMetadata; 8]> = LazyLock::new(|| {
            NAMES.map(|(_, name)| BTreeMap::from([(KEY.to_owned(), name.to_owned())]).into())
        });
        &ALL[self as usize]
    }

    /// Of a query's column.
    pub fn of_field(field: &Field) -> Option<Self> {
        Self::usual(field.data_type()).map(|usual| Self::named(field.metadata().get(KEY)).unwrap_or(usual))
    }

    /// Of a typed expression.
    pub fn of(expr: &Expr, schema: &DFSchema) -> Result<Option<Self>> {
        Ok(match expr {
            Expr::Alias(alias) if let Some(mark) = &alias.metadata => Self::named(mark.inner().get(KEY)),
            _ => Self::usual(&expr.get_type(schema)?),
        })
    }

    pub fn mark_field(self, field: &Field) -> Field {
        field.clone().with_metadata(self.metadata().to_hashmap())
    }
}

/// A node of this type and kind.
pub(crate) fn marked(node: Expr, ty: &DataType, kind: Option<Kind>) -> Expr {
    match kind.filter(|&kind| Kind::usual(ty).is_some_and(|usual| usual != kind)) {
        Some(kind) => node.alias_with_metadata("", Some(kind.metadata().clone())),
        None => node,
    }
}

/// A node that reads this column of a query.
pub(crate) fn reading(node: Expr, field: &Field) -> Expr {
    marked(node, field.data_type(), Kind::of_field(field))
}

/// A typed expression as an item of a select list.
pub(crate) fn selected(expr: Expr, name: String, input: &DFSchema) -> Result<Expr> {
    // DataFusion hands some operands' metadata on, as through a cast.
    let needs_mark = matches!(expr, Expr::Alias(_)) || expr.metadata(input)?.inner().contains_key(KEY);
    let kind = if needs_mark { Kind::of(&expr, input)? } else { None };
    Ok(expr.unalias().alias_with_metadata(name, kind.map(Kind::metadata).cloned()))
}
