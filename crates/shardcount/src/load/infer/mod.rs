//! Guesses a table from the first chunk of a load.
//!
//! A column gets the narrowest type that keeps each of its values as it is: `007` and a number of 20 digits stay text, and so do
//! `1.1` and `1.10` in one column of CSV, which may be versions. Every column may be NULL, and numbers get the widest type of their kind, since later rows have not been seen.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use arrow::datatypes::DataType;
use arrow::ipc::reader::StreamReader;
use front::body::{self, text};
use itertools::Itertools;
use serde_json::value::RawValue;

use super::cut::Chunk;

/// More than any program prints of a double, unless it is asked to.
const MOST_DIGITS: usize = 40;

/// Each column's name and type, in the file's order.
type Columns = Vec<(String, String)>;

pub fn create_table(table: &str, chunk: &Chunk) -> Result<String> {
    let columns = match chunk.format {
        body::Format::Csv => from_csv(&chunk.body)?,
        body::Format::Ndjson => from_json(&chunk.body),
        body::Format::Arrow => from_arrow(&chunk.body)?,
    };
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    // A name in lower case needs no quotes in queries, and still matches the file's.
    let fold = columns.iter().map(|(name, _)| name.to_ascii_lowercase()).all_unique();
    let define = |(name, ty): &(String, String)| {
        format!("    {} {ty}", quoted(&if fold { name.to_ascii_lowercase() } else { name.clone() }))
    };
    Ok(format!(
        "CREATE TABLE IF NOT EXISTS {} (\n{}\n)",
        quoted(table),
        columns.iter().map(define).join(",\n")
    ))
}

#[derive(Clone, Copy, PartialEq)]
enum Guess {
    Nothing,
    Boolean,
    Integer,
    /// One that a double would round.
    LongInteger,
    Double,
    Date,
    Timestamp,
    Text,
}

impl Guess {
    /// For a field of CSV, or a value of JSON that is not a string.
    fn of_bare(value: &str) -> Guess {
        let digits = value.strip_prefix('-').unwrap_or(value);
        let is_padded =
            digits.strip_prefix('0').is_some_and(|rest| rest.starts_with(|c: char| c.is_ascii_digit()));
        let is_number = digits.starts_with(|c: char| c.is_ascii_digit() || c == '.') && !is_padded;
        match value {
            "" => Guess::Nothing,
            _ if ["true", "false"].iter().any(|word| word.eq_ignore_ascii_case(value)) => Guess::Boolean,
            _ if is_number && value.parse::<i64>().is_ok() => match fits_double(value) {
                true => Guess::Integer,
                false => Guess::LongInteger,
            },
            _ if is_number && value.contains(['.', 'e', 'E']) && fits_double(value) => Guess::Double,
            _ => Guess::of_string(value),
        }
    }

    fn of_string(value: &str) -> Guess {
        match (text::date(value), text::timestamp(value)) {
            (Ok(_), _) => Guess::Date,
            (_, Ok(_)) => Guess::Timestamp,
            _ => Guess::Text,
        }
    }

    fn widen(&mut self, other: Guess) {
        *self = match (*self, other) {
            (Guess::Nothing, only) | (only, Guess::Nothing) => only,
            (one, other) if one == other => one,
            (Guess::Integer | Guess::Double, Guess::Integer | Guess::Double) => Guess::Double,
            (Guess::Integer | Guess::LongInteger, Guess::Integer | Guess::LongInteger) => Guess::LongInteger,
            (Guess::Date | Guess::Timestamp, Guess::Date | Guess::Timestamp) => Guess::Timestamp,
            _ => Guess::Text,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Guess::Boolean => "BOOLEAN",
            Guess::Integer | Guess::LongInteger => "BIGINT",
            Guess::Double => "DOUBLE",
            Guess::Date => "DATE",
            Guess::Timestamp => "TIMESTAMP",
            Guess::Nothing | Guess::Text => "VARCHAR",
        }
    }
}

/// Whether the nearest double has all the digits of this number.
fn fits_double(number: &str) -> bool {
    let digits = |number: &str| {
        let before_exponent = number.split(['e', 'E']).next().unwrap_or_default();
        before_exponent.replace(['-', '.'], "").trim_matches('0').to_owned()
    };
    let written = digits(number);
    let places = written.len().clamp(1, MOST_DIGITS) - 1;
    text::double(number).is_ok_and(|double| {
        digits(&format!("{double:e}")) == written || digits(&format!("{double:.places$e}")) == written
    })
}

/// Whether any number of this column is spelt in two ways.
fn would_merge(records: &[csv::StringRecord], column: usize) -> bool {
    let spellings = records.iter().filter_map(|record| record.get(column)).unique();
    !spellings.flat_map(text::double).map(|double| (double + 0.0).to_bits()).all_unique()
}

fn named(guesses: Vec<(String, Guess)>) -> Columns {
    guesses.into_iter().map(|(name, guess)| (name, guess.name().into())).collect()
}

/// Rows that cannot be read have no say, here and in JSON. They are found again when the chunk is checked.
fn from_csv(body: &[u8]) -> Result<Columns> {
    let mut reader = csv::Reader::from_reader(body);
    let mut guesses = reader.headers()?.iter().map(|name| (name.to_owned(), Guess::Nothing)).collect_vec();
    let records = reader.records().flatten().collect_vec();
    for record in &records {
        guesses.iter_mut().zip(record).for_each(|((_, guess), value)| guess.widen(Guess::of_bare(value)));
    }
    for (column, (_, guess)) in guesses.iter_mut().enumerate() {
        if *guess == Guess::Double && would_merge(&records, column) {
            *guess = Guess::Text;
        }
    }
    Ok(named(guesses))
}

fn from_json(body: &[u8]) -> Columns {
    let (mut guesses, mut positions) = (Vec::new(), BTreeMap::new());
    let lines = body.split(|&byte| byte == b'\n');
    for object in lines.flat_map(serde_json::from_slice::<BTreeMap<String, &RawValue>>) {
        // The values are slices of the line, so their addresses give the keys' order.
        for (key, value) in object.into_iter().sorted_by_key(|(_, value)| value.get().as_ptr()) {
            let position = *positions.entry(key).or_insert_with_key(|key| {
                guesses.push((key.clone(), Guess::Nothing));
                guesses.len() - 1
            });
            guesses[position].1.widen(match value.get() {
                "null" => Guess::Nothing,
                string if string.starts_with('"') => Guess::of_string(string.trim_matches('"')),
                bare => Guess::of_bare(bare),
            });
        }
    }
    named(guesses)
}

fn from_arrow(body: &[u8]) -> Result<Columns> {
    let schema = StreamReader::try_new(body, None)?.schema();
    schema.fields().iter().map(|field| Ok((field.name().clone(), type_of(field.data_type())?))).collect()
}

fn type_of(ty: &DataType) -> Result<String> {
    use DataType::*;
    let name = match ty {
        Dictionary(_, values) => return type_of(values),
        Decimal32(digits, scale)
        | Decimal64(digits, scale)
        | Decimal128(digits, scale)
        | Decimal256(digits, scale) => {
            return Ok(format!("DECIMAL({}, {scale})", digits.min(&18)));
        }
        Boolean => "BOOLEAN",
        Int8 | UInt8 | Int16 => "SMALLINT",
        UInt16 | Int32 => "INT",
        UInt32 | Int64 | UInt64 => "BIGINT",
        Float16 | Float32 | Float64 => "DOUBLE",
        Date32 | Date64 => "DATE",
        Timestamp(..) => "TIMESTAMP",
        Null | Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView => "VARCHAR",
        other => bail!("no column can hold Arrow's {other}"),
    };
    Ok(name.into())
}
