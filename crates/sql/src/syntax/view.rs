//! `CREATE [OR REPLACE] VIEW`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Location, Token};

use super::{Parsed, ddl, query};
use crate::SqlError;

pub(crate) struct NewView {
    pub name: String,
    /// The names of its first few columns.
    pub columns: Vec<String>,
    pub query: String,
}

/// What follows the word `CREATE` in `text`, if that is a view.
pub(super) fn create(parser: &mut Parser, text: &str) -> Result<Option<Parsed>, SqlError> {
    let or_replace = parser.parse_keywords(&[Keyword::OR, Keyword::REPLACE, Keyword::VIEW]);
    if !or_replace && !parser.parse_keyword(Keyword::VIEW) {
        return Ok(None);
    }
    let name = ddl::name(parser)?;
    let columns =
        if parser.peek_token_ref().token == Token::LParen { ddl::names(parser)? } else { Vec::new() };
    let start = parser.expect_keyword(Keyword::AS)?.span.end;
    // Its errors should name their places in the whole statement.
    query(parser)?;
    let query =
        from(text, start).trim_start().trim_end_matches(|last: char| last == ';' || last.is_whitespace());
    Ok(Some(Parsed::View { view: NewView { name, columns, query: query.into() }, or_replace }))
}

pub(super) fn from(text: &str, Location { line, column }: Location) -> &str {
    let before: usize = text.split_inclusive('\n').take(line.saturating_sub(1) as usize).map(str::len).sum();
    let mut rest = text[before..].chars();
    rest.by_ref().take(column.saturating_sub(1) as usize).for_each(drop);
    rest.as_str()
}
