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

fn is_word(text: &str) -> bool {
    text.trim_start_matches(['#', '@', '_']).starts_with(char::is_alphabetic)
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

    /// Whether a line of different words, of which some are names, has a header's form. Either most of them are names in
    /// their own places, or one is and two or more words are misfits at theirs.
    pub fn are_beside_words_in<'a>(
        &self,
        values: impl Iterator<Item = (usize, &'a str)>,
        is_misfit: impl Fn(usize, &str) -> bool,
    ) -> bool {
        let words = Vec::from_iter(values.take_while(|(_, text)| is_word(text)));
        if words.len() < self.width {
            return false;
        }
        let places = Vec::from_iter(words.iter().map(|&(at, text)| (at, self.place_of(text))));
        let in_own = places.iter().filter(|&&(at, place)| place == Some(at)).count();
        let misfits = words.iter().filter(|&&(at, text)| is_misfit(at, text)).count();
        (1..self.width).contains(&places.iter().filter(|(_, place)| place.is_some()).count())
            && (2 * in_own > self.width || in_own > 0 && misfits > 1)
            && BTreeSet::from_iter(words.iter().map(|(_, text)| text)).len() == self.width
    }

    /// Whether all the values, two or more, are names, and one `is_misfit` in another's place.
    pub fn are_a_narrower_header_in<'a>(
        &self,
        values: impl Iterator<Item = (usize, &'a str)>,
        is_misfit: impl Fn(usize, &str) -> bool,
    ) -> bool {
        let named: Option<Vec<_>> = values.map(|(at, text)| Some((at, text, self.place_of(text)?))).collect();
        named.is_some_and(|named| {
            named.len() > 1
                && BTreeSet::from_iter(named.iter().map(|(.., place)| place)).len() == named.len()
                && named.iter().any(|&(at, text, place)| at != place && is_misfit(at, text))
        })
    }

    /// Whether a line that cannot be read ends in another header, which was joined to a quote or to a torn line.
    pub fn are_at_the_end_of(&self, line: &str, separator: u8) -> bool {
        let pieces = line.rsplit(char::from(separator)).skip_while(|piece| piece.trim().is_empty());
        let mut places = Vec::from_iter(pieces.clone().map_while(|piece| self.place_of(piece)));
        let Some(first) = pieces.clone().nth(places.len()).and_then(|piece| self.ending(piece)) else {
            return false;
        };
        let is_most = 2 * places.len() >= self.width;
        places.push(first);
        is_most
            && BTreeSet::from_iter(&places).len() == places.len()
            && !places.into_iter().rev().eq(0..self.width)
    }

    /// The place of the longest name that ends this text.
    fn ending(&self, text: &str) -> Option<usize> {
        let text = Vec::from_iter(folded(text));
        let endings = self.places.iter().filter(|(name, _)| text.ends_with(name));
        endings.max_by_key(|(name, _)| name.len()).map(|&(_, place)| place)
    }

    /// Whether a row's `last` value and those past it hold another header, which was joined to a file without a last line end.
    pub fn are_joined_in<'a>(&self, last: &str, surplus: impl Iterator<Item = (usize, &'a str)>) -> bool {
        let rest: Option<Vec<_>> = surplus.map(|(_, text)| self.place_of(text)).collect();
        let Some(rest) = rest.filter(|rest| 2 * rest.len() >= self.width) else { return false };
        let first = self.ending(last);
        let is_a_mere_word = first.is_none() && matches!(rest[..], [place] if place > 0);
        !is_a_mere_word && (first != Some(0) || !rest.into_iter().eq(1..self.width))
    }
}
