//! Guesses a table from the first chunk of a load.
//!
//! A column gets the narrowest type that keeps each of its values as it is: `007` and a number of 20 digits stay text, and so do
//! `1.1` and `1.10` in one column of CSV, which may be versions. Columns may be NULL, and numbers get the widest type of their kind, since later rows have not been seen.

mod columns;
mod csv;
mod decimal;
mod guess;
mod watch;

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef};
use arrow::ipc::reader::StreamReader;
use columns::Tally;
use front::body::csv::{Kind, is_missing};
use front::body::{self, EmptyRows, Flaw, text};
use guess::Guess;
use itertools::Itertools;
use serde_json::value::RawValue;
pub use watch::Watch;

use super::cut::{Chunk, Input};

/// Each column's name and type, in the file's order.
type Columns = Vec<(String, String)>;

/// Rows that cannot be read have no say. They are found again when the chunk is checked.
pub fn create_table(
    table: &str,
    chunk: &Chunk,
    files: &[Input],
    set_aside: bool,
    empty_rows: EmptyRows,
) -> Result<String> {
    let (mut columns, advice) = match (&chunk.layout, chunk.format) {
        (Some(layout), _) => (
            csv::columns(chunk, layout, set_aside, empty_rows)?,
            "begin with a header, and separate its names by commas, semicolons, tabs or bars",
        ),
        (None, body::Format::Arrow) => (from_arrow(&chunk.body)?, "add one"),
        (None, _) => {
            (from_json(chunk, set_aside)?, "give each row an object, alone on a line or in a bare array")
        }
    };
    columns.extend(from_folders(files, &columns));
    ensure!(columns.len() > 1, "a table needs two columns or more; {advice}");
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

/// Those that are not among the `own` columns of the first file. The values of all files are known.
fn from_folders(files: &[Input], own: &Columns) -> Columns {
    let own = own.iter().map(|(name, _)| name.clone()).collect_vec();
    let folders = files.iter().flat_map(|file| file.partition.lacking_in(&own)).collect_vec();
    let column = |name: &String| {
        let alike = folders.iter().filter(|it| it.name.eq_ignore_ascii_case(name) && !it.may_be_null());
        let guess = alike.filter_map(|it| it.value.as_deref()).map(Guess::of_bare).reduce(Guess::widened);
        // `1.1` and `1.10` are two folders.
        (name.clone(), guess.filter(|&it| it != Guess::Double).unwrap_or(Guess::Text).name().into())
    };
    folders
        .iter()
        .map(|folder| &folder.name)
        .unique_by(|name| name.to_ascii_lowercase())
        .map(column)
        .collect()
}

fn from_json(chunk: &Chunk, set_aside: bool) -> Result<Columns> {
    let (mut values, mut positions) = (Vec::new(), BTreeMap::new());
    for (line, bytes) in (chunk.skipped + 1..).zip(chunk.body.split(|&byte| byte == b'\n')) {
        let object: BTreeMap<String, &RawValue> = serde_json::from_slice(bytes).unwrap_or_default();
        // The values are slices of the line, so their addresses give the keys' order.
        for (key, value) in object.into_iter().sorted_by_key(|(_, value)| value.get().as_ptr()) {
            let position = *positions.entry(key).or_insert_with_key(|key| {
                values.push((key.clone(), Vec::new()));
                values.len() - 1
            });
            values[position].1.push((line, value.get()));
        }
    }
    ensure!(!values.is_empty(), "expected one JSON object a line, or an array of objects");
    let column = |(key, values): (String, Vec<(usize, &str)>)| {
        let (mut tally, has_numbers) =
            (Tally::default(), values.iter().any(|(_, it)| text::double(it).is_ok()));
        // JSON has its own NULL, so a word for a missing value is text, and only a column of text can keep it.
        let has_gaps = values.iter().any(|(_, it)| it.starts_with('"') && is_missing(it.trim_matches('"')));
        for (line, value) in values {
            let (is_string, bare) = (value.starts_with('"'), value.trim_matches('"'));
            let guess = match value {
                "null" => Ok(Guess::Nothing),
                // Only CSV may have these.
                _ if Kind::Time.depends_on_country(bare) => Err(Flaw::DayOrMonth),
                _ if is_string && (!has_numbers || bare.is_empty()) => Ok(Guess::of_string(bare)),
                _ => Ok(Guess::of_bare(bare)),
            };
            tally.add(guess, line);
        }
        tally
            .choose(&key, set_aside)
            .or_else(|odd| if has_gaps { Ok(Guess::Text) } else { Err(odd) })
            .map(|guess| (key, guess.name().into()))
    };
    values.into_iter().map(column).collect()
}

fn from_arrow(body: &[u8]) -> Result<Columns> {
    let reader = StreamReader::try_new(body, None)?;
    let (schema, batches) = (reader.schema(), reader.collect::<Result<Vec<_>, _>>()?);
    let column = |(at, field): (usize, &FieldRef)| {
        let (name, values) = (field.name(), batches.iter().map(|batch| batch.column(at)).collect_vec());
        body::check_meaning(field).with_context(|| format!("column {name}"))?;
        Ok((name.clone(), type_of(field.data_type(), &values).with_context(|| format!("column {name}"))?))
    };
    schema.fields().iter().enumerate().map(column).collect()
}

fn type_of(ty: &DataType, values: &[&ArrayRef]) -> Result<String> {
    use DataType::*;
    let name = match ty {
        Dictionary(_, ty) => return type_of(ty, values),
        Decimal32(digits, scale)
        | Decimal64(digits, scale)
        | Decimal128(digits, scale)
        | Decimal256(digits, scale) => {
            return decimal::type_of(*digits, *scale, values);
        }
        Boolean => "BOOLEAN",
        Int8 | UInt8 | Int16 => "SMALLINT",
        UInt16 | Int32 => "INT",
        UInt32 | Int64 | UInt64 => "BIGINT",
        Float16 | Float32 | Float64 => "DOUBLE",
        Date32 | Date64 => "DATE",
        Timestamp(_, Some(zone)) if !zone.is_empty() => "TIMESTAMPTZ",
        Timestamp(..) => "TIMESTAMP",
        Null | Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView => "VARCHAR",
        other => bail!("no column can hold Arrow's {other}"),
    };
    Ok(name.into())
}
