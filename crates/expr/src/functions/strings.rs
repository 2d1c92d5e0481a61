//! Strings. Positions count characters from 1, and letters change case one for one.
//!
//! Each function takes time in proportion to what it reads and writes, and one whose result can be far longer
//! than its arguments checks the length first.

use std::rc::Rc;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use hashbrown::HashMap;

use super::kernel::{Argument, Call, Output, Overload, Parameter, overloads};
use crate::limits::check_size;
use crate::{Error, Result, Subnet, ValueType, cast, show_addresses};

pub(super) const ALL: &[Overload] = overloads! {
    "length"(text: &str) -> i64 = length(text);
    "octet_length"(text: &str) -> i64 = text.len() as i64;
    "bit_length"(text: &str) -> i64 = 8 * text.len() as i64;
    "ascii"(text: &str) -> i64 = text.chars().next().map_or(0, |first| u32::from(first).into());
    "chr"(code: i64) -> String = character(code)?.into();
    "to_hex"(n: i64) -> String = hexadecimal(n)?;

    "upper"(text: &str) -> String =
        if text.is_ascii() { text.to_ascii_uppercase() } else { text.chars().map(upper).collect() };
    "initcap"(text: &str) -> String = capitalise(text);
    "reverse"(text: &str) -> String = text.chars().rev().collect();

    "btrim"(text: &str) -> &str = text.trim_matches(' ');
    "ltrim"(text: &str) -> &str = text.trim_start_matches(' ');
    "rtrim"(text: &str) -> &str = text.trim_end_matches(' ');
    "btrim"(text: &str, any: Rc<Characters>) -> &str = text.trim_matches(|c| any.has(c));
    "ltrim"(text: &str, any: Rc<Characters>) -> &str = text.trim_start_matches(|c| any.has(c));
    "rtrim"(text: &str, any: Rc<Characters>) -> &str = text.trim_end_matches(|c| any.has(c));

    "left"(text: &str, n: i64) -> &str = split(text, if n < 0 { length(text) + n } else { n }).0;
    "right"(text: &str, n: i64) -> &str = split(text, if n < 0 { n.saturating_neg() } else { length(text) - n }).1;
    "substr"(text: &str, from: i64) -> &str = split(text, from.saturating_sub(1)).1;
    "substr"(text: &str, from: i64, count: i64) -> &str = substring(text, from, count)?;
    "substring"(text: &str, from: i64) -> &str = split(text, from.saturating_sub(1)).1;
    "split_part"(text: &str, separator: &str, n: i64) -> &str = part(text, separator, n)?;
    "strpos"(text: &str, wanted: &str) -> i64 = find(text, wanted).map_or(0, |at| length(&text[..at]) + 1);
    "starts_with"(text: &str, start: &str) -> bool = text.starts_with(start);
    "in_subnet"(address: &str, subnet: Rc<Subnet>) -> bool = subnet.contains_text(address);

    "repeat"(text: &str, times: i64) -> String = repeat(text, times)?;
    "lpad"(text: &str, width: i64) -> String = padding(text, width, " ")? + split(text, width).0;
    "rpad"(text: &str, width: i64) -> String = split(text, width).0.to_owned() + &padding(text, width, " ")?;
    "lpad"(text: &str, width: i64, fill: &str) -> String = padding(text, width, fill)? + split(text, width).0;
    "rpad"(text: &str, width: i64, fill: &str) -> String = split(text, width).0.to_owned() + &padding(text, width, fill)?;
    "replace"(text: &str, from: &str, to: &str) -> String = replace(text, from, to)?;
    "overlay"(text: &str, new: &str, from: i64) -> String = overlay(text, new, from, length(new))?;
    "overlay"(text: &str, new: &str, from: i64, count: i64) -> String = overlay(text, new, from, count)?;
    "translate"(text: &str, from: Rc<Characters>, to: Rc<Characters>) -> String =
        text.chars().filter_map(|c| from.places.get(&c).map_or(Some(c), |&place| to.list.get(place).copied())).collect();
};

pub(super) const LOWER: &[Overload] = &[Overload {
    name: "lower",
    parameters: &[<&str>::PARAMETER],
    result: |_| ValueType::Varchar,
    kernel: |call| {
        check_size(call.values[0].text_bytes(call.rows))?;
        lower_case(&call.values[0].array)
    },
}];

/// These skip NULLs, and take values of any type.
pub(super) const JOINING: &[Overload] = &[
    Overload {
        name: "concat",
        parameters: &[Parameter::Rest],
        result: |_| ValueType::Varchar,
        kernel: |call| join(call, 0),
    },
    Overload {
        name: "concat_ws",
        parameters: &[<&str>::PARAMETER, Parameter::Rest],
        result: |_| ValueType::Varchar,
        kernel: |call| join(call, 1),
    },
];

/// Joins the arguments from the `first` on. One before that is the separator.
fn join(call: &Call, first: usize) -> Result<ArrayRef> {
    let (mut texts, mut bytes) = (Vec::new(), 0);
    for (value, operand) in call.values.iter().zip(call.operands) {
        let text = value.map(|array| match array.as_boolean_opt() {
            Some(truths) => {
                let letters = truths.iter().map(|truth| truth.map(|truth| if truth { "t" } else { "f" }));
                Ok(Arc::new(letters.collect::<StringArray>()))
            }
            None if operand.ty.is_address() => show_addresses(array, operand.ty),
            None => cast::cast(array, operand.ty, ValueType::Varchar, false),
        })?;
        bytes += text.text_bytes(call.rows);
        check_size(bytes)?;
        texts.push(text);
    }
    let readers = texts.iter().map(<&str>::reader).collect::<Result<Vec<_>>>()?;
    String::collect(call, |row| {
        let Some(separator) = (if first == 0 { Some("") } else { readers[0](row)? }) else { return Ok(None) };
        let parts =
            readers[first..].iter().filter_map(|text| text(row).transpose()).collect::<Result<Vec<_>>>()?;
        check_size(separator.len() * parts.len())?;
        Ok(Some(parts.join(separator)))
    })
}

/// A string that stands for a set or a list of its characters.
struct Characters {
    list: Vec<char>,
    /// Where each first occurs.
    places: HashMap<char, usize>,
}

impl Characters {
    fn has(&self, character: char) -> bool {
        self.places.contains_key(&character)
    }
}

impl FromStr for Characters {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        check_size(text.len() * size_of::<char>())?;
        let (list, mut places) = (text.chars().collect(), HashMap::new());
        for (place, character) in text.chars().enumerate() {
            places.entry(character).or_insert(place);
        }
        Ok(Self { list, places })
    }
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// The first `count` characters, and the others.
fn split(text: &str, count: i64) -> (&str, &str) {
    let bytes = text.len().min(count.max(0) as usize);
    if text.as_bytes()[..bytes].is_ascii() {
        return text.split_at(bytes);
    }
    text.split_at(text.char_indices().nth(count.max(0) as usize).map_or(text.len(), |(at, _)| at))
}

/// The standard search takes longer to set up than a short string takes to read.
#[inline]
fn find(text: &str, wanted: &str) -> Option<usize> {
    match wanted.as_bytes() {
        [byte] if text.len() <= 64 => text.bytes().position(|each| each == *byte),
        wanted => memchr::memmem::find(text.as_bytes(), wanted),
    }
}

fn character(code: i64) -> Result<char> {
    let character = u32::try_from(code).ok().and_then(char::from_u32).filter(|&c| c != '\0');
    character.ok_or_else(|| Error::Invalid(format!("no character has the code {code}")))
}

/// A negative number's digits depend on its width, and an integer literal is wider here than in PostgreSQL.
fn hexadecimal(n: i64) -> Result<String> {
    if n < 0 { Err(Error::Unsupported("to_hex of a negative number".into())) } else { Ok(format!("{n:x}")) }
}

pub(crate) fn lower_case(texts: &ArrayRef) -> Result<ArrayRef> {
    let texts = texts.as_string_opt::<i32>().ok_or(Error::Mismatch)?;
    let (first, bytes) = (texts.value_offsets()[0], texts.value_data());
    if first == 0 && bytes.len() == texts.value_offsets()[texts.len()] as usize && bytes.is_ascii() {
        let lowered = bytes.to_ascii_lowercase().into();
        return Ok(Arc::new(StringArray::try_new(texts.offsets().clone(), lowered, texts.nulls().cloned())?));
    }
    Ok(Arc::new(texts.iter().map(|text| text.map(in_lower_case)).collect::<StringArray>()))
}

fn in_lower_case(text: &str) -> String {
    if text.is_ascii() { text.to_ascii_lowercase() } else { text.chars().map(lower).collect() }
}

fn lower(letter: char) -> char {
    letter.to_lowercase().next().unwrap_or(letter)
}

fn upper(letter: char) -> char {
    let mut capitals = letter.to_uppercase();
    capitals.next().filter(|_| capitals.len() == 0).unwrap_or(letter)
}

fn capitalise(text: &str) -> String {
    let mut in_word = false;
    let recase = |c: char| {
        let follows = std::mem::replace(&mut in_word, c.is_alphabetic() || c.is_ascii_digit());
        if follows { lower(c) } else { upper(c) }
    };
    text.chars().map(recase).collect()
}

fn substring(text: &str, from: i64, count: i64) -> Result<&str> {
    if count < 0 {
        return Err(Error::Invalid("a substring cannot have a negative length".into()));
    }
    let skipped = from.saturating_sub(1);
    Ok(split(split(text, skipped.saturating_add(count)).0, skipped).1)
}

fn part<'a>(text: &'a str, separator: &str, n: i64) -> Result<&'a str> {
    let place = match n {
        0 => return Err(Error::Invalid("split_part counts from 1, or from -1 backward".into())),
        _ if separator.is_empty() => return Ok(if n.unsigned_abs() == 1 { text } else { "" }),
        1.. => n - 1,
        _ => text.split(separator).count() as i64 + n,
    };
    let after = |rest: &'a str, _| Some(&rest[find(rest, separator)? + separator.len()..]);
    let rest = (0..place).try_fold(text, after).filter(|_| place >= 0).unwrap_or("");
    Ok(&rest[..find(rest, separator).unwrap_or(rest.len())])
}

fn repeat(text: &str, times: i64) -> Result<String> {
    let times = times.max(0) as usize;
    check_size(text.len().saturating_mul(times))?;
    Ok(text.repeat(times))
}

fn padding(text: &str, width: i64, fill: &str) -> Result<String> {
    let missing = width.saturating_sub(length(text)).max(0);
    let each = length(split(fill, missing).0).max(1);
    Ok(repeat(split(fill, missing).0, missing / each)? + split(fill, missing % each).0)
}

fn replace(text: &str, from: &str, to: &str) -> Result<String> {
    if from.is_empty() || from.len() > text.len() {
        return Ok(text.into());
    }
    if to.len() > from.len() {
        check_size(text.matches(from).count().saturating_mul(to.len()))?;
    }
    Ok(text.replace(from, to))
}

fn overlay(text: &str, new: &str, from: i64, count: i64) -> Result<String> {
    if from < 1 {
        return Err(Error::Invalid("overlay counts positions from 1".into()));
    }
    Ok([split(text, from - 1).0, new, split(text, (from - 1).saturating_add(count)).1].concat())
}
