//! From text to a syntax tree that is safe to hand to DataFusion.
//!
//! Only queries, `EXPLAIN`, `INSERT`, and creating, altering and dropping tables, views and rollups get past this module, so no
//! statement that reads a file or changes a setting ever reaches a planner.

mod alter;
mod beyond;
mod calls;
mod clauses;
mod ddl;
mod depth;
mod dialect;
mod escapes;
mod insert;
mod joins;
mod names;
mod narrow;
mod numbers;
mod parameters;
mod reals;
mod respell;
mod scalars;
mod size;
mod tidy;
mod tokens;
mod trash;
mod view;

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use crate::{Session, SqlError, Statement, Tables, system};
pub(crate) use ddl::{NewTable, checked_name};
pub(crate) use dialect::spelled_operator;
pub(crate) use names::default_name;
pub(crate) use narrow::Listed;
pub(crate) use parameters::{place as parameter_place, times_with_offsets};
pub(crate) use reals::constant_real;
pub(crate) use scalars::interval_literal;
pub use trash::{InTrash, TrashOrder};
pub(crate) use view::{NewView, join_zone, split_zone};

const MAX_TEXT_BYTES: usize = 1 << 20;

/// Statements of PostgreSQL's and DataFusion's that we know to be SQL, and do not offer.
const NOT_OFFERED: &str = "ANALYZE BEGIN CALL COMMENT COMMIT COPY DEALLOCATE DECLARE DELETE DESCRIBE \
    EXECUTE GRANT MERGE PREPARE REFRESH RESET REVOKE ROLLBACK SET SHOW START TABLE TRUNCATE UNDELETE \
    UPDATE USE VACUUM";

pub(crate) enum Parsed {
    Ddl(Statement),
    Rollup { name: String, if_not_exists: bool, zone: Option<crate::TimeZone>, query: Box<ast::Query> },
    View { view: NewView, or_replace: bool },
    Store { into: crate::store::Destination, query: Box<ast::Query> },
    Query(Box<ast::Query>),
    Explain { analyze: bool, query: Box<ast::Query> },
}

/// The statement, and the places of the parameters that stand for arrays.
pub(crate) fn parse(
    text: &str,
    tables: &dyn Tables,
    session: &Session,
) -> Result<(Parsed, BTreeSet<usize>), SqlError> {
    let AsWritten { mut parsed, arrays, names_system } = as_written(text, &session.parameters)?;
    if let Parsed::Rollup { query, .. }
    | Parsed::Store { query, .. }
    | Parsed::Query(query)
    | Parsed::Explain { query, .. } = &mut parsed
    {
        if names_system {
            system::rewrite(query, tables, session)?;
        }
        tidy::tidy(query)?;
    }
    Ok((parsed, arrays))
}

/// A statement that has not been rewritten yet.
struct AsWritten {
    parsed: Parsed,
    arrays: BTreeSet<usize>,
    names_system: bool,
}

fn as_written(text: &str, parameters: &[crate::Parameter]) -> Result<AsWritten, SqlError> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(SqlError::TooLarge("the statement is longer than 1 MiB; shorten it".into()));
    }

    let tokens = tokens::plain_strings(tokenize(text)?)?;
    numbers::refuse_letters(&tokens)?;
    let parameters::Filled { mut tokens, arrays, .. } = parameters::fill(tokens, parameters)?;
    let names_system = system::is_named_in(&tokens);
    if names_system {
        tokens = system::unqualify(tokens);
    }
    let _room = host::reserve(size::of_tree(&tokens))?;
    let tokens = tokens::spell_out(joins::bracket_nested(tokens));
    // Last, so that it sees the very tokens that the parser does.
    depth::check(&tokens)?;
    let dialect = dialect::Bounded::for_tokens(tokens.len());
    let mut parser =
        Parser::new(&dialect).with_recursion_limit(depth::MAX_RECURSION).with_tokens_with_locations(tokens);
    let parsed = whole_statement(&mut parser, text).map_err(|error| match error {
        SqlError::BadSql(_) => beyond::construct(&parser.into_tokens()).map_or(error, SqlError::unsupported),
        other => other,
    })?;
    Ok(AsWritten { parsed, arrays, names_system })
}

/// Names something in a query's text that earlier versions cannot read.
pub(crate) fn came_with_version_5(text: &str) -> Result<Option<&'static str>, SqlError> {
    const FUNCTIONS: &str = "time_bucket_gapfill format pg_get_partkeydef has_table_privilege \
        has_any_column_privilege has_schema_privilege has_database_privilege";
    const TABLES: &str = "pg_depend pg_policies pg_shdescription pg_stat_user_tables";
    let among = |names: &'static str, token: &Token| match token {
        Token::Word(word) => names.split(' ').find(|name| word.value.eq_ignore_ascii_case(name)),
        _ => None,
    };
    let tokens = system::unqualify(tokenize(text)?);
    let table = tokens.iter().find_map(|it| among(TABLES, &it.token));
    Ok(table.or_else(|| {
        tokens.array_windows().find_map(|three| match three.each_ref().map(|it| &it.token) {
            [word, Token::LParen, _] if let Some(name) = among(FUNCTIONS, word) => Some(name),
            next => dialect::start_of_networks(next).map(|_| "a list of networks"),
        })
    }))
}

fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>, SqlError> {
    let text = text.trim_end();
    let _room = host::reserve(size::of_tokens(text))?;
    let text = &escapes::settle(text)?;
    let mut tokens =
        Tokenizer::new(&dialect::Lexical, text).tokenize_with_location().map_err(ParserError::from)?;
    // Each blank is a token by itself.
    tokens.dedup_by(|a, b| matches!((&a.token, &b.token), (Token::Whitespace(_), Token::Whitespace(_))));
    size::check(&tokens)?;
    tokens.shrink_to_fit();
    Ok(tokens)
}

fn whole_statement(parser: &mut Parser, text: &str) -> Result<Parsed, SqlError> {
    let parsed = statement(parser, text)?;
    let mut ended = false;
    while parser.consume_token(&Token::SemiColon) {
        ended = true;
    }
    match parser.peek_token_ref().token {
        Token::EOF => Ok(parsed),
        _ if ended => Err(SqlError::BadSql("send one statement at a time".into())),
        _ => Ok(parser.expected("the end of the statement", parser.peek_token())?),
    }
}

fn statement(parser: &mut Parser, text: &str) -> Result<Parsed, SqlError> {
    if parser.parse_keyword(Keyword::CREATE) {
        if parser.parse_keyword(Keyword::ROLLUP) {
            let (name, if_not_exists) = ddl::new_name(parser)?;
            let zone = view::time_zone(parser)?;
            parser.expect_keyword(Keyword::AS)?;
            return Ok(Parsed::Rollup { name, if_not_exists, zone, query: query(parser)? });
        }
        return view::create(parser, text)?.map_or_else(|| ddl::create(parser), Ok);
    }
    if parser.parse_keyword(Keyword::INSERT) {
        return insert::insert(parser);
    }
    if parser.parse_keyword(Keyword::ALTER) {
        return alter::alter(parser).map(Parsed::Ddl);
    }
    if parser.parse_keyword(Keyword::DROP) {
        return ddl::drop(parser).map(Parsed::Ddl);
    }
    if let Some(order) = trash::order(parser)? {
        return Ok(Parsed::Ddl(Statement::Trash(order)));
    }
    if let Some(statement) = trash::show_texts(parser)? {
        return Ok(Parsed::Ddl(statement));
    }
    if parser.parse_keywords(&[Keyword::SHOW, Keyword::CREATE]) {
        parser.expect_one_of_keywords(&[Keyword::TABLE, Keyword::VIEW])?;
        let first = ddl::name(parser)?;
        let name = if first == "public" && parser.consume_token(&Token::Period) {
            ddl::name(parser)?
        } else {
            first
        };
        return Ok(Parsed::Ddl(Statement::ShowCreate(name)));
    }
    if parser.parse_keyword(Keyword::EXPLAIN) {
        let analyze = parser.parse_keyword(Keyword::ANALYZE)
            || parser.consume_tokens(&[Token::LParen, Token::make_keyword("ANALYZE"), Token::RParen]);
        return Ok(Parsed::Explain { analyze, query: query(parser)? });
    }
    query(parser).map(Parsed::Query)
}

fn query(parser: &mut Parser) -> Result<Box<ast::Query>, SqlError> {
    if let Token::Word(word) = &parser.peek_token_ref().token
        && let Some(name) = NOT_OFFERED.split(' ').find(|name| name.eq_ignore_ascii_case(&word.value))
    {
        return Err(SqlError::unsupported(name));
    }
    if parser.peek_keyword(Keyword::INSERT) {
        return Err(SqlError::unsupported("INSERT inside another statement"));
    }
    Ok(parser.parse_query()?)
}

pub(crate) fn is_keyword(token: &Token, keywords: &[Keyword]) -> bool {
    matches!(token, Token::Word(word) if keywords.contains(&word.keyword))
}

/// An identifier as the catalog knows it: folded to lower case unless it was quoted.
pub(crate) fn folded(ident: &ast::Ident) -> String {
    match ident.quote_style {
        Some(_) => ident.value.clone(),
        None => ident.value.to_ascii_lowercase(),
    }
}
