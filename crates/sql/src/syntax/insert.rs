//! `INSERT INTO`.

use datafusion::sql::sqlparser::ast::{Expr, Value};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::{Parsed, ddl, is_keyword, query};
use crate::SqlError;
use crate::store::{Destination, Insertion};

/// What follows the word `INSERT`: `INTO name [(column, ...)] [PRODUCER 'name' SEQUENCE n] query`.
pub(super) fn insert(parser: &mut Parser) -> Result<Parsed, SqlError> {
    parser.expect_keyword(Keyword::INTO)?;
    let table = ddl::name(parser)?;
    let columns = match parser.peek_tokens_ref::<2>().map(|next| &next.token) {
        [Token::LParen, first @ Token::Word(_)]
            if !is_keyword(first, &[Keyword::SELECT, Keyword::WITH, Keyword::VALUES]) =>
        {
            Some(ddl::names(parser)?)
        }
        _ => None,
    };
    let producer = if ddl::word(parser, "PRODUCER") { Some(producer(parser)?) } else { None };
    let query = query(parser)?;
    match parser.parse_one_of_keywords(&[Keyword::ON, Keyword::RETURNING]) {
        Some(Keyword::ON) => Err(SqlError::unsupported("ON CONFLICT")),
        Some(_) => Err(SqlError::unsupported("RETURNING")),
        None => Ok(Parsed::Store { into: Destination::Old(Insertion { table, columns, producer }), query }),
    }
}

fn producer(parser: &mut Parser) -> Result<[String; 2], SqlError> {
    let name = constant(parser.parse_expr()?);
    parser.expect_keyword(Keyword::SEQUENCE)?;
    Ok([name, constant(parser.parse_expr()?)])
}

/// The text of a literal, or of a parameter's value. Anything else has none.
fn constant(expr: Expr) -> String {
    match expr {
        Expr::Cast { expr, .. } => constant(*expr),
        Expr::Value(literal) => match literal.value {
            Value::Number(text, _) | Value::SingleQuotedString(text) => text,
            _ => String::new(),
        },
        _ => String::new(),
    }
}
