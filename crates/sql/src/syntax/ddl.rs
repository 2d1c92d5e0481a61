//! `CREATE TABLE` and `DROP TABLE`. The grammar is ours, for the sake of `FAMILY` and `INDEX`, and so that a
//! constraint that we would not enforce is refused instead of ignored.

use datafusion::sql::sqlparser::ast::{DataType, ExactNumberInfo, TimezoneInfo};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use layout::{Schema, Type};

use super::{Parsed, alter, folded, query};
use crate::store::Destination;
use crate::{SqlError, Statement};

const MAX_NAME_BYTES: usize = 63;
/// Words that never mean a column, unless they are in quotes.
const VALUES: &str = "current_catalog current_date current_schema current_time current_timestamp current_user \
    false localtime localtimestamp null session_user true";
const CONSTRAINTS: [Keyword; 9] = [
    Keyword::CHECK,
    Keyword::COLLATE,
    Keyword::CONSTRAINT,
    Keyword::DEFAULT,
    Keyword::FOREIGN,
    Keyword::GENERATED,
    Keyword::PRIMARY,
    Keyword::REFERENCES,
    Keyword::UNIQUE,
];

/// A table as `CREATE TABLE` writes it.
#[derive(Default)]
pub(crate) struct NewTable {
    pub name: String,
    pub if_not_exists: bool,
    /// Each with its type and whether it may be NULL, unless those are left to a query.
    pub columns: Vec<(String, Option<(Type, bool)>)>,
    is_lookup: bool,
    families: Vec<Vec<String>>,
    index: Vec<String>,
}

impl NewTable {
    /// With these `columns`, and whether it is [plain](Statement::CreateTable).
    pub fn schema(&self, columns: Vec<(String, Type, bool)>) -> Result<(Schema, bool), SqlError> {
        let plain = self.families.is_empty() && self.index.is_empty();
        let families = (!self.families.is_empty()).then(|| self.families.clone());
        let schema = match (self.is_lookup, plain) {
            (false, _) => Schema::new(columns, families, self.index.clone()),
            (true, true) => Schema::lookup(columns),
            (true, false) => {
                return Err(SqlError::BadSql(
                    "a look-up table is read whole; leave out FAMILY and INDEX".into(),
                ));
            }
        };
        Ok((schema.map_err(|error| SqlError::BadSql(error.to_string()))?, plain && !self.is_lookup))
    }

    /// What follows the opening parenthesis.
    fn read_parts(&mut self, parser: &mut Parser) -> Result<(), SqlError> {
        loop {
            refuse_constraint(parser, "CREATE")?;
            if clause(parser, "FAMILY")? {
                self.families.push(names(parser)?);
            } else if clause(parser, "INDEX")? {
                self.index.append(&mut names(parser)?);
            } else if matches!(parser.peek_nth_token_ref(1).token, Token::Comma | Token::RParen) {
                self.columns.push((column_name(parser)?, None));
            } else {
                let (name, ty, nullable) = column(parser, "CREATE")?;
                self.columns.push((name, Some((ty, nullable))));
            }
            if !parser.consume_token(&Token::Comma) {
                parser.expect_token(&Token::RParen)?;
                return Ok(());
            }
        }
    }
}

/// What follows the word `CREATE`.
pub(super) fn create(parser: &mut Parser) -> Result<Parsed, SqlError> {
    let is_lookup = word(parser, "LOOKUP");
    expect_table(parser, "CREATE")?;
    let (name, if_not_exists) = new_name(parser)?;
    crate::system::check_new_name(&name)?;
    let mut table = NewTable { name, if_not_exists, is_lookup, ..NewTable::default() };
    let has_query = |parser: &Parser| parser.peek_keyword(Keyword::AS) || parser.peek_keyword(Keyword::WITH);
    if !has_query(parser) {
        parser.expect_token(&Token::LParen)?;
        table.read_parts(parser)?;
    }
    if has_query(parser) {
        let mut retention = None;
        if parser.parse_keyword(Keyword::WITH) {
            parser.expect_token(&Token::LParen)?;
            retention = alter::retention(parser, true)?;
        }
        parser.expect_keyword(Keyword::AS)?;
        return Ok(Parsed::Store { into: Destination::New(table, retention), query: query(parser)? });
    }
    let typed = |(name, definition): (String, Option<(Type, bool)>)| match definition {
        Some((ty, nullable)) => Ok((name, ty, nullable)),
        None => Err(SqlError::BadSql(format!("the column {name} needs a type"))),
    };
    let columns = std::mem::take(&mut table.columns).into_iter().map(typed).collect::<Result<_, _>>()?;
    let (schema, plain) = table.schema(columns)?;
    Ok(Parsed::Ddl(Statement::CreateTable { name: table.name, schema, plain, if_not_exists }))
}

/// Consumes a word of ours, which the parser does not know as a keyword.
pub(super) fn word(parser: &mut Parser, wanted: &str) -> bool {
    let is_next = matches!(&parser.peek_token_ref().token, Token::Word(next)
        if next.quote_style.is_none() && next.value.eq_ignore_ascii_case(wanted));
    if is_next {
        parser.advance_token();
    }
    is_next
}

/// `[IF NOT EXISTS] name`.
pub(super) fn new_name(parser: &mut Parser) -> Result<(String, bool), SqlError> {
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    Ok((name(parser)?, if_not_exists))
}

/// What follows the word `DROP`.
pub(super) fn drop(parser: &mut Parser) -> Result<Statement, SqlError> {
    let kind = parser.parse_one_of_keywords(&[Keyword::ROLLUP, Keyword::VIEW]);
    if kind.is_none() {
        word(parser, "LOOKUP");
        expect_table(parser, "DROP")?;
    }
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let name = name(parser)?;
    let cascade =
        parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]) == Some(Keyword::CASCADE);
    Ok(match kind {
        Some(Keyword::ROLLUP) => Statement::DropRollup { name, if_exists },
        Some(_) => Statement::DropView { name, if_exists, cascade },
        None => Statement::DropTable { name, if_exists, cascade, purge: word(parser, "PURGE") },
    })
}

pub(super) fn expect_table(parser: &mut Parser, verb: &str) -> Result<(), SqlError> {
    let token = parser.next_token();
    match &token.token {
        Token::Word(word) if word.keyword == Keyword::TABLE => Ok(()),
        Token::Word(word) if word.keyword != Keyword::NoKeyword => {
            Err(SqlError::unsupported(format!("{verb} {}", word.value.to_ascii_uppercase())))
        }
        _ => Ok(parser.expected("TABLE", token)?),
    }
}

/// Consumes `WORD [name]` if a list of columns follows, which tells it from a column `family DECIMAL (5, 2)`.
fn clause(parser: &mut Parser, word: &str) -> Result<bool, SqlError> {
    let named = match parser.peek_tokens_ref::<4>().map(|token| &token.token) {
        [Token::Word(first), ..]
            if first.quote_style.is_some() || !first.value.eq_ignore_ascii_case(word) =>
        {
            return Ok(false);
        }
        [Token::Word(_), Token::LParen, _, _] => false,
        [Token::Word(_), Token::Word(_), Token::LParen, Token::Word(_)] => true,
        _ => return Ok(false),
    };
    parser.advance_token();
    if named {
        name(parser)?;
    }
    Ok(true)
}

pub(super) fn name(parser: &mut Parser) -> Result<String, SqlError> {
    checked_name(folded(&parser.parse_identifier()?))
}

pub(crate) fn checked_name(name: String) -> Result<String, SqlError> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        return Err(SqlError::BadSql(format!("a name must have 1 to {MAX_NAME_BYTES} bytes")));
    }
    Ok(name)
}

pub(super) fn names(parser: &mut Parser) -> Result<Vec<String>, SqlError> {
    parser.expect_token(&Token::LParen)?;
    let names = parser.parse_comma_separated(Parser::parse_identifier)?;
    parser.expect_token(&Token::RParen)?;
    Ok(names.iter().map(folded).collect())
}

fn column_name(parser: &mut Parser) -> Result<String, SqlError> {
    let is_quoted =
        !matches!(&parser.peek_token_ref().token, Token::Word(word) if word.quote_style.is_none());
    let name = name(parser)?;
    if !is_quoted && VALUES.split(' ').any(|value| value == name) {
        return Err(SqlError::BadSql(format!("in a query {name} is a value; give the column another name")));
    }
    Ok(name)
}

pub(super) fn column(parser: &mut Parser, verb: &str) -> Result<(String, Type, bool), SqlError> {
    let name = column_name(parser)?;
    let written = parser.parse_data_type()?;
    let ty = column_type(&written).ok_or_else(|| {
        SqlError::Unsupported(format!(
            "the type {written} of {name} is not supported; use BOOLEAN, SMALLINT, INT, BIGINT, \
             DECIMAL(p, s) of up to 18 digits, DOUBLE, VARCHAR, DATE, TIMESTAMP or TIMESTAMPTZ"
        ))
    })?;
    let nullable =
        parser.parse_keyword(Keyword::NULL) || !parser.parse_keywords(&[Keyword::NOT, Keyword::NULL]);
    refuse_constraint(parser, verb)?;
    Ok((name, ty, nullable))
}

pub(super) fn refuse_constraint(parser: &Parser, verb: &str) -> Result<(), SqlError> {
    match CONSTRAINTS.iter().find(|keyword| parser.peek_keyword(**keyword)) {
        Some(keyword) => Err(SqlError::unsupported(format!("{keyword:?} in {verb} TABLE"))),
        None => Ok(()),
    }
}

/// The stored type that a written type names, if there is one.
pub(crate) fn column_type(written: &DataType) -> Option<Type> {
    Some(match written {
        DataType::Boolean | DataType::Bool => Type::Boolean,
        DataType::SmallInt(None) | DataType::Int2(None) => Type::SmallInt,
        DataType::Int(None) | DataType::Integer(None) | DataType::Int4(None) => Type::Int,
        DataType::BigInt(None) | DataType::Int8(None) => Type::BigInt,
        DataType::Decimal(digits) | DataType::Numeric(digits) | DataType::Dec(digits) => {
            let (precision, scale) = match *digits {
                ExactNumberInfo::None => return None,
                ExactNumberInfo::Precision(precision) => (precision, 0),
                ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
            };
            let (precision, scale) = (u8::try_from(precision).ok()?, u8::try_from(scale).ok()?);
            ((1..=18).contains(&precision) && scale <= precision)
                .then_some(Type::Decimal { precision, scale })?
        }
        DataType::Double(ExactNumberInfo::None)
        | DataType::DoublePrecision
        | DataType::Float8
        | DataType::Float(ExactNumberInfo::None) => Type::Double,
        // A length is accepted, for the sake of existing DDL, and is not enforced.
        DataType::Varchar(_) | DataType::CharacterVarying(_) | DataType::Text => Type::Varchar,
        DataType::Date => Type::Date,
        DataType::Timestamp(None | Some(6), TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => {
            Type::TimestampTz
        }
        DataType::Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            Type::Timestamp
        }
        _ => return None,
    })
}
