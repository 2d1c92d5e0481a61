//! Refuses, from the tokens alone, a statement whose tree could be too deep to walk or even to drop.
//!
//! The parser bounds its own recursion, but it builds `a + b + c + ...` and `... UNION ... UNION ...` in a
//! loop, so those trees are as deep as they are long. This is a coarse first bound; `tidy` applies the real one.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::SqlError;

const MAX_CHAIN: usize = 6_000;
const MAX_BRACKETS: usize = 64;
/// The parser takes two levels for an operator and the brackets around its operand, and a few for the statement.
pub(super) const MAX_RECURSION: usize = 2 * MAX_BRACKETS + 8;
const MAX_SET_OPERATIONS: usize = 64;

/// What has been seen inside one pair of brackets.
#[derive(Default)]
struct Level {
    /// Tokens since the last comma that might each add a node above the ones before.
    chain: usize,
    /// The deepest bracketed part since the last comma.
    inner: usize,
    deepest: usize,
}

pub(super) fn check(tokens: &[TokenWithSpan]) -> Result<(), SqlError> {
    let mut outer = Vec::new();
    let mut level = Level::default();
    let mut set_operations = 0;
    for token in tokens {
        match &token.token {
            Token::Whitespace(_) | Token::Number(..) | Token::SingleQuotedString(_) => {}
            Token::LParen | Token::LBracket | Token::LBrace => {
                level.chain += 1;
                outer.push(std::mem::take(&mut level));
            }
            Token::RParen | Token::RBracket | Token::RBrace => {
                let closed = std::mem::replace(&mut level, outer.pop().unwrap_or_default());
                level.inner = level.inner.max(closed.deepest);
            }
            Token::Comma => (level.chain, level.inner) = (0, 0),
            Token::Word(word) => match word.keyword {
                Keyword::NoKeyword | Keyword::WHEN | Keyword::THEN | Keyword::ELSE | Keyword::END => {}
                Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT | Keyword::MINUS => set_operations += 1,
                _ => level.chain += 1,
            },
            _ => level.chain += 1,
        }
        level.deepest = level.deepest.max(level.chain + level.inner);
        if level.deepest > MAX_CHAIN || outer.len() > MAX_BRACKETS || set_operations > MAX_SET_OPERATIONS {
            return Err(SqlError::too_complex());
        }
    }
    Ok(())
}
