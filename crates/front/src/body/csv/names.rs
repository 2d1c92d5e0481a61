//! Knows a header's names among a row's values.

use std::collections::BTreeSet;

/// Each with its place, in order of name.
pub struct Names(Vec<(Vec<u8>, usize)>);

fn folded(text: &str) -> impl Iterator<Item = u8> + Clone {
    let is_wrapping = |it: char| it.is_whitespace() || matches!(it, '"' | '\u{feff}');
    text.trim_matches(is_wrapping).bytes().map(|byte| byte.to_ascii_lowercase())
}

impl Names {
    pub fn new<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        let mut names = Vec::from_iter(names.map(|name| folded(name).collect()).zip(0..));
        names.sort();
        Self(names)
    }

    pub fn place_of(&self, text: &str) -> Option<usize> {
        let text = folded(text);
        self.0
            .binary_search_by(|(name, _)| name.iter().copied().cmp(text.clone()))
            .ok()
            .map(|at| self.0[at].1)
    }

    /// Whether a line's values may have most of the names.
    pub fn may_be_in<'a>(&self, values: impl Iterator<Item = &'a str>) -> bool {
        values.take(self.0.len().div_ceil(2)).any(|value| self.place_of(value).is_some())
    }

    /// Whether these places of a line's values are those of all the names, in another order.
    pub fn are_permuted(&self, places: &[usize]) -> bool {
        places.len() == self.0.len()
            && !places.is_sorted()
            && BTreeSet::from_iter(places).len() == places.len()
    }

    /// Whether the values at these places have most of the names, and not all in their own.
    pub fn are_rearranged_in<'a>(&self, values: impl Iterator<Item = (usize, &'a str)>) -> bool {
        let named = Vec::from_iter(values.filter_map(|(at, text)| Some((at, self.place_of(text)?))));
        named.iter().any(|(at, place)| at != place)
            && 2 * BTreeSet::from_iter(named.iter().map(|(_, place)| place)).len() > self.0.len()
    }
}
