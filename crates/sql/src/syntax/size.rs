//! Weighs a statement before it is parsed. Its syntax tree takes up to a thousand times its text, and the parser cannot
//! be stopped while it builds one.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;

use super::is_keyword;
use crate::SqlError;
use crate::typing::check_width;

const MAX_TREE_BYTES: usize = 96 << 20;

/// The most that the text's tokens can take. Each byte that is no letter or digit may be one, and so may each run of those.
pub(super) fn of_tokens(text: &str) -> usize {
    let in_one_word = |a: &u8, b: &u8| a.is_ascii_alphanumeric() && b.is_ascii_alphanumeric();
    size_of::<TokenWithSpan>() * text.as_bytes().chunk_by(in_one_word).count()
}

/// About the most that the tree can take. A bracket may open a query, and a word may name a table.
pub(super) fn of_tree(tokens: &[TokenWithSpan]) -> usize {
    let tokens = tokens.iter().filter(|next| !matches!(next.token, Token::Whitespace(_)));
    let bytes = |(next, after): (&TokenWithSpan, &TokenWithSpan)| match next.token {
        Token::LParen if after.token == Token::LParen => 8_000,
        Token::Comma | Token::RParen | Token::Number(..) | Token::SingleQuotedString(_) => 350,
        Token::LParen | Token::LBracket => 3_000,
        _ if is_keyword(&next.token, &[Keyword::SELECT]) => 10_000,
        _ => 1_200,
    };
    tokens.tuple_windows().map(bytes).sum()
}

pub(super) fn check(tokens: &[TokenWithSpan]) -> Result<(), SqlError> {
    if of_tree(tokens) > MAX_TREE_BYTES {
        return Err(SqlError::TooLarge("the statement has too many parts; shorten it".into()));
    }
    check_lists(tokens)
}

/// The items of most lists are compared with each other, or looked up one by one, which takes the square of their number.
/// Only the values under `IN`, the elements of an array and the rows of `VALUES` may be many.
fn check_lists(tokens: &[TokenWithSpan]) -> Result<(), SqlError> {
    use Keyword::{ARRAY, BY, FROM, IN, SELECT, VALUES, WINDOW, WITH};
    // For each open bracket, the items of the list at hand, or `None` if they may be many.
    let (mut outer, mut items, mut before) = (Vec::new(), Some(1), &Token::EOF);
    for token in tokens.iter().map(|next| &next.token).filter(|token| !matches!(token, Token::Whitespace(_)))
    {
        match token {
            Token::LParen | Token::LBracket | Token::LBrace => {
                outer.push(items.filter(|_| !is_keyword(before, &[VALUES])));
                items = (!is_keyword(before, &[IN, ARRAY])).then_some(1);
            }
            Token::RParen | Token::RBracket | Token::RBrace => items = outer.pop().unwrap_or(items),
            Token::Comma => items = items.map(|items| items + 1),
            // The word may also be a name, or part of an item. The budget of planning bounds such lists.
            _ if is_keyword(token, &[SELECT, FROM, BY, WINDOW, WITH]) => items = Some(1),
            _ => {}
        }
        check_width(items.unwrap_or(0))?;
        before = token;
    }
    Ok(())
}
