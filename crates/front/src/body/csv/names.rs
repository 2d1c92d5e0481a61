//! Knows the names of a header and of its table among a row's values.

use std::collections::BTreeSet;

use arrow::datatypes::Schema;

use super::fields::{Field, filled};
use super::{Kind, is_missing};

/// Endings that make a name of a number.
const NO_UNITS: [&str; 5] = ["st", "nd", "rd", "th", "xx"];

pub struct Names {
    /// Each with its place, in order of name. The columns that the header lacks have places past its end.
    places: Vec<(Vec<u8>, usize)>,
    /// How many the header has.
    width: usize,
}

fn is_wrapping(it: char) -> bool {
    it.is_whitespace() || matches!(it, '"' | '\u{feff}')
}

fn folded(text: &str) -> impl Iterator<Item = u8> + Clone {
    text.trim_matches(is_wrapping).bytes().map(|byte| byte.to_ascii_lowercase())
}

fn pieces_from_the_end(line: &str, separator: u8) -> impl Iterator<Item = &str> {
    line.rsplit([char::from(separator), '\n']).skip_while(|piece| piece.trim().is_empty())
}

/// As `rx`, `#site`, `95th` and `5xx` do. `10ms` and `20%` are quantities, and in a column of text `5xx` is a common value.
fn begins_as_a_word(text: &str, column: Kind) -> bool {
    match text.trim_start_matches(|it: char| it.is_ascii_digit()) {
        rest if rest.len() < text.len() => {
            let ending = rest.split(|it: char| !it.is_alphabetic()).next().unwrap_or_default();
            column != Kind::Text && NO_UNITS.iter().any(|it| it.eq_ignore_ascii_case(ending))
        }
        _ => text.trim_start_matches(['#', '@', '_', '%']).starts_with(char::is_alphabetic),
    }
}

impl Names {
    pub fn new<'a>(header: impl Iterator<Item = &'a str>, table: &'a Schema) -> Self {
        let mut names = Vec::from_iter(header);
        let width = names.len();
        // A lone value may well be a column's name.
        if width > 1 {
            names.extend(table.fields().iter().map(|column| column.name().as_str()));
        }
        let mut places = Vec::from_iter(names.into_iter().map(|name| Vec::from_iter(folded(name))).zip(0..));
        places.sort();
        places.dedup_by(|later, first| later.0 == first.0);
        Self { places, width }
    }

    /// A header may be written as a comment.
    pub fn place_of(&self, text: &str) -> Option<usize> {
        self.find(text)
            .or_else(|| self.find(text.trim_matches(is_wrapping).strip_prefix('#')?.trim_start_matches('#')))
    }

    fn find(&self, text: &str) -> Option<usize> {
        let text = folded(text);
        let at = self.places.binary_search_by(|(name, _)| name.iter().copied().cmp(text.clone())).ok()?;
        Some(self.places[at].1)
    }

    /// Whether most of a line's values may be names.
    pub fn may_be_in<'a>(&self, values: impl Iterator<Item = &'a str>) -> bool {
        values.take(self.width.div_ceil(2)).any(|value| self.place_of(value).is_some())
    }

    /// Whether a line's values, which are the names of these places, make a whole header other than the first.
    pub fn are_another_header(&self, places: &[usize]) -> bool {
        places.len() == self.width
            && !places.iter().copied().eq(0..self.width)
            && BTreeSet::from_iter(places).len() == self.width
    }

    /// Whether a line of the header's width has nothing but words.
    pub fn are_words_in(&self, fields: &[Field], kinds: &[Kind]) -> bool {
        let is_word = |(at, text): (usize, &str)| {
            begins_as_a_word(text, kinds[at]) && !(kinds[at] == Kind::Time && kinds[at].reads(text))
                || self.place_of(text).is_some()
        };
        filled(fields).all(is_word)
    }

    /// Whether a line has nothing but the header's names in their own places. The rows below it are read rightly.
    pub fn are_repeated_in(&self, fields: &[Field]) -> bool {
        filled(fields).all(|(at, text)| self.place_of(text) == Some(at))
    }

    /// Whether over half of a line's fields are different names.
    pub fn are_most_of(&self, fields: &[Field]) -> bool {
        2 * BTreeSet::from_iter(filled(fields).filter_map(|(_, text)| self.place_of(text))).len() > self.width
    }

    /// Whether a line has a name between its separators, and does not simply end in the header. A header that `cat` has
    /// joined to an unfinished line has that form.
    pub fn are_pieces_of(&self, line: &str, separator: u8) -> bool {
        pieces_from_the_end(line, separator).any(|piece| self.place_of(piece).is_some())
            && !self.are_the_end_of(line, separator)
    }

    /// Whether a line ends in words that would be neither a row nor this header if they were a line by themselves. `cat`
    /// may have joined the first of them to a value.
    pub fn may_be_replaced_in(&self, line: &str, separator: u8, kinds: &[Kind]) -> bool {
        let pieces = pieces_from_the_end(line, separator).map(|piece| piece.trim_matches(is_wrapping));
        let last = Vec::from_iter(pieces.zip((0..self.width).rev()));
        let is_word = |&(text, at): &(&str, usize)| {
            let is_joined = at == 0 && text.contains(char::is_alphabetic) && !Kind::Number.reads(text);
            (is_joined || begins_as_a_word(text, kinds[at])) && !Kind::Time.reads(text)
        };
        last.len() == self.width
            && last.iter().all(is_word)
            && last.iter().any(|&(text, at)| !kinds[at].reads(text) && !is_missing(text))
            && !self.are_the_end_of(line, separator)
    }

    fn are_the_end_of(&self, line: &str, separator: u8) -> bool {
        let is_in_place = |(piece, place): (&str, usize)| match place {
            0 => self.ending(piece) == Some(0),
            _ => self.place_of(piece) == Some(place),
        };
        let last = pieces_from_the_end(line, separator).zip((0..self.width).rev());
        last.filter(|&it| is_in_place(it)).count() == self.width
    }

    /// The place of the longest name that ends this text.
    fn ending(&self, text: &str) -> Option<usize> {
        let text = Vec::from_iter(folded(text));
        let endings = self.places.iter().filter(|(name, _)| text.ends_with(name));
        endings.max_by_key(|(name, _)| name.len()).map(|&(_, place)| place)
    }
}
