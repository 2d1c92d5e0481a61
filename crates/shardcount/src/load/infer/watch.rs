//! Stops a load at a value that a guessed column of numbers would change. In the first chunk, that value would have made
//! the column text.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use client::TableColumn;
use front::body::csv::{Conventions, Kind, Layout, Records, Shape};
use front::body::text;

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
        let (Some(layout), Some(spelling)) = (&chunk.layout, chunk.spelling) else { return Ok(()) };
        let (text, layout) =
            (String::from_utf8_lossy(&chunk.body), Layout { title_lines: 0, ..layout.clone() });
        let position = |column: &String| {
            let exact = layout.names.iter().position(|name| name == column);
            exact.or_else(|| layout.names.iter().position(|name| name.eq_ignore_ascii_case(column)))
        };
        let positions = Vec::from_iter(self.0.iter().map(|(column, _)| position(column)));
        for row in Records::new(&text, &layout).filter(|record| record.shape == Shape::Row) {
            for ((column, spellings), position) in self.0.iter_mut().zip(&positions) {
                let value = position.map_or("", |position| super::csv::value(&row, position));
                let changes = match (Guess::of_bare(value), spellings) {
                    (Guess::Digits, _) | (Guess::LongInteger, Some(_)) => true,
                    (_, Some(spellings)) => spellings.merges(value, spelling.settled),
                    (_, None) => super::csv::is_address(value) && Kind::Number.depends_on_country(value),
                };
                ensure!(
                    !changes,
                    "bad_rows: {}, line {}, column {column}: the column was guessed to hold numbers, which would not \
                     keep this value as it is written; create the table yourself with a VARCHAR there, or resume the \
                     load if it is a number",
                    chunk.file,
                    row.line + chunk.skipped
                );
            }
        }
        Ok(())
    }
}
