//! From an answer's values to a table's. As in any append, a value is stored exactly or not at all.
//!
//! One rule covers all pairs of types: the stored value, cast back, must be what it was.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, new_null_array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{and, cast as relabel, concat};
use arrow::datatypes::{Date32Type, Field, Fields, TimestampMicrosecondType};
use datafusion::common::ScalarValue;
use expr::{DAY, ValueType, checkpoint, comparable, to_the_microsecond};
use layout::{Column, DAYS, MAX_STRING_BYTES, Schema, Type};

use crate::output::{cast, sql_name};
use crate::typing::{Kind, is_instant};
use crate::{Mistake, SqlError};

const MOST_BYTES: usize = 64 << 20;
const MOST_DIGITS: u8 = 18;

/// The type that an answer would show it in.
fn shown(field: &Field) -> Result<ValueType, SqlError> {
    Ok(match ValueType::from_arrow(field.data_type())? {
        _ if Kind::of_field(field) == Some(Kind::Quotient) => ValueType::Double,
        _ if field.data_type().is_null() => ValueType::Varchar,
        ValueType::Interval | ValueType::Time | ValueType::Inet | ValueType::Cidr => ValueType::Varchar,
        ty => ty,
    })
}

/// For a new table's column of this `name`.
pub(super) fn type_for(field: &Field, name: &str) -> Result<Type, SqlError> {
    let ty = match shown(field)? {
        _ if is_instant(field.data_type()) => Some(Type::TimestampTz),
        ValueType::Decimal { precision: 19.., scale: 0 } => Some(Type::BigInt),
        ValueType::Decimal { precision, scale } => {
            (scale <= MOST_DIGITS).then_some(Type::Decimal { precision: precision.min(MOST_DIGITS), scale })
        }
        ty => Type::named(&sql_name(&ty.arrow())),
    };
    ty.ok_or_else(|| {
        SqlError::BadSql(format!(
            "{name} may have over {MOST_DIGITS} decimal places, which no column can; round it, or cast it to DOUBLE"
        ))
    })
}

/// Whether `source` can fill `column`, as far as their types tell.
pub(super) fn check_type(source: Option<&Field>, column: &Column) -> Result<(), SqlError> {
    let Column { name, ty, nullable, .. } = column;
    let is_number = |ty: ValueType| ty.is_exact() || ty == ValueType::Double;
    let is_time = |ty| matches!(ty, ValueType::Date | ValueType::Timestamp);
    match (source.map(shown).transpose()?, ValueType::from(*ty)) {
        (None, _) if !nullable => {
            Err(SqlError::BadSql(format!("the column {name} is NOT NULL, and gets no value")))
        }
        (None | Some(ValueType::Varchar), _) => Ok(()),
        (Some(from), to)
            if from == to || is_number(from) && is_number(to) || is_time(from) && is_time(to) =>
        {
            Ok(())
        }
        (Some(from), _) => Err(SqlError::BadSql(format!(
            "the column {name} is a {ty}, and the query gives it a {}; cast that",
            sql_name(&from.arrow())
        ))),
    }
}

/// `sources` says which of the `fields` of `batches` fills each column of `schema`.
pub(super) fn convert(
    batches: Vec<RecordBatch>,
    fields: &Fields,
    sources: &[Option<usize>],
    schema: &Schema,
) -> Result<RecordBatch, SqlError> {
    let nulls = |column: &Column, rows| new_null_array(&column.ty.arrow(), rows);
    let (mut parts, mut bytes) = (Vec::from_iter(schema.columns().iter().map(|it| vec![nulls(it, 0)])), 0);
    for batch in batches {
        for ((column, source), parts) in schema.columns().iter().zip(sources).zip(&mut parts) {
            let values = match *source {
                Some(source) => stored(batch.column(source), &fields[source], column)
                    .map_err(|it| in_column(it, column))?,
                None => nulls(column, batch.num_rows()),
            };
            let more = values.to_data().get_slice_memory_size()?;
            bytes += more;
            checkpoint(more)?;
            parts.push(values);
        }
        if bytes > MOST_BYTES {
            return Err(SqlError::TooLarge(format!(
                "the rows take over {} MiB, and nothing was stored; store them with several statements",
                MOST_BYTES >> 20
            )));
        }
    }
    let join = |parts: Vec<ArrayRef>| concat(&Vec::from_iter(parts.iter().map(Arc::as_ref)));
    Ok(RecordBatch::try_new(schema.arrow(), parts.into_iter().map(join).collect::<Result<_, _>>()?)?)
}

fn in_column(error: SqlError, Column { name, ty, .. }: &Column) -> SqlError {
    let (mistake, why) = match error {
        SqlError::Mistaken(Mistake::Overflow, _) => (Mistake::Overflow, "a value is out of its range".into()),
        SqlError::Mistaken(mistake, why) => (mistake, why),
        other => return other,
    };
    SqlError::Mistaken(mistake, format!("nothing was stored, because of the {ty} column {name}: {why}"))
}

/// What a column of this name and type would hold for a constant, which `field` describes.
pub(crate) fn stored_constant(
    value: &ScalarValue,
    field: &Field,
    name: &str,
    ty: Type,
) -> Result<ScalarValue, SqlError> {
    let schema =
        Schema::lookup(vec![(name.into(), ty, true)]).map_err(|it| SqlError::BadSql(it.to_string()))?;
    let column = &schema.columns()[0];
    check_type(Some(field), column)?;
    let stored = stored(&value.to_array()?, field, column).map_err(|it| in_column(it, column))?;
    Ok(ScalarValue::try_from_array(&stored, 0)?)
}

fn stored(values: &ArrayRef, field: &Field, column: &Column) -> Result<ArrayRef, SqlError> {
    let refuse = |why: String| Err(SqlError::Mistaken(Mistake::BadValue, why));
    if !column.nullable && values.logical_null_count() > 0 {
        return refuse("it is NOT NULL, and a value is NULL".into());
    }
    if values.logical_null_count() == values.len() {
        return Ok(new_null_array(&column.ty.arrow(), values.len()));
    }
    // Text is first read into a type that loses none of it.
    let (to, own) = (ValueType::from(column.ty), ValueType::from_arrow(values.data_type())?);
    let from = match (shown(field)?, to) {
        (ValueType::Varchar, ValueType::Date) => ValueType::Timestamp,
        (ValueType::Varchar, _) if to.is_exact() => ValueType::Numeric,
        (ValueType::Varchar, _) => to,
        (ValueType::Double, _) if to.is_exact() => own,
        (shown, _) => shown,
    };
    let values = match values.as_string_opt::<i32>() {
        // As in an append, further digits are dropped. A cast would round them, perhaps into the next day.
        Some(texts) if from == ValueType::Timestamp => {
            Arc::new(StringArray::from_iter(texts.iter().map(|text| Some(to_the_microsecond(text?)))))
        }
        _ if own.is_address() => expr::show_addresses(values, own)?,
        _ => values.clone(),
    };
    let values = cast(&values, from)?;
    let stored = cast(&values, to)?;
    if from != to {
        let differs_from = |back: &ArrayRef| {
            Ok::<_, SqlError>(distinct(&comparable(&values)?, &comparable(&cast(back, from)?)?)?)
        };
        let mut differs = differs_from(&stored)?;
        // A cast of a double keeps 15 digits, and its text all that tell it from the next.
        if to == ValueType::Double
            && matches!(from, ValueType::Decimal { .. } | ValueType::Numeric)
            && differs.true_count() > 0
        {
            differs = and(&differs, &differs_from(&cast(&stored, ValueType::Varchar)?)?)?;
        }
        if let Some(row) = differs.values().set_indices().next() {
            let text = cast(&values.slice(row, 1), ValueType::Varchar)?;
            return refuse(format!(
                "{:.60} does not fit exactly; round or cast it",
                text.as_string::<i32>().value(0)
            ));
        }
    }
    let stored = relabel(&stored, &column.ty.arrow())?;
    let is_beyond = |day: i64| !DAYS.contains(&day);
    let has_far_day = match column.ty {
        Type::Varchar if stored.as_string::<i32>().offsets().lengths().any(|len| len > MAX_STRING_BYTES) => {
            return refuse(format!("a string is over {MAX_STRING_BYTES} bytes long"));
        }
        Type::Date => stored.as_primitive::<Date32Type>().iter().flatten().any(|day| is_beyond(day.into())),
        Type::Timestamp | Type::TimestampTz => stored
            .as_primitive::<TimestampMicrosecondType>()
            .iter()
            .flatten()
            .any(|time| is_beyond(time.div_euclid(DAY))),
        _ => false,
    };
    if has_far_day { refuse("a year is not from 1 to 9999".into()) } else { Ok(stored) }
}
