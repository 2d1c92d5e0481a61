//! Guesses the columns of CSV, which it reads with the code that a peer uses.

use anyhow::{Result, bail, ensure};
use front::body::csv::{Conventions, Kind, Layout, Record, Records, Shape, is_missing};
use front::body::{Flaw, text};
use itertools::Itertools;

use super::Columns;
use super::columns::Tally;
use super::guess::Guess;
use crate::load::cut::Chunk;

pub fn columns(chunk: &Chunk, layout: &Layout, set_aside: bool) -> Result<Columns> {
    // A chunk has no title.
    let (text, layout) = (String::from_utf8_lossy(&chunk.body), &Layout { title_lines: 0, ..layout.clone() });
    let records = Records::new(&text, layout).map(|it| Record { line: it.line + chunk.skipped, ..it });
    let records = records.collect_vec();
    let mut rows = records.iter().filter(|record| record.shape == Shape::Row).collect_vec();
    let (guess_of, mut tallies) = (guesser(&rows, layout), Vec::new());
    tallies.resize_with(layout.names.len(), Tally::default);
    let count = |tallies: &mut [Tally], row: &Record| {
        tallies.iter_mut().enumerate().for_each(|(at, tally)| tally.add(guess_of(value(row, at)), row.line));
    };
    rows.iter().for_each(|row| count(&mut tallies, row));

    // A label of totals in a column of text would be stored.
    let is_text = tallies.iter().map(|tally| tally.majority().0.kind() == Kind::Text).collect_vec();
    let labelled =
        records.iter().filter(|it| matches!(it.shape, Shape::Totals(at) if is_text[at])).collect_vec();
    if let [only] = labelled[..]
        && rows.last().is_some_and(|last| last.line < only.line)
    {
        bail!("line {} may be a row or the totals; delete it, or create the table yourself", only.line);
    }
    labelled.iter().for_each(|row| count(&mut tallies, row));
    rows.extend(labelled);

    let name_fits = |(name, tally): (&String, &Tally)| {
        let kind = Some(tally.majority().0.kind()).filter(|&kind| kind != Kind::Text)?;
        Some(guess_of(name).ok().is_none_or(|guess| guess == Guess::Nothing || guess.kind() == kind))
    };
    ensure!(
        layout.names.iter().zip(&tallies).filter_map(name_fits).min() != Some(true),
        "its first line looks like a row; add a header that names the columns, or create the table yourself"
    );

    let mut columns = Columns::new();
    for (at, (name, tally)) in layout.names.iter().zip(&tallies).enumerate() {
        let guess = match tally.choose(name, set_aside)? {
            Guess::Double if would_merge(&rows, at) => Guess::Text,
            guess => guess,
        };
        columns.push((name.clone(), guess.name().into()));
    }
    // A spreadsheet's empty rows are skipped only by a table that cannot hold a row of NULLs.
    if records.iter().any(|record| record.shape == Shape::Empty) {
        let is_full = |&at: &usize| rows.iter().all(|row| guess_of(value(row, at)) != Ok(Guess::Nothing));
        if let Some(at) = (0..columns.len()).sorted_by_key(|&at| is_text[at]).find(is_full) {
            columns[at].1 += " NOT NULL";
        }
    }
    Ok(columns)
}

fn value<'a>(row: &'a Record, position: usize) -> &'a str {
    row.fields[position].as_deref().unwrap_or_default().trim()
}

fn guesser(rows: &[&Record], layout: &Layout) -> impl Fn(&str) -> Result<Guess, Flaw> + use<> {
    let (mut conventions, has_commas) = (Conventions::new(layout.separator), layout.separator == b',');
    for value in rows.iter().flat_map(|row| row.fields.iter().flatten()) {
        conventions.learn(Kind::Time, value.trim());
        if !has_commas {
            conventions.learn(Kind::Number, value.trim());
        }
    }
    move |value| {
        let number = Kind::Number.respell(value, || conventions)?;
        match value {
            _ if is_missing(value) => Ok(Guess::Nothing),
            // It may as well be a telephone number, or a list such as "80,443".
            _ if value.starts_with('+') => Ok(Guess::of_bare(value)),
            _ if has_commas && number != value && value.contains([',', ' ']) => {
                Err(Flaw::Expected("a number without commas or spaces; write it so"))
            }
            _ => Ok(Guess::of_bare(&Kind::Time.respell(&number, || conventions)?)),
        }
    }
}

/// Whether any number of this column is spelt in two ways.
fn would_merge(rows: &[&Record], position: usize) -> bool {
    let spellings = rows.iter().map(|row| value(row, position)).unique();
    !spellings.flat_map(text::double).map(|double| (double + 0.0).to_bits()).all_unique()
}
