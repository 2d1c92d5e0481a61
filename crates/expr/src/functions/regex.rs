//! PostgreSQL's regular expressions, run by an engine that never backtracks.
//!
//! The two differ in syntax, so a pattern is translated, and one with anything that has no sure translation is
//! refused. They differ too in which match they prefer: PostgreSQL takes the longest of those that start first.

use std::cell::OnceCell;
use std::iter::Peekable;
use std::rc::Rc;
use std::str::{Chars, FromStr};

use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, Input, Span};

use super::compiled::{Compiled, Wanted};
use super::kernel::{Overload, overloads};
use crate::limits::{check_search, check_size, checkpoint};
use crate::{Error, Result};

const MOST_PATTERN_BYTES: usize = 16 << 10;

pub(super) const ALL: &[Overload] = overloads! {
    "~"(text: &str, pattern: Rc<Pattern>) -> bool = pattern.matches(text, "")?;
    "~*"(text: &str, pattern: Rc<Pattern>) -> bool = pattern.matches(text, "i")?;
    "regexp_like"(text: &str, pattern: Rc<Pattern>) -> bool = pattern.matches(text, "")?;
    "regexp_like"(text: &str, pattern: Rc<Pattern>, flags: &str) -> bool = pattern.matches(text, flags)?;
    "regexp_count"(text: &str, pattern: Rc<Pattern>) -> i64 = pattern.all(text, false)?.count() as i64;
    "regexp_substr"(text: &str, pattern: Rc<Pattern>) -> Option<&str> =
        pattern.all(text, false)?.next().map(|found| &text[found]);
    "substring"(text: &str, pattern: Rc<Pattern>) -> Option<&str> = pattern.first_group(text)?;
    "regexp_replace"(text: &str, pattern: Rc<Pattern>, new: &str) -> String = pattern.replace(text, new, "")?;
    "regexp_replace"(text: &str, pattern: Rc<Pattern>, new: &str, flags: &str) -> String =
        pattern.replace(text, new, flags)?;
};

struct Pattern {
    translated: String,
    /// Whether a quantifier asks for the shortest match.
    is_lazy: bool,
    /// Whether it has alternatives or a repeated group, by which the engines may share a match out differently.
    is_ambiguous: bool,
    /// Whether the first match that the engine finds is surely the longest: there is no choice but how far one thing repeats.
    is_first_longest: bool,
    /// By whether case is ignored, and then by whether it looks for the longest match.
    compiled: [[OnceCell<Result<Rc<Compiled>>>; 2]; 2],
}

fn unsupported(what: &str) -> Error {
    Error::Unsupported(format!("{what} in a regular expression"))
}

fn ignores_case(flags: &str, also: &str) -> Result<bool> {
    match flags.chars().find(|&flag| flag != 'i' && !also.contains(flag)) {
        Some(flag) => Err(unsupported(&format!("the flag '{flag}'"))),
        None => Ok(flags.contains('i')),
    }
}

impl Drop for Pattern {
    fn drop(&mut self) {
        Compiled::forget_large();
    }
}

impl Pattern {
    fn regex(&self, ignore_case: bool, longest: bool) -> Result<&Compiled> {
        self.compiled[usize::from(ignore_case)][usize::from(longest)]
            .get_or_init(|| Compiled::of(Wanted { pattern: self.translated.clone(), ignore_case, longest }))
            .as_deref()
            .map_err(Error::clone)
    }

    fn matches(&self, text: &str, flags: &str) -> Result<bool> {
        let regex = self.regex(ignores_case(flags, "")?, false)?;
        check_search(text, || regex.size())?;
        Ok(regex.end(&Input::new(text).earliest(true)).is_some())
    }

    /// The matches, from left to right.
    fn all(&self, text: &str, ignore_case: bool) -> Result<impl Iterator<Item = Span>> {
        if self.is_lazy {
            return Err(unsupported("taking the text that a lazy quantifier matches"));
        }
        let first = self.regex(ignore_case, false)?;
        let longest = (!self.is_first_longest).then(|| self.regex(ignore_case, true)).transpose()?;
        check_search(text, || first.size())?;
        let mut from = Some(0);
        Ok(std::iter::from_fn(move || {
            // Each search may read to the end. Cancelled work stays so, and fails at the evaluator's checkpoint.
            checkpoint(0).ok()?;
            let Span { start, mut end } = first.find(&Input::new(text).range(from?..))?;
            if let Some(longest) = longest {
                end = longest.end(&Input::new(text).range(start..).anchored(Anchored::Yes))?;
            }
            from =
                if start < end { Some(end) } else { text[end..].chars().next().map(|c| end + c.len_utf8()) };
            Some(Span { start, end })
        }))
    }

    fn groups(&self, text: &str, found: Span, ignore_case: bool) -> Result<Captures> {
        let regex = self.regex(ignore_case, false)?;
        let groups = regex.groups(&Input::new(text).span(found).anchored(Anchored::Yes));
        if self.is_ambiguous || groups.get_group(0) != Some(found) {
            return Err(unsupported("taking a group's text beside alternatives or repeated groups"));
        }
        Ok(groups)
    }

    /// What the first group matches, or the whole pattern if it has none.
    fn first_group<'a>(&self, text: &'a str) -> Result<Option<&'a str>> {
        let Some(found) = self.all(text, false)?.next() else { return Ok(None) };
        if !self.regex(false, false)?.has_groups() {
            return Ok(Some(&text[found]));
        }
        Ok(self.groups(text, found, false)?.get_group(1).map(|group| &text[group]))
    }

    fn replace(&self, text: &str, new: &str, flags: &str) -> Result<String> {
        let ignore_case = ignores_case(flags, "g")?;
        let (mut result, mut copied) = (String::with_capacity(text.len()), 0);
        for found in self.all(text, ignore_case)?.take(if flags.contains('g') { usize::MAX } else { 1 }) {
            result.push_str(&text[copied..found.start]);
            copied = found.end;
            let (mut rest, groups) = (new, OnceCell::new());
            while let Some((before, after)) = rest.split_once('\\') {
                let (piece, length) = match after.bytes().next() {
                    Some(b'&') => (&text[found], 1),
                    Some(b'\\') => ("\\", 1),
                    Some(digit @ b'1'..=b'9') => {
                        let groups = groups.get_or_init(|| self.groups(text, found, ignore_case));
                        let group = groups.as_ref().map_err(Error::clone)?.get_group((digit - b'0').into());
                        (group.map_or("", |group| &text[group]), 1)
                    }
                    _ => ("\\", 0),
                };
                result.extend([before, piece]);
                check_size(result.len())?;
                rest = &after[length..];
            }
            result.push_str(rest);
            check_size(result.len())?;
        }
        Ok(result + &text[copied..])
    }
}

impl FromStr for Pattern {
    type Err = Error;

    fn from_str(pattern: &str) -> Result<Self> {
        if pattern.len() > MOST_PATTERN_BYTES {
            return Err(Error::Unsupported("so large a regular expression".into()));
        }
        let (options, pattern) = pattern.strip_prefix("(?i)").map_or(("", pattern), |rest| ("(?i)", rest));
        let (mut translated, mut is_lazy, mut is_ambiguous) = (options.to_owned(), false, false);
        let (mut rest, mut last, mut quantifiers) = (pattern.chars().peekable(), '(', 0);
        while let Some(next) = rest.next() {
            let is_quantifier =
                "*+?".contains(next) || next == '{' && rest.peek().is_some_and(char::is_ascii_digit);
            quantifiers += usize::from(is_quantifier);
            is_ambiguous |= next == '|' || is_quantifier && last == ')';
            match next {
                '?' if last == '*' => is_lazy = true,
                _ if is_quantifier && "(|^$*".contains(last) => {
                    return Err(unsupported("this use of a quantifier"));
                }
                _ => {}
            }
            translated += &match next {
                '(' if rest.next_if_eq(&'?').is_some() => rest
                    .next_if_eq(&':')
                    .map(|_| "(?:".into())
                    .ok_or_else(|| unsupported("(? other than (?:"))?,
                '{' if is_quantifier => {
                    let count = std::iter::from_fn(|| rest.next_if(|&c| c.is_ascii_digit() || c == ','));
                    let count: String = count.collect();
                    format!("{{{count}{}", rest.next_if_eq(&'}').ok_or_else(|| unsupported("an open {"))?)
                }
                '(' | ')' | '|' | '^' | '$' | '.' | '*' | '+' | '?' => next.into(),
                '[' => class(&mut rest)?,
                '\\' => escape(rest.next())?,
                _ => literal(next),
            };
            last = if is_quantifier { '*' } else { next };
        }
        let is_first_longest = !is_ambiguous && quantifiers <= 1;
        Ok(Self { translated, is_lazy, is_ambiguous, is_first_longest, compiled: Default::default() })
    }
}

fn literal(character: char) -> String {
    if character.is_alphanumeric() { character.into() } else { format!("\\x{{{:x}}}", u32::from(character)) }
}

fn escape(letter: Option<char>) -> Result<String> {
    Ok(match letter {
        Some('d') => "[0-9]".into(),
        Some('D') => "[^0-9]".into(),
        Some('w') => r"[\p{Alphabetic}0-9_]".into(),
        Some('W') => r"[^\p{Alphabetic}0-9_]".into(),
        Some(same @ ('s' | 'S' | 'n' | 'r' | 't')) => format!("\\{same}"),
        Some(other) if !other.is_alphanumeric() => literal(other),
        other => return Err(unsupported(&format!("\\{}", other.unwrap_or(' ')))),
    })
}

/// What follows a `[`, up to its `]`.
fn class(rest: &mut Peekable<Chars>) -> Result<String> {
    let mut class = String::from(if rest.next_if_eq(&'^').is_some() { "[^" } else { "[" });
    let start = class.len();
    loop {
        let is_first = class.len() == start;
        class += &match rest.next().ok_or_else(|| Error::Invalid("a regular expression lacks a ]".into()))? {
            ']' if !is_first => return Ok(class + "]"),
            '-' if class.ends_with(['-', ']']) && rest.peek() != Some(&']') => {
                return Err(unsupported("this range"));
            }
            '-' if !is_first && rest.peek() != Some(&']') => "-".into(),
            '[' if rest.peek().is_some_and(|&c| ":.=".contains(c)) => {
                named_class(&rest.by_ref().take_while(|&c| c != ']').collect::<String>())?.into()
            }
            '\\' => escape(rest.next())?,
            other => literal(other),
        };
    }
}

fn named_class(name: &str) -> Result<&'static str> {
    Ok(match name {
        ":alpha:" => r"[\p{Alphabetic}]",
        ":alnum:" => r"[\p{Alphabetic}0-9]",
        ":digit:" => "[0-9]",
        ":xdigit:" => "[0-9a-fA-F]",
        ":space:" => r"[\s]",
        _ => return Err(unsupported(&format!("[{name:.20}]"))),
    })
}

#[cfg(test)]
#[test]
fn a_small_pattern_is_not_kept_once_its_searches_have_learnt_much() {
    use super::compiled::kept_bytes;
    let search = |pattern: &str| {
        let pattern: Pattern = pattern.parse().unwrap();
        for number in 0..2000u128 {
            let text = format!("{:b}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835));
            pattern.first_group(&text).unwrap();
        }
        kept_bytes()
    };
    search("1+$");
    let small = kept_bytes();
    assert_eq!(small.len(), 1);
    assert!(search("[01]*1[01]{14}").iter().any(|&bytes| bytes > 1 << 19));
    assert_eq!(kept_bytes(), small);
}
