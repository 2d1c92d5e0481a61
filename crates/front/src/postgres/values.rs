//! Types and values in PostgreSQL's forms: its numbers for types, and its binary encodings.

use std::net::IpAddr;

use arrow::datatypes::DataType;
use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use sql::{Parameter, TimeZone, Value};

use super::complaint::{Result, refusal, refuse, state};
use super::wire::{Fields, malformed, utf8};
use crate::cells::{Cell, Dialect};

/// PostgreSQL counts from 2000.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;
const NEGATIVE: u16 = 0x4000;
/// In base 10,000. A longer NUMERIC is not even a DOUBLE.
const MAX_NUMERIC_DIGITS: i16 = 100;

/// A type, the type of its arrays, and its name in our SQL. The first with a name is the one that it is sent as.
static TYPES: [(Type, Type, &str); 19] = [
    (Type::BOOL, Type::BOOL_ARRAY, "BOOLEAN"),
    (Type::INT2, Type::INT2_ARRAY, "SMALLINT"),
    (Type::INT4, Type::INT4_ARRAY, "INT"),
    (Type::INT8, Type::INT8_ARRAY, "BIGINT"),
    (Type::OID, Type::OID_ARRAY, "BIGINT"),
    (Type::NUMERIC, Type::NUMERIC_ARRAY, "NUMERIC"),
    (Type::FLOAT8, Type::FLOAT8_ARRAY, "FLOAT8"),
    (Type::FLOAT4, Type::FLOAT4_ARRAY, "REAL"),
    (Type::VARCHAR, Type::VARCHAR_ARRAY, "VARCHAR"),
    (Type::TEXT, Type::TEXT_ARRAY, "VARCHAR"),
    (Type::BPCHAR, Type::BPCHAR_ARRAY, "VARCHAR"),
    (Type::NAME, Type::NAME_ARRAY, "VARCHAR"),
    (Type::DATE, Type::DATE_ARRAY, "DATE"),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY, "TIMESTAMP"),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY, "TIMESTAMPTZ"),
    (Type::TIME, Type::TIME_ARRAY, "TIME"),
    (Type::INTERVAL, Type::INTERVAL_ARRAY, "INTERVAL"),
    (Type::INET, Type::INET_ARRAY, "INET"),
    (Type::CIDR, Type::CIDR_ARRAY, "CIDR"),
];

/// The type in which values of this SQL type are sent.
pub fn postgres_type(name: &str) -> &'static Type {
    let (element, is_array) = name.strip_suffix("[]").map_or((name, false), |element| (element, true));
    let element = match element {
        "DOUBLE" => "FLOAT8",
        _ if element == "HUGEINT" || element.starts_with("DECIMAL") => "NUMERIC",
        other => other,
    };
    match TYPES.iter().find(|(.., known)| *known == element) {
        Some((ty, array, _)) => {
            if is_array {
                array
            } else {
                ty
            }
        }
        None => &Type::VARCHAR,
    }
}

/// Before it sends a list, asyncpg asks what the array's elements are, in a recursive query that our SQL cannot run.
/// If this is that query, here is one with the same answer. Its parameter is an array of OIDs.
pub fn question_about_arrays(statement: &str) -> Option<String> {
    if !statement.starts_with("WITH RECURSIVE typeinfo_tree(") {
        return None;
    }
    let row = |(ty, array, _): &(Type, Type, _)| {
        format!("({}, '{}', {}, '{}')", array.oid(), array.name(), ty.oid(), ty.name())
    };
    Some(format!(
        "SELECT oid, 'pg_catalog' AS ns, name, 'b' AS kind, elemtype, elemtype_name, ',' AS elemdelim, \
         NULL::INT AS basetype, NULL::INT AS range_subtype, NULL::INT AS attrtypoids \
         FROM (VALUES {}) AS arrays (oid, name, elemtype, elemtype_name) WHERE oid = ANY($1)",
        TYPES.iter().map(row).collect::<Vec<_>>().join(", ")
    ))
}

pub fn is_unspecified(oid: u32) -> bool {
    oid == 0 || oid == Type::UNKNOWN.oid()
}

/// A parameter of this type, without a value.
pub fn unbound(oid: u32) -> Result<Parameter> {
    // A string is left without a type, so that it can stand for a time as a literal would.
    let ty = if is_unspecified(oid) { None } else { Some(find(oid)?.2).filter(|name| *name != "VARCHAR") };
    Ok(Parameter { ty: ty.map(String::from), value: Value::Unbound })
}

fn find(oid: u32) -> Result<&'static (Type, Type, &'static str)> {
    TYPES.iter().find(|(ty, array, _)| ty.oid() == oid || array.oid() == oid).ok_or_else(|| {
        let name = Type::from_oid(oid).map_or(oid.to_string(), |ty| ty.name().into());
        refusal(
            state::FEATURE_NOT_SUPPORTED,
            format!("a parameter of type {name} is not supported; send it as text"),
        )
    })
}

/// Reads the parameters of one statement.
#[derive(Default)]
pub struct Decoder {
    /// Of the text that has been made. Eight bytes can stand for a number of 800 digits.
    bytes: usize,
}

impl Decoder {
    pub fn parameter(&mut self, oid: u32, is_binary: bool, bytes: Option<&[u8]>) -> Result<Parameter> {
        let value = match bytes {
            None => Value::Null,
            Some(bytes) if !is_binary => Value::Text(utf8(bytes)?.into()),
            Some(bytes) => match find(oid)? {
                (ty, ..) if ty.oid() == oid => Value::Text(self.scalar(ty, bytes)?),
                (ty, ..) => Value::Array(self.array(ty, bytes)?),
            },
        };
        if oid == Type::BPCHAR.oid() && matches!(&value, Value::Text(text) if text.ends_with(' ')) {
            // PostgreSQL ignores the padding in some uses and not in others, and our strings have no such rule.
            return refuse(
                state::FEATURE_NOT_SUPPORTED,
                "a parameter of type char that ends in a space is not supported; trim it, or send it as varchar",
            );
        }
        Ok(Parameter { value, ..unbound(oid)? })
    }

    fn scalar(&mut self, ty: &Type, bytes: &[u8]) -> Result<String> {
        let advice = || format!("a parameter is not in the binary form of {}", ty.name());
        let text = text_of(ty, bytes).map_err(|_| refusal(state::INVALID_BINARY_REPRESENTATION, advice()))?;
        self.bytes += text.len();
        if self.bytes > crate::MAX_SQL_BYTES {
            return refuse(state::PROGRAM_LIMIT_EXCEEDED, "the parameters are longer than 1 MiB; send fewer");
        }
        Ok(text)
    }

    fn array(&mut self, ty: &Type, bytes: &[u8]) -> Result<Vec<Option<String>>> {
        let mut fields = Fields(bytes);
        let (dimensions, _has_nulls, oid) = (fields.u32()?, fields.u32()?, fields.u32()?);
        let (length, _first_index) = match dimensions {
            0 => (0, 0),
            1 if oid == ty.oid() => (fields.u32()?, fields.u32()?),
            _ => {
                return refuse(
                    state::INVALID_BINARY_REPRESENTATION,
                    "send an array of one dimension, and of its declared type",
                );
            }
        };
        let elements = (0..length).map(|_| fields.value()?.map(|bytes| self.scalar(ty, bytes)).transpose());
        let elements = elements.collect::<Result<_>>()?;
        fields.end().map(|()| elements)
    }
}

/// [`text_of`] a value for a table's column of this type. An instant has the binary form of a timestamp in UTC.
pub fn text_of_stored(ty: &DataType, bytes: &[u8]) -> Option<String> {
    let ty = match ty {
        DataType::Boolean => &Type::BOOL,
        DataType::Int16 => &Type::INT2,
        DataType::Int32 => &Type::INT4,
        DataType::Int64 => &Type::INT8,
        DataType::Decimal128(..) => &Type::NUMERIC,
        DataType::Float64 => &Type::FLOAT8,
        DataType::Date32 => &Type::DATE,
        DataType::Timestamp(..) => &Type::TIMESTAMP,
        _ => &Type::VARCHAR,
    };
    text_of(ty, bytes).ok()
}

/// The text that means exactly this binary value.
fn text_of(ty: &Type, bytes: &[u8]) -> Result<String> {
    let mut fields = Fields(bytes);
    let spell = |cell: Cell| cell.text(Dialect::Postgres);
    let text = match *ty {
        Type::BOOL => (fields.array()? != [0]).to_string(),
        Type::INT2 => i16::from_be_bytes(fields.array()?).to_string(),
        Type::INT4 => i32::from_be_bytes(fields.array()?).to_string(),
        Type::INT8 => i64::from_be_bytes(fields.array()?).to_string(),
        Type::OID => fields.u32()?.to_string(),
        Type::FLOAT4 => spell(Cell::Double(f32::from_be_bytes(fields.array()?).into())),
        Type::FLOAT8 => spell(Cell::Double(f64::from_be_bytes(fields.array()?))),
        Type::NUMERIC => read_numeric(&mut fields)?,
        Type::DATE => spell(Cell::Date(i32::from_be_bytes(fields.array()?).saturating_add(EPOCH_DAYS))),
        Type::TIMESTAMP => {
            spell(Cell::Timestamp(i64::from_be_bytes(fields.array()?).saturating_add(EPOCH_MICROS)))
        }
        Type::TIMESTAMPTZ => {
            TimeZone::utc().text_of(i64::from_be_bytes(fields.array()?).saturating_add(EPOCH_MICROS))
        }
        Type::TIME => {
            let micros = u64::from_be_bytes(fields.array()?);
            let seconds = micros / 1_000_000;
            format!(
                "{:02}:{:02}:{:02}.{:06}",
                seconds / 3600,
                seconds / 60 % 60,
                seconds % 60,
                micros % 1_000_000
            )
        }
        Type::INTERVAL => {
            let (micros, days, months) = (i64::from_be_bytes(fields.array()?), fields.u32()?, fields.u32()?);
            format!("{} months {} days {micros} microseconds", months as i32, days as i32)
        }
        Type::INET | Type::CIDR => {
            let [_family, bits, _is_cidr, length] = fields.array()?;
            let address =
                if length == 4 { IpAddr::from(fields.array::<4>()?) } else { fields.array::<16>()?.into() };
            format!("{address}/{bits}")
        }
        _ => return Ok(utf8(bytes)?.into()),
    };
    fields.end().map(|()| text)
}

/// A NUMERIC is digits in base 10,000, of which the first is worth 10,000 to the power of `weight`.
fn read_numeric(fields: &mut Fields) -> Result<String> {
    let (count, weight, sign, scale) = (fields.u16()?, fields.u16()? as i16, fields.u16()?, fields.u16()?);
    let digits = (0..count).map(|_| fields.u16()).collect::<Result<Vec<_>>>()?;
    let sign = match sign {
        0 => "",
        NEGATIVE => "-",
        0xC000 => return Ok("NaN".into()),
        0xD000 => return Ok("Infinity".into()),
        0xF000 => return Ok("-Infinity".into()),
        _ => return Err(malformed()),
    };
    let is_short = weight < MAX_NUMERIC_DIGITS && scale / 4 < MAX_NUMERIC_DIGITS as u16;
    if !is_short || digits.iter().any(|&digit| digit > 9999) {
        return refuse(state::INVALID_BINARY_REPRESENTATION, "a NUMERIC is out of range");
    }
    let digit = |power: i32| {
        let found = usize::try_from(i32::from(weight) - power).ok().and_then(|place| digits.get(place));
        format!("{:04}", found.unwrap_or(&0))
    };
    let whole: String = (0..=weight.into()).rev().map(digit).collect();
    let fraction: String = (1..=scale.div_ceil(4)).map(|place| digit(-i32::from(place))).collect();
    let (whole, point) = (whole.trim_start_matches('0'), if scale > 0 { "." } else { "" });
    Ok(format!("{sign}{whole:0>1}{point}{}", &fraction[..scale.into()]))
}

pub fn put_binary(cell: Cell, ty: &Type, out: &mut BytesMut) {
    match (cell, ty) {
        (Cell::Boolean(value), _) => out.put_u8(value.into()),
        (Cell::Integer(value), &Type::INT2) => out.put_i16(value as i16),
        (Cell::Integer(value), &Type::INT4) => out.put_i32(value as i32),
        (Cell::Integer(value), &Type::INT8) => out.put_i64(value as i64),
        (Cell::Integer(_) | Cell::Decimal { .. }, _) | (Cell::Text(_), &Type::NUMERIC) => {
            put_numeric(&cell.text(Dialect::Postgres), out)
        }
        (Cell::Double(value), _) => out.put_f64(value),
        (Cell::Text(text), _) => out.put_slice(text.as_bytes()),
        (Cell::Date(days), _) => out.put_i32(days.saturating_sub(EPOCH_DAYS)),
        (Cell::Timestamp(micros), _) => out.put_i64(micros.saturating_sub(EPOCH_MICROS)),
    }
}

fn put_numeric(text: &str, out: &mut BytesMut) {
    let size = text.trim_start_matches('-');
    let (whole, fraction) = size.split_once('.').unwrap_or((size, ""));
    let scale = fraction.len();
    // In fours from the point, each way.
    let decimal = format!("{whole}{fraction:0<0$}", scale.next_multiple_of(4));
    let decimal = decimal.trim_start_matches('0');
    let value = |four: &[u8]| four.iter().fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0'));
    let mut digits: Vec<u16> = decimal.as_bytes().rchunks(4).rev().map(value).collect();
    let weight = if decimal.is_empty() { 0 } else { digits.len() as i16 - scale.div_ceil(4) as i16 - 1 };
    while digits.pop_if(|last| *last == 0).is_some() {}
    let head =
        [digits.len() as u16, weight as u16, if text.starts_with('-') { NEGATIVE } else { 0 }, scale as u16];
    head.into_iter().chain(digits).for_each(|word| out.put_u16(word));
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_numeric_comes_back_as_it_was_sent(bits: i128, shift in 0..128, scale in 0..=38usize) {
            let (cell, mut bytes) = (Cell::Decimal { unscaled: bits >> shift, scale }, BytesMut::new());
            put_binary(cell, &Type::NUMERIC, &mut bytes);
            assert_eq!(text_of(&Type::NUMERIC, &bytes).unwrap(), cell.text(Dialect::Postgres));
        }
    }
}
