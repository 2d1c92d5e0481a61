//! Guesses the columns of CSV, which it reads with the code that a peer uses.

use std::net::Ipv4Addr;

use anyhow::{Result, bail, ensure};
use front::body::csv::{Conventions, Kind, Layout, Record, Records, Shape, is_missing};
use front::body::{EmptyRows, Flaw};
use itertools::Itertools;

use super::Columns;
use super::columns::Tally;
use super::guess::Guess;
use super::watch::Spellings;
use crate::load::cut::Chunk;

pub fn columns(chunk: &Chunk, layout: &Layout, set_aside: bool, empty_rows: EmptyRows) -> Result<Columns> {
    // A chunk has no title.
    let (text, layout) = (String::from_utf8_lossy(&chunk.body), &Layout { title_lines: 0, ..layout.clone() });
    let records = Records::new(&text, layout).map(|it| Record { line: it.line + chunk.skipped, ..it });
    let records = records.collect_vec();
    let mut rows = records.iter().filter(|record| record.shape == Shape::Row).collect_vec();
    let (guesser, mut tallies) = (Guesser::new(&rows, layout), Vec::new());
    let guess_of = |row: &Record, at| guesser.guess(value(row, at), at);
    tallies.resize_with(layout.names.len(), Tally::default);
    let count = |tallies: &mut [Tally], row: &Record| {
        tallies.iter_mut().enumerate().for_each(|(at, tally)| tally.add(guess_of(row, at), row.line));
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

    let name_fits = |(at, (name, tally)): (usize, (&String, &Tally))| {
        let kind = Some(tally.majority().0.kind()).filter(|&kind| kind != Kind::Text)?;
        Some(guesser.guess(name, at).ok().is_none_or(|guess| guess == Guess::Nothing || guess.kind() == kind))
    };
    ensure!(
        layout.names.iter().zip(&tallies).enumerate().filter_map(name_fits).min() != Some(true),
        "its first line looks like a row; add a header that names the columns, or create the table yourself"
    );

    let mut columns = Columns::new();
    for (at, (name, tally)) in layout.names.iter().zip(&tallies).enumerate() {
        let mut spellings = Spellings::of_at_most(rows.len());
        let mut merges = |row: &&Record| spellings.merges(value(row, at), guesser.of_file);
        let guess = match tally.choose(name, set_aside)? {
            Guess::Double if rows.iter().any(&mut merges) => Guess::Text,
            guess => guess,
        };
        columns.push((name.clone(), guess.name().into()));
    }
    // Unless the user says what they are, empty rows are skipped only by a table that cannot hold a row of NULLs.
    if empty_rows == EmptyRows::Refuse && records.iter().any(|record| record.shape == Shape::Empty) {
        let is_full = |&at: &usize| rows.iter().all(|row| guess_of(row, at) != Ok(Guess::Nothing));
        if let Some(at) = (0..columns.len()).sorted_by_key(|&at| is_text[at]).find(is_full) {
            columns[at].1 += " NOT NULL";
        }
    }
    Ok(columns)
}

pub fn value<'a>(row: &'a Record, position: usize) -> &'a str {
    row.fields[position].as_deref().unwrap_or_default().trim()
}

/// `192.168.178.100` also reads as a number with points between its thousands.
pub fn is_address(value: &str) -> bool {
    value.parse::<Ipv4Addr>().is_ok()
}

struct Guesser {
    has_commas: bool,
    /// A column of text has no say in these.
    of_file: Conventions,
    of_columns: Vec<Conventions>,
}

impl Guesser {
    fn new(rows: &[&Record], layout: &Layout) -> Self {
        let (none, has_commas) = (Conventions::new(layout.separator), layout.separator == b',');
        let unlearnt = Self { has_commas, of_file: none, of_columns: vec![none; layout.names.len()] };
        let (mut of_file, mut of_columns) = (none, unlearnt.of_columns.clone());
        for (at, of_column) in of_columns.iter_mut().enumerate() {
            let values = || rows.iter().map(move |row| value(row, at));
            let kinds = values().filter_map(|value| match unlearnt.guess(value, at) {
                Ok(Guess::Nothing) => None,
                Ok(guess) => Some(guess.kind()),
                Err(Flaw::DayOrMonth) => Some(Kind::Time),
                Err(_) => Some(Kind::Number),
            });
            let kinds = kinds.collect_vec();
            let leads = |kind: &Kind| 2 * kinds.iter().filter(|&it| it == kind).count() > kinds.len();
            let Some(kind) = [Kind::Time, Kind::Number].into_iter().find(leads) else { continue };
            for value in values().filter(|value| kind == Kind::Time || !has_commas && !is_address(value)) {
                of_file.learn(kind, value);
                of_column.learn(kind, value);
            }
        }
        Self { has_commas, of_file, of_columns }
    }

    fn guess(&self, value: &str, position: usize) -> Result<Guess, Flaw> {
        let number = Kind::Number.respell(value, || self.of_file)?;
        // Another column only seems to hold numbers: `10,20` may be a list. That must not multiply this one by 1,000.
        if Kind::Number.respell(value, || self.of_columns[position]).is_ok_and(|alone| alone != number) {
            return Err(Flaw::DecimalsOrThousands);
        }
        match value {
            _ if is_missing(value) => Ok(Guess::Nothing),
            _ if is_address(value) => Ok(Guess::Text),
            // It may as well be a telephone number, a version, or a list such as "80,443".
            _ if value.starts_with('+') => Ok(Guess::of_bare(value)),
            _ if self.has_commas && number != value && value.contains([',', ' ']) => {
                Err(Flaw::Expected("a number without commas or spaces; write it so"))
            }
            _ if self.has_commas && number != value && value.matches('.').count() > 1 => Ok(Guess::Text),
            _ => Ok(Guess::of_bare(&Kind::Time.respell(&number, || self.of_file)?)),
        }
    }
}
