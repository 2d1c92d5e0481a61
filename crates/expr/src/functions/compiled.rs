//! Compiled regular expressions. A thread keeps its latest few, since a batch takes less time to search than they take to
//! compile and to warm up.
//!
//! No query is charged for those, so they must be small. That includes what their searches have learnt, which can be megabytes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use regex_automata::meta::{Cache, Regex};
use regex_automata::util::{captures::Captures, syntax};
use regex_automata::{Input, MatchKind, Span};

use crate::{Error, Result};

/// Matching takes up to the compiled size times the length of the text.
const MOST_COMPILED_BYTES: usize = 1 << 20;
const MOST_KEPT: usize = 4;
const MOST_KEPT_BYTES: usize = 256 << 10;

thread_local! {
    static KEPT: RefCell<VecDeque<Rc<Compiled>>> = const { RefCell::new(VecDeque::new()) };
}

#[derive(PartialEq)]
pub(super) struct Wanted {
    /// In the engine's syntax.
    pub pattern: String,
    pub ignore_case: bool,
    /// Whether it looks for the longest match.
    pub longest: bool,
}

pub(super) struct Compiled {
    wanted: Wanted,
    regex: Regex,
    /// The engine would keep one of its own, but not tell its size.
    learnt: RefCell<Cache>,
}

impl Compiled {
    /// Call [`Compiled::forget_large`] when done with it.
    pub fn of(wanted: Wanted) -> Result<Rc<Self>> {
        if let Some(kept) = KEPT.with_borrow(|kept| kept.iter().find(|it| it.wanted == wanted).cloned()) {
            return Ok(kept);
        }
        let kind = if wanted.longest { MatchKind::All } else { MatchKind::LeftmostFirst };
        let regex = Regex::builder()
            .configure(Regex::config().match_kind(kind).nfa_size_limit(Some(MOST_COMPILED_BYTES)))
            .syntax(syntax::Config::new().case_insensitive(wanted.ignore_case).dot_matches_new_line(true))
            .build(&wanted.pattern)
            .map_err(|error| match error.size_limit() {
                Some(_) => Error::Unsupported("so large a regular expression".into()),
                None => Error::Invalid("a regular expression is malformed".into()),
            })?;
        let compiled = Rc::new(Self { wanted, learnt: RefCell::new(regex.create_cache()), regex });
        KEPT.with_borrow_mut(|kept| {
            kept.truncate(MOST_KEPT - 1);
            kept.push_front(compiled.clone());
        });
        Ok(compiled)
    }

    pub fn forget_large() {
        KEPT.with_borrow_mut(|kept| kept.retain(|it| it.bytes() <= MOST_KEPT_BYTES));
    }

    fn bytes(&self) -> usize {
        self.wanted.pattern.len() + self.size() + self.learnt.borrow().memory_usage()
    }

    /// As it was compiled.
    pub fn size(&self) -> usize {
        self.regex.memory_usage()
    }

    pub fn has_groups(&self) -> bool {
        self.regex.captures_len() > 1
    }

    pub fn find(&self, input: &Input) -> Option<Span> {
        self.regex.search_with(&mut self.learnt.borrow_mut(), input).map(|found| found.span())
    }

    /// Of the match.
    pub fn end(&self, input: &Input) -> Option<usize> {
        self.regex.search_half_with(&mut self.learnt.borrow_mut(), input).map(|found| found.offset())
    }

    pub fn groups(&self, input: &Input) -> Captures {
        let mut groups = self.regex.create_captures();
        self.regex.search_captures_with(&mut self.learnt.borrow_mut(), input, &mut groups);
        groups
    }
}

#[cfg(test)]
pub(super) fn kept_bytes() -> Vec<usize> {
    KEPT.with_borrow(|kept| kept.iter().map(|it| it.bytes()).collect())
}
