//! Finds a file's header and its separator.
//!
//! A line above the header is passed over only if it can be neither a row nor a header. Otherwise the first line counts
//! as the header, and is refused if it is none.

use arrow::datatypes::Schema;

use super::fields::{Field, Reader, filled};
use super::{Quoting, UNNAMED, blame_position};
use crate::body::{BodyError, Flaw, text};

/// In the order of preference.
const SEPARATORS: [u8; 4] = *b",;\t|";
const TWO_SEPARATORS: Flaw =
    Flaw::Expected("one kind of separator, but two fit; put quotes around the names that hold the other");
const TITLE_OR_HEADER: Flaw = Flaw::Expected(
    "a header, but this may be a title above one with another separator; delete it, or the spaces after its commas",
);

#[derive(Clone, Debug)]
pub struct Layout {
    /// The lines above the header.
    pub title_lines: usize,
    pub separator: u8,
    /// Of the lines below the header.
    pub quoting: Quoting,
    pub names: Vec<String>,
    /// For each field of the header, whether it has spaces around it. The values below it are then padded too. A header
    /// that ends in separators has more fields than names.
    pub padded: Vec<bool>,
    pub headless: Option<Headless>,
}

/// Of a text that begins with its rows, since its sender has named their columns. No line of it is taken for a header, for
/// totals or for an unused row.
#[derive(Clone, Debug)]
pub struct Headless {
    pub(super) first_line: usize,
    /// How a NULL is written.
    pub(super) null: String,
}

/// A header's place: the lines above it, and its separator.
type Found = (usize, u8);

impl Layout {
    /// The header is among so many first lines.
    pub const LINES_SEARCHED: usize = 32;

    /// Whether these first lines of a file are enough to find its header.
    pub fn is_evident(text: &str, table: Option<&Schema>) -> bool {
        // A header of one name may yet turn out to be a title.
        let is_sure = |(above, separator)| {
            let mut reader = Reader::new(text);
            (0..above).for_each(|_| reader.skip_line());
            if table.is_none() && is_prose(&reader, separator) {
                return false;
            }
            filled(&fields(&mut reader, separator)).count() > 1 || reader.rest.contains(char::is_alphanumeric)
        };
        find(text, table).is_some_and(is_sure)
    }

    /// Without a table, the header is the first line of several fields that has as many as the next line.
    pub fn of(text: &str, table: Option<&Schema>, said: Quoting) -> Result<Self, BodyError> {
        let widest = || best_separator(|separator| fields(&mut Reader::new(text), separator).len());
        Self::at(find(text, table).unwrap_or_else(|| (0, widest())), text, table, said)
    }

    pub(super) fn at(
        (title_lines, separator): Found,
        text: &str,
        table: Option<&Schema>,
        said: Quoting,
    ) -> Result<Self, BodyError> {
        let blame = |position, flaw| blame_position(title_lines + 1, position, flaw);
        let mut reader = Reader::new(text);
        (0..title_lines).for_each(|_| reader.skip_line());
        if table.is_none() && by_width(&reader).count() > 1 {
            return Err(blame(0, TWO_SEPARATORS));
        }
        if table.is_none() && is_prose(&reader, separator) && is_above_a_header_without_commas(&reader) {
            return Err(blame(0, TITLE_OR_HEADER));
        }

        let mut names = Vec::new();
        reader.clone().record(separator, |_| true, &mut names).map_err(|flaw| blame(names.len(), flaw))?;
        let (mut padded, mut has_quotes) = (Vec::new(), false);
        for name in &mut names {
            has_quotes |= reader.rest.trim_start_matches(' ').starts_with('"');
            let whole = reader.clone().field(separator, false).unwrap_or_default();
            reader.field(separator, true).map_err(|flaw| blame(padded.len(), flaw))?;
            // A column's own name may have spaces around it.
            if whole.as_deref().is_some_and(|whole| is_column(table, whole)) {
                name.clone_from(&whole);
            }
            padded.push(*name != whole);
        }
        while names.len() > 1 && names.pop_if(|name| name.is_none()).is_some() {}
        let names = names.into_iter().enumerate();
        let names =
            names.map(|(position, name)| name.map(String::from).ok_or_else(|| blame(position, UNNAMED)));
        let names = names.collect::<Result<Vec<_>, _>>()?;
        if table.is_some() && !names.iter().any(|name| is_column(table, name)) {
            return Err(blame(0, Flaw::NoHeader));
        }
        let quoting = said.or_of_header(separator, padded.len(), has_quotes);
        // One name shows no separator. Those who write no quotes leave a comma as it is.
        let is_alone = padded.len() == 1 && quoting != Quoting::Csv;
        let separator = if is_alone { b'\t' } else { separator };
        Ok(Self { title_lines, separator, quoting, names, padded, headless: None })
    }

    pub fn is_padded(&self, position: usize) -> bool {
        self.padded.get(position) == Some(&true)
    }
}

fn find(text: &str, table: Option<&Schema>) -> Option<Found> {
    let (mut reader, mut above) = (Reader::new(text), Vec::new());
    while above.len() < Layout::LINES_SEARCHED && !reader.rest.is_empty() {
        let separator = if table.is_some() { by_names(&reader, table) } else { by_width(&reader).next() };
        if let Some(separator) = separator.filter(|&it| !is_above_a_wider_header(&reader, it, table)) {
            let width = fields(&mut reader, separator).len();
            let is_title = |line: &mut Reader| is_title(&fields(line, separator), width);
            return above.iter_mut().all(is_title).then_some((above.len(), separator));
        }
        above.push(reader.clone());
        reader.skip_line();
    }
    None
}

/// Whether this line has one value, and the next that has any names several columns.
fn is_above_a_wider_header(line: &Reader, separator: u8, table: Option<&Schema>) -> bool {
    let mut reader = line.clone();
    if filled(&fields(&mut reader, separator)).count() > 1 {
        return false;
    }
    let mut below = reader.rest.lines().take(Layout::LINES_SEARCHED);
    let next = below.find(|line| line.contains(char::is_alphanumeric)).unwrap_or_default();
    SEPARATORS.into_iter().any(|separator| {
        let names = fields(&mut Reader::new(next), separator);
        filled(&names).filter(|(_, name)| is_column(table, name)).count() > 1
    })
}

/// Whether the commas that part this line each have a space after them, as a title's do.
fn is_prose(line: &Reader, separator: u8) -> bool {
    let mut parts = line.rest.lines().next().unwrap_or_default().split(',').skip(1).peekable();
    separator == b',' && parts.peek().is_some() && parts.all(|part| part.starts_with(' '))
}

/// Whether another separator parts a later line into names, and the line above that not at all.
fn is_above_a_header_without_commas(line: &Reader) -> bool {
    let mut above = line.clone();
    // The line below a header is a row, whatever its text holds.
    (1..Layout::LINES_SEARCHED).any(|_| {
        above.skip_line();
        let mut header = above.clone();
        header.skip_line();
        by_width(&header).any(|separator| {
            let mut reader = header.clone();
            let (names, row) = (fields(&mut reader, separator), fields(&mut reader, separator));
            let has_value = |line: &[Field]| filled(line).any(|(_, text)| is_value(&text.replace(',', ".")));
            let title = fields(&mut above.clone(), separator);
            separator != b','
                && !title.is_empty()
                && filled(&title).count() <= 1
                && !has_value(&names)
                && has_value(&row)
        })
    })
}

fn is_value(text: &str) -> bool {
    text::double(text).is_ok() || text::timestamp(text).is_ok()
}

/// The separator with which this line names only columns, or else the most.
fn by_names(line: &Reader, table: Option<&Schema>) -> Option<u8> {
    let score = |separator| {
        let mut names = Vec::new();
        if line.clone().record(separator, |_| false, &mut names).is_err() {
            return 0;
        }
        let is_known = |name: &str| is_column(table, name) || is_column(table, name.trim().trim_matches('"'));
        let known = names.iter().flatten().filter(|name| is_known(name)).count();
        if known == names.len() { usize::MAX } else { known }
    };
    Some(best_separator(score)).filter(|&separator| score(separator) > 0)
}

fn by_width(line: &Reader) -> impl Iterator<Item = u8> {
    let fitting = Vec::from_iter(SEPARATORS.into_iter().filter(|&separator| {
        let mut reader = line.clone();
        let names = fields(&mut reader, separator);
        while reader.end_line() {}
        let next = fields(&mut reader, separator);
        // If only the rows end in a separator, the first of them must not be taken for the header.
        filled(&names).count() > 1
            && next.get(names.len()..).is_some_and(|more| filled(more).next().is_none())
    }));
    let splits_quotes = move |&separator: &u8| {
        filled(&fields(&mut line.clone(), separator)).any(|(_, name)| name.contains('"'))
    };
    let all_do = fitting.iter().all(splits_quotes);
    fitting.into_iter().filter(move |separator| all_do || !splits_quotes(separator))
}

fn best_separator(score: impl Fn(u8) -> usize) -> u8 {
    // Of equals, this gives the last.
    SEPARATORS.into_iter().rev().max_by_key(|&separator| score(separator)).expect("there are four")
}

/// A spreadsheet fills a title's line with separators, up to the header's `width`.
fn is_title(line: &[Field], width: usize) -> bool {
    !line.is_empty()
        && (line.len() < width || filled(line).count() <= 1)
        && filled(line).next().is_none_or(|(_, first)| !is_value(first))
}

/// Of the next record. One that cannot be read has none.
fn fields<'a>(reader: &mut Reader<'a>, separator: u8) -> Vec<Field<'a>> {
    let mut fields = Vec::new();
    if reader.record(separator, |_| true, &mut fields).is_ok() { fields } else { Vec::new() }
}

fn is_column(table: Option<&Schema>, name: &str) -> bool {
    table.is_some_and(|table| table.fields().iter().any(|field| field.name().eq_ignore_ascii_case(name)))
}
