//! An answer, in the few types that clients know.

use std::sync::Arc;

use aggregate::{Bound, Scatter};
use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::DFSchema;
use expr::{Expr, Node, ValueType, checkpoint, show_addresses};
use host::Priority;
use layout::ColumnId;

use crate::SqlError;
use crate::above::{compute, used_bytes};
use crate::algebra::shown_name;
use crate::typing::{HUGEINT, Kind, NUMERIC, TIMESTAMP, is_address};

/// Fewer values are converted in about the time that handing them to another thread would take.
const INLINE_CELLS: usize = 500;
const PIECE_CELLS: usize = 16_384;

/// The arrays are only Boolean, Int16, Int32, Int64, Decimal128, Float64, Utf8, Date32 and
/// Timestamp(Microsecond, _), which has a zone in a column of instants.
#[derive(Clone, Debug, Default)]
pub struct Output {
    pub columns: Vec<OutputColumn>,
    pub batches: Vec<RecordBatch>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OutputColumn {
    pub name: String,
    /// The type's name in SQL. `HUGEINT` is an integer, held as Decimal128(38, 0). A `DECIMAL` without a scale is held as text.
    pub ty: String,
    pub bound: Option<Bound>,
    /// Whether it is a `TIMESTAMP` that is not known to be in UTC, as one after `AT TIME ZONE`.
    pub is_local: bool,
}

impl OutputColumn {
    pub fn plain(name: &str, ty: &str) -> Self {
        Self { name: name.into(), ty: ty.into(), bound: None, is_local: false }
    }
}

impl Output {
    pub const MAX_BYTES: usize = 128 << 20;

    pub fn too_large() -> SqlError {
        SqlError::TooLarge(format!("the answer is over {} MiB; add a LIMIT", Self::MAX_BYTES >> 20))
    }

    /// One column of text, a row for each line: the answer to `EXPLAIN`.
    pub fn text(name: &str, text: &str) -> Self {
        Self::texts(name, text.lines().collect())
    }

    /// The answer to `SHOW CREATE TABLE`.
    pub fn statements(statements: &[String]) -> Self {
        Self::texts("statement", statements.iter().map(String::as_str).collect())
    }

    /// The answer to `SHOW TEXTS`.
    pub fn ended_texts(rows: Vec<(String, i64, i64, String)>) -> Self {
        let (names, ends, more, statements): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) = rows.into_iter().collect();
        let columns: [(_, _, ArrayRef); 4] = [
            ("name", "VARCHAR", Arc::new(StringArray::from(names))),
            ("ended", "BIGINT", Arc::new(Int64Array::from(ends))),
            ("more", "BIGINT", Arc::new(Int64Array::from(more))),
            ("statement", "VARCHAR", Arc::new(StringArray::from(statements))),
        ];
        let batch =
            RecordBatch::try_from_iter(columns.iter().map(|(name, _, values)| (name, values.clone())));
        Self {
            columns: columns.map(|(name, ty, _)| OutputColumn::plain(name, ty)).into(),
            batches: vec![batch.expect("the columns have one length")],
        }
    }

    fn texts(name: &str, texts: Vec<&str>) -> Self {
        let lines: ArrayRef = Arc::new(StringArray::from(texts));
        Self {
            columns: vec![OutputColumn::plain(name, "VARCHAR")],
            batches: vec![RecordBatch::try_from_iter([(name, lines)]).expect("one column has one length")],
        }
    }

    pub fn rows(&self) -> usize {
        self.batches.iter().map(RecordBatch::num_rows).sum()
    }

    pub(crate) async fn new(
        columns: Vec<OutputColumn>,
        batches: Vec<RecordBatch>,
        scatter: &dyn Scatter,
    ) -> Result<Self, SqlError> {
        match batches.iter().map(RecordBatch::num_rows).sum::<usize>() * columns.len() {
            ..INLINE_CELLS => Self::convert(columns, batches),
            _ => compute(scatter, Priority::Urgent, move || Self::convert(columns, batches)).await,
        }
    }

    /// A value may grow a thousandfold here, so room is asked for a piece at a time.
    fn convert(columns: Vec<OutputColumn>, batches: Vec<RecordBatch>) -> Result<Self, SqlError> {
        let Some(first) = batches.first() else { return Ok(Self { columns, batches: Vec::new() }) };
        let fields = (columns.iter().zip(first.columns())).map(|(column, array)| {
            Field::new(
                &column.name,
                if column.ty == "DOUBLE" { DataType::Float64 } else { plain(array.data_type()) },
                true,
            )
        });
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        let convert = |batch: &RecordBatch| -> Result<RecordBatch, SqlError> {
            let arrays =
                (batch.columns().iter().zip(schema.fields())).map(|(array, field)| match array.data_type() {
                    &NUMERIC | DataType::Decimal128(..) if *field.data_type() == DataType::Float64 => {
                        cast(array, ValueType::Double)
                    }
                    DataType::Interval(_) | DataType::Time64(_) | &NUMERIC => cast(array, ValueType::Varchar),
                    ty if is_address(ty) => Ok(show_addresses(array, ValueType::from_arrow(ty)?)?),
                    _ => Ok(cast_with_options(array, field.data_type(), &strict)?),
                });
            Ok(RecordBatch::try_new(schema.clone(), arrays.collect::<Result<_, SqlError>>()?)?)
        };
        let (mut converted, mut bytes) = (Vec::new(), 0);
        let rows = (PIECE_CELLS / columns.len().max(1)).max(1);
        for batch in batches {
            for first in (0..batch.num_rows()).step_by(rows) {
                let piece = convert(&batch.slice(first, rows.min(batch.num_rows() - first)))?;
                let added = used_bytes(&piece)?;
                bytes += added;
                if bytes > Self::MAX_BYTES {
                    return Err(Self::too_large());
                }
                checkpoint(added)?;
                converted.push(piece);
            }
        }
        Ok(Self { columns, batches: converted })
    }
}

pub(crate) fn cast(array: &ArrayRef, to: ValueType) -> Result<ArrayRef, SqlError> {
    let value = Expr { ty: ValueType::from_arrow(array.data_type())?, node: Node::Column(ColumnId(0)) };
    Ok(value.cast(to).evaluate(std::slice::from_ref(array), array.len())?)
}

pub(crate) fn columns(schema: &DFSchema, bounds: Vec<Option<Bound>>) -> Vec<OutputColumn> {
    (schema.fields().iter().zip(bounds))
        .map(|(field, bound)| OutputColumn {
            is_local: Kind::of_field(field) == Some(Kind::Local),
            name: shown_name(field.name()).into(),
            ty: sql_name(if Kind::of_field(field) == Some(Kind::Quotient) {
                &DataType::Float64
            } else {
                field.data_type()
            }),
            bound,
        })
        .collect()
}

/// The type in which a value leaves. What SQL here cannot store, such as an interval or an address, leaves as text.
fn plain(ty: &DataType) -> DataType {
    use DataType::*;
    match ty {
        Boolean | Int16 | Int32 | Int64 | Decimal128(_, 0..) | Date32 => ty.clone(),
        Int8 | UInt8 => Int16,
        UInt16 | UInt32 | UInt64 => Int64,
        Float16 | Float32 | Float64 => Float64,
        Date64 => Date32,
        Timestamp(_, None) => TIMESTAMP,
        Timestamp(_, Some(_)) => ValueType::timestamptz(),
        _ => Utf8,
    }
}

pub(crate) fn sql_name(ty: &DataType) -> String {
    match plain(ty) {
        _ if *ty == NUMERIC => "DECIMAL".into(),
        DataType::Boolean => "BOOLEAN".into(),
        DataType::Int16 => "SMALLINT".into(),
        DataType::Int32 => "INT".into(),
        DataType::Int64 => "BIGINT".into(),
        HUGEINT => "HUGEINT".into(),
        DataType::Decimal128(precision, scale) => format!("DECIMAL({precision}, {scale})"),
        DataType::Float64 => "DOUBLE".into(),
        DataType::Date32 => "DATE".into(),
        TIMESTAMP => "TIMESTAMP".into(),
        DataType::Timestamp(..) => "TIMESTAMPTZ".into(),
        _ => "VARCHAR".into(),
    }
}
