//! Writes `a JOIN b JOIN c ON x ON y` as `a JOIN (b JOIN c ON x) ON y`, which is the only way that the parser reads it.
//!
//! A condition belongs to the last join that still lacks one. If others came between them, they are its right side.

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::is_keyword;

/// The joins inside one pair of brackets, by the places of their `JOIN`s.
#[derive(Default)]
struct Joins {
    unconditioned: Vec<usize>,
    last: usize,
    /// The next one is `CROSS` or `NATURAL`, and takes no condition.
    next_is_complete: bool,
}

pub(super) fn bracket_nested(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (open_after, close_before) = nested(&tokens);
    let mut bracketed = Vec::with_capacity(tokens.len());
    for (place, next) in tokens.into_iter().enumerate() {
        let span = next.span;
        bracketed.extend(close_before.contains(&place).then(|| TokenWithSpan::new(Token::RParen, span)));
        bracketed.push(next);
        bracketed.extend(open_after.contains(&place).then(|| TokenWithSpan::new(Token::LParen, span)));
    }
    bracketed
}

/// The places of the joins whose right sides are joins, and of their conditions.
fn nested(tokens: &[TokenWithSpan]) -> (BTreeSet<usize>, BTreeSet<usize>) {
    let (mut outer, mut joins, mut is_name) = (Vec::new(), Joins::default(), false);
    let mut found = Vec::new();
    for (place, next) in tokens.iter().enumerate() {
        match &next.token {
            Token::Whitespace(_) => continue,
            Token::LParen => outer.push(std::mem::take(&mut joins)),
            Token::RParen => joins = outer.pop().unwrap_or_default(),
            Token::Word(word) if !is_name => match word.keyword {
                Keyword::CROSS | Keyword::NATURAL => joins.next_is_complete = true,
                Keyword::JOIN => {
                    joins
                        .unconditioned
                        .extend((!std::mem::take(&mut joins.next_is_complete)).then_some(place));
                    joins.last = place;
                }
                Keyword::ON | Keyword::USING => {
                    found.extend(
                        joins.unconditioned.pop().filter(|&join| join < joins.last).map(|join| (join, place)),
                    );
                }
                Keyword::SELECT => joins = Joins::default(),
                _ => {}
            },
            _ => {}
        }
        is_name = next.token == Token::Period || is_keyword(&next.token, &[Keyword::AS]);
    }
    found.into_iter().unzip()
}
