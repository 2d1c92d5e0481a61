//! An answer's values as text, in JSON's forms or PostgreSQL's.

use std::fmt::{self, Write};

use arrow::array::{Array, AsArray};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int16Type, Int32Type, Int64Type,
    TimestampMicrosecondType,
};
use chrono::{DateTime, Datelike, NaiveDate};
use sql::{Bound, BoundKind};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialect {
    Json,
    Postgres,
}

/// A value that is not NULL.
#[derive(Clone, Copy)]
pub enum Cell<'a> {
    Boolean(bool),
    Integer(i128),
    Decimal { unscaled: i128, scale: usize },
    Double(f64),
    Text(&'a str),
    Date(i32),
    Timestamp(i64),
}

impl<'a> Cell<'a> {
    pub fn at(array: &'a dyn Array, row: usize) -> Option<Self> {
        array.is_valid(row).then(|| match *array.data_type() {
            DataType::Boolean => Self::Boolean(array.as_boolean().value(row)),
            DataType::Int16 => Self::Integer(array.as_primitive::<Int16Type>().value(row).into()),
            DataType::Int32 => Self::Integer(array.as_primitive::<Int32Type>().value(row).into()),
            DataType::Int64 => Self::Integer(array.as_primitive::<Int64Type>().value(row).into()),
            // A sum of integers.
            DataType::Decimal128(38, 0) => Self::Integer(array.as_primitive::<Decimal128Type>().value(row)),
            DataType::Decimal128(_, scale @ 0..) => Self::Decimal {
                unscaled: array.as_primitive::<Decimal128Type>().value(row),
                scale: scale.unsigned_abs().into(),
            },
            DataType::Float64 => Self::Double(array.as_primitive::<Float64Type>().value(row)),
            DataType::Utf8 => Self::Text(array.as_string::<i32>().value(row)),
            DataType::Date32 => Self::Date(array.as_primitive::<Date32Type>().value(row)),
            DataType::Timestamp(..) => {
                Self::Timestamp(array.as_primitive::<TimestampMicrosecondType>().value(row))
            }
            ref other => unreachable!("no answer has a column of {other}"),
        })
    }

    pub fn push_json(self, out: &mut String) {
        match self {
            Self::Text(text) => out.push_str(&serde_json::to_string(text).expect("any string is JSON")),
            Self::Boolean(_) | Self::Integer(_) => self.push(Dialect::Json, out),
            Self::Double(value) if value.is_finite() => self.push(Dialect::Json, out),
            _ => {
                out.push('"');
                self.push(Dialect::Json, out);
                out.push('"');
            }
        }
    }

    pub fn text(self, dialect: Dialect) -> String {
        let mut text = String::new();
        self.push(dialect, &mut text);
        text
    }

    /// Without quotes or escapes.
    pub fn push(self, dialect: Dialect, out: &mut String) {
        self.write(dialect == Dialect::Json, out).expect("a string takes any text");
    }

    fn write(self, json: bool, out: &mut String) -> fmt::Result {
        // Arithmetic on times can leave the calendar, which spans half a million years.
        let beyond = |sign: i64| if sign < 0 { "-infinity" } else { "infinity" };
        match self {
            Self::Boolean(value) if json => write!(out, "{value}"),
            Self::Boolean(value) => out.write_char(if value { 't' } else { 'f' }),
            Self::Integer(value) | Self::Decimal { unscaled: value, scale: 0 } => write!(out, "{value}"),
            Self::Decimal { unscaled, scale } => {
                let sign = if unscaled < 0 { "-" } else { "" };
                write!(out, "{sign}{:0width$}", unscaled.unsigned_abs(), width = scale + 1)?;
                out.insert(out.len() - scale, '.');
                Ok(())
            }
            Self::Double(f64::INFINITY) => out.write_str("Infinity"),
            Self::Double(f64::NEG_INFINITY) => out.write_str("-Infinity"),
            Self::Double(value) if !json && value.fract() == 0.0 && value.abs() < 1e15 => {
                write!(out, "{value}")
            }
            Self::Double(value) => write!(out, "{value:?}"),
            Self::Text(text) => out.write_str(text),
            Self::Date(days) => match NaiveDate::from_epoch_days(days) {
                Some(date) if json => write!(out, "{date}"),
                Some(date) => write_with_era(date, "", out),
                None => out.write_str(beyond(days.into())),
            },
            Self::Timestamp(micros) => match DateTime::from_timestamp_micros(micros) {
                Some(time) if json => write!(out, "{}T{}Z", time.date_naive(), time.time()),
                Some(time) => write_with_era(time.date_naive(), format_args!(" {}", time.time()), out),
                None => out.write_str(beyond(micros)),
            },
        }
    }
}

/// PostgreSQL's years have no sign, and none is 0.
fn write_with_era(date: NaiveDate, time: impl fmt::Display, out: &mut String) -> fmt::Result {
    let (is_ad, year) = date.year_ce();
    write!(out, "{year:04}-{:02}-{:02}{time}{}", date.month(), date.day(), if is_ad { "" } else { " BC" })
}

pub fn bound_in_json(bound: Bound) -> serde_json::Value {
    let kind = match bound.kind {
        BoundKind::Relative => "relative",
        BoundKind::Absolute => "absolute",
    };
    serde_json::json!({"kind": kind, "error": bound.error, "confidence": bound.confidence})
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_type_has_the_form_that_its_clients_expect() {
        for (cell, json, postgres) in [
            (Cell::Boolean(true), "true", "t"),
            (Cell::Integer(1 << 70), "1180591620717411303424", "1180591620717411303424"),
            (Cell::Decimal { unscaled: -5, scale: 2 }, r#""-0.05""#, "-0.05"),
            (Cell::Decimal { unscaled: 12, scale: 0 }, r#""12""#, "12"),
            (Cell::Double(3.0), "3.0", "3"),
            (Cell::Double(1e300), "1e300", "1e300"),
            (Cell::Double(f64::NAN), r#""NaN""#, "NaN"),
            (Cell::Double(f64::NEG_INFINITY), r#""-Infinity""#, "-Infinity"),
            (Cell::Text("a\"\n"), r#""a\"\n""#, "a\"\n"),
            (Cell::Date(-1), r#""1969-12-31""#, "1969-12-31"),
            (Cell::Timestamp(-750_000), r#""1969-12-31T23:59:59.250Z""#, "1969-12-31 23:59:59.250"),
            (Cell::Timestamp(0), r#""1970-01-01T00:00:00Z""#, "1970-01-01 00:00:00"),
            (Cell::Timestamp(i64::MAX), r#""infinity""#, "infinity"),
        ] {
            let mut got = (String::new(), String::new());
            cell.push_json(&mut got.0);
            cell.push(Dialect::Postgres, &mut got.1);
            assert_eq!(got, (json.into(), postgres.into()));
        }
    }
}
