//! `CREATE [OR REPLACE] VIEW`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Location, Token};

use super::{Parsed, ddl, is_keyword, query};
use crate::{SqlError, TimeZone};

pub(crate) struct NewView {
    pub name: String,
    /// The names of its first few columns.
    pub columns: Vec<String>,
    /// If it names a time zone, which then takes the place of its session's.
    pub zone: Option<TimeZone>,
    pub query: String,
}

const BEFORE_ZONE: &str = "SET TIME ZONE '";
const AFTER_ZONE: &str = "'; ";

/// What is stored for a query that goes by a zone other than UTC. No query by itself begins in this way.
pub(crate) fn join_zone(zone: &str, query: &str) -> String {
    format!("{BEFORE_ZONE}{zone}{AFTER_ZONE}{query}")
}

/// The zone of a view's stored text, if it has one, and its query.
pub(crate) fn split_zone(stored: &str) -> (Option<&str>, &str) {
    match stored.strip_prefix(BEFORE_ZONE).and_then(|rest| rest.split_once(AFTER_ZONE)) {
        Some((zone, query)) => (Some(zone), query),
        None => (None, stored),
    }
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
    let zone = time_zone(parser)?;
    parser.expect_keyword(Keyword::AS)?;
    // `pg_views` gives only what follows `AS`, and so has the zone there.
    let zone = if zone.is_some() { zone } else { time_zone(parser)? };
    let start = parser.get_current_token().span.end;
    // Its errors should name their places in the whole statement.
    query(parser)?;
    let query =
        from(text, start).trim_start().trim_end_matches(|last: char| last == ';' || last.is_whitespace());
    Ok(Some(Parsed::View { view: NewView { name, columns, zone, query: query.into() }, or_replace }))
}

/// `WITH (time_zone = 'Europe/Oslo')`, if that comes next.
pub(super) fn time_zone(parser: &mut Parser) -> Result<Option<TimeZone>, SqlError> {
    let [with, open] = parser.peek_tokens_ref();
    if !is_keyword(&with.token, &[Keyword::WITH]) || open.token != Token::LParen {
        return Ok(None);
    }
    (0..2).for_each(|_| parser.advance_token());
    let option = ddl::name(parser)?;
    if option != "time_zone" {
        return Err(SqlError::BadSql(format!(
            "a view or a rollup has no option {option}; its only one is time_zone"
        )));
    }
    parser.expect_token(&Token::Eq)?;
    let zone = parser.parse_literal_string()?.parse()?;
    parser.expect_token(&Token::RParen)?;
    Ok(Some(zone))
}

pub(super) fn from(text: &str, Location { line, column }: Location) -> &str {
    let before: usize = text.split_inclusive('\n').take(line.saturating_sub(1) as usize).map(str::len).sum();
    let mut rest = text[before..].chars();
    rest.by_ref().take(column.saturating_sub(1) as usize).for_each(drop);
    rest.as_str()
}
