//! A row value such as `(a, b)`, as one string, so that it can be counted, grouped and joined by as any other value.
//!
//! A field is its length, a colon and its text, or `-` for NULL. Equal values have equal texts.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringArray, StringBuilder};
use hashbrown::HashSet;

use crate::evaluate::Value;
use crate::limits::{check_result, check_size, checkpoint};
use crate::words::Words;
use crate::{Error, Expr, Result, ValueType, comparable, spelling};

/// Without its trailing zeros, a decimal is written as the same number at any other scale is, and as an integer.
fn texts(value: &ArrayRef, ty: ValueType) -> Result<StringArray> {
    let value = comparable(value)?;
    let texts = match ty {
        ValueType::Decimal { scale: 1.., .. } => {
            let trimmed = |text: &str| text.trim_end_matches('0').trim_end_matches('.').to_owned();
            return Ok(spelling::write(&value)?
                .as_string::<i32>()
                .iter()
                .map(|text| text.map(trimmed))
                .collect());
        }
        ValueType::Numeric => return spelling::write_numerics(&value, crate::Numeric::trimmed),
        _ if ty.fits_word() => spelling::write(&Words::of_array(&value)?.into_array(ValueType::BigInt)?)?,
        _ => spelling::write(&value)?,
    };
    Ok(texts.as_string().clone())
}

pub(super) fn write(operands: &[Expr], values: &[Value], or_null: bool, rows: usize) -> Result<ArrayRef> {
    let column = |(operand, value): (&Expr, &Value)| Ok((texts(&value.array, operand.ty)?, value.constant));
    let columns = operands.iter().zip(values).map(column).collect::<Result<Vec<_>>>()?;
    let mut written = StringBuilder::with_capacity(rows, 0);
    for row in 0..rows {
        let fields = columns.iter().map(|(texts, constant)| {
            let place = if *constant { 0 } else { row };
            texts.is_valid(place).then(|| texts.value(place))
        });
        if or_null && fields.clone().any(|field| field.is_none()) {
            written.append_null();
            continue;
        }
        for field in fields {
            check_size(written.values_slice().len() + field.map_or(0, str::len))?;
            match field {
                Some(text) => write!(written, "{}:{text}", text.len()),
                None => written.write_str("-"),
            }
            .expect("a builder takes any text");
        }
        written.append_value("");
    }
    Ok(Arc::new(written.finish()))
}

type Field<'a> = Option<&'a str>;

fn fields(mut text: &str) -> Result<Vec<Field<'_>>> {
    let mut fields = Vec::new();
    while !text.is_empty() {
        check_result(size_of_val(&fields[..]))?;
        let next = || match text.strip_prefix('-') {
            Some(rest) => Some((None, rest)),
            None => {
                let (length, rest) = text.split_once(':')?;
                rest.split_at_checked(length.parse().ok()?).map(|(field, rest)| (Some(field), rest))
            }
        };
        let (field, rest) = next().ok_or(Error::Mismatch)?;
        fields.push(field);
        text = rest;
    }
    Ok(fields)
}

/// Rows and their places, by which of their fields are NULL.
fn by_nulls<'a>(
    rows: impl Iterator<Item = &'a [Field<'a>]>,
) -> BTreeMap<Vec<bool>, Vec<(usize, &'a [Field<'a>])>> {
    let mut sorted = BTreeMap::<_, Vec<_>>::new();
    for (place, row) in rows.enumerate() {
        sorted.entry(row.iter().map(Option::is_none).collect()).or_default().push((place, row));
    }
    sorted
}

/// True if a row of the list has the same fields. Else unknown if one differs only where either has a NULL.
pub(super) fn is_in(subjects: &StringArray, lists: &Value) -> Result<BooleanArray> {
    let texts: &StringArray = lists.array.as_string_opt().ok_or(Error::Mismatch)?;
    if lists.constant {
        // A field may be written in one byte.
        check_result(subjects.value_data().len() * size_of::<Field>())?;
        let subjects =
            subjects.iter().map(|row| fields(row.unwrap_or_default())).collect::<Result<Vec<_>>>()?;
        return Ok(search(&subjects, &fields(texts.value(0))?)?.into());
    }
    let each = |(subject, list): (Option<&str>, Option<&str>)| {
        Ok(search(&[fields(subject.unwrap_or_default())?], &fields(list.unwrap_or_default())?)?[0])
    };
    subjects.iter().zip(texts).map(each).collect()
}

/// Rows are hashed by the fields that both sides know, so no row is compared with every other.
fn search(subjects: &[Vec<Field>], list: &[Field]) -> Result<Vec<Option<bool>>> {
    checkpoint(4 * size_of_val(list))?;
    let width = subjects.first().map_or(1, |row| row.len().max(1));
    let (mut found, listed) = (vec![Some(false); subjects.len()], by_nulls(list.chunks(width)));
    for (our_nulls, ours) in by_nulls(subjects.iter().map(Vec::as_slice)) {
        for (their_nulls, theirs) in &listed {
            checkpoint(0)?;
            let known: Vec<_> =
                our_nulls.iter().zip(their_nulls).map(|(ours, theirs)| !ours && !theirs).collect();
            let verdict = known.iter().all(|&known| known).then_some(true);
            let wanted: HashSet<_> = theirs.iter().map(|(_, row)| only(row, &known)).collect();
            for &(place, row) in &ours {
                if found[place] != Some(true) && wanted.contains(&only(row, &known)) {
                    found[place] = verdict;
                }
            }
        }
    }
    Ok(found)
}

fn only<'a>(row: &[Field<'a>], kept: &[bool]) -> Vec<&'a str> {
    row.iter().zip(kept).filter_map(|(field, &kept)| field.filter(|_| kept)).collect()
}
