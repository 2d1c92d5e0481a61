//! Stops a load at a value that a guessed column of numbers would change. In the first chunk, that value would have made
//! the column text.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use client::TableColumn;
use front::body::csv::{Conventions, Kind, Layout, Records, Shape};
use front::body::{Format, text};
use serde_json::value::RawValue;

use super::guess::Guess;
use crate::load::cut::Chunk;

/// Of all columns together. Versions and codes have far fewer values.
const MOST_SPELLINGS: usize = 1 << 20;

/// How each number of one column was first written.
pub struct Spellings {
    first: BTreeMap<u64, Box<str>>,
    most: usize,
}

impl Spellings {
    pub fn of_at_most(most: usize) -> Self {
        Self { first: BTreeMap::new(), most }
    }

    /// Notes a value, and tells whether the same number has been written in another way.
    pub fn merges(&mut self, value: &str, conventions: Conventions) -> bool {
        let plain = Kind::Number.respell(value, || conventions);
        let Ok(number) = plain.and_then(|plain| text::double(&plain)) else { return false };
        let bits = (number + 0.0).to_bits();
        if self.first.len() < self.most {
            return **self.first.entry(bits).or_insert_with(|| value.into()) != *value;
        }
        self.first.get(&bits).is_some_and(|first| **first != *value)
    }
}

/// The columns of numbers by name. Those of doubles have spellings.
pub struct Watch(Vec<(String, Option<Spellings>)>);

impl Watch {
    pub fn over(columns: &[TableColumn]) -> Self {
        let is = |column: &TableColumn, guess: Guess| column.ty == guess.name();
        let numbers = columns.iter().filter(|it| is(it, Guess::Integer) || is(it, Guess::Double));
        let spellings = || Spellings::of_at_most(MOST_SPELLINGS / columns.len());
        Self(numbers.map(|it| (it.name.clone(), is(it, Guess::Double).then(spellings))).collect())
    }

    pub fn check(&mut self, chunk: &Chunk) -> Result<()> {
        match (&chunk.layout, chunk.spelling) {
            (Some(layout), Some(spelling)) => self.check_csv(chunk, layout, spelling.settled),
            _ if chunk.format == Format::Ndjson => self.check_json(chunk),
            _ => Ok(()),
        }
    }

    fn check_csv(&mut self, chunk: &Chunk, layout: &Layout, conventions: Conventions) -> Result<()> {
        let (text, layout) =
            (String::from_utf8_lossy(&chunk.body), Layout { title_lines: 0, ..layout.clone() });
        let positions = Vec::from_iter(self.0.iter().map(|(column, _)| position(&layout.names, column)));
        for row in Records::new(&text, &layout) {
            // A label of totals may be a row's name, unless it stands among numbers.
            if !(row.shape == Shape::Row
                || matches!(row.shape, Shape::Totals(at) if !positions.contains(&Some(at))))
            {
                continue;
            }
            for ((column, spellings), position) in self.0.iter_mut().zip(&positions) {
                let value = position.map_or("", |position| super::csv::value(&row, position));
                let may_be_a_list = layout.separator == b','
                    && (value.contains([',', ' ']) || value.matches('.').count() > 1);
                let plain = Kind::Number.respell(value, || conventions).unwrap_or(value.into());
                let changes = [value, &plain].iter().any(|it| loses_digits(it, spellings.is_some()))
                    || (may_be_a_list || super::csv::is_address(value))
                        && Kind::Number.depends_on_country(value)
                    || spellings.as_mut().is_some_and(|it| it.merges(value, conventions));
                ensure!(!changes, refusal(chunk, row.line, column));
            }
        }
        Ok(())
    }

    fn check_json(&self, chunk: &Chunk) -> Result<()> {
        for (line, bytes) in (1..).zip(chunk.body.split(|&byte| byte == b'\n')) {
            let object: BTreeMap<String, &RawValue> = serde_json::from_slice(bytes).unwrap_or_default();
            let (keys, values): (Vec<_>, Vec<_>) = object.into_iter().unzip();
            for (column, spellings) in &self.0 {
                let value = position(&keys, column).map_or("", |at| values[at].get().trim_matches('"'));
                ensure!(!loses_digits(value, spellings.is_some()), refusal(chunk, line, column));
            }
        }
        Ok(())
    }
}

fn position(names: &[String], column: &str) -> Option<usize> {
    let exact = names.iter().position(|name| name == column);
    exact.or_else(|| names.iter().position(|name| name.eq_ignore_ascii_case(column)))
}

fn loses_digits(value: &str, is_double: bool) -> bool {
    let guess = Guess::of_bare(value);
    guess == Guess::Digits || is_double && guess == Guess::LongInteger
}

fn refusal(chunk: &Chunk, line: usize, column: &str) -> String {
    format!(
        "bad_rows: {}, line {}, column {column}: the column was guessed to hold numbers, which would not keep this \
         value as it is written; create the table yourself with a VARCHAR there or, if it is a number, resume the load \
         without --create",
        chunk.file,
        line + chunk.skipped
    )
}
