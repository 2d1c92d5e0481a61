//! Knows the names of a header and of its table among a row's values.

use std::collections::BTreeSet;

use arrow::datatypes::Schema;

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

    /// Whether most of the values at these places are names, and not all in their own.
    pub fn are_rearranged_in<'a>(&self, values: impl Iterator<Item = (usize, &'a str)>) -> bool {
        let named = Vec::from_iter(values.filter_map(|(at, text)| Some((at, self.place_of(text)?))));
        named.iter().any(|(at, place)| at != place)
            && 2 * BTreeSet::from_iter(named.iter().map(|(_, place)| place)).len() > self.width
    }

    /// Whether most of the values are names, but not all, and one of the names `is_misfit` at its place.
    pub fn are_among_others_in<'a>(
        &self,
        values: impl Iterator<Item = (usize, &'a str)>,
        is_misfit: impl Fn(usize, &str) -> bool,
    ) -> bool {
        let mut all = 0;
        let named =
            Vec::from_iter(values.inspect(|_| all += 1).filter(|(_, text)| self.place_of(text).is_some()));
        2 * named.len() > self.width
            && named.len() < all
            && named.iter().any(|&(at, text)| is_misfit(at, text))
    }

    /// Whether a row's `last` value and those past it hold another header, which was joined to a file without a last line end.
    pub fn are_joined_in<'a>(&self, last: &str, surplus: impl Iterator<Item = (usize, &'a str)>) -> bool {
        let rest: Option<Vec<_>> = surplus.map(|(_, text)| self.place_of(text)).collect();
        let Some(rest) = rest.filter(|rest| 2 * rest.len() >= self.width) else { return false };
        let last = Vec::from_iter(folded(last));
        let endings = self.places.iter().filter(|(name, _)| last.ends_with(name));
        let first = endings.max_by_key(|(name, _)| name.len()).map(|&(_, place)| place);
        let is_a_mere_word = first.is_none() && matches!(rest[..], [place] if place > 0);
        !is_a_mere_word && (first != Some(0) || !rest.into_iter().eq(1..self.width))
    }
}
