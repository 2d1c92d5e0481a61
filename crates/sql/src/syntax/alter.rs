//! `ALTER TABLE`.

use std::time::Duration;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use expr::Interval;

use super::ddl::{column, expect_table, name, refuse_constraint};
use crate::{Alteration, NewColumn, SqlError, Statement};

const DAY_SECONDS: i64 = 86_400;
const MOST_YEARS: i64 = 1000;

/// What follows the word `ALTER`.
pub(super) fn alter(parser: &mut Parser) -> Result<Statement, SqlError> {
    expect_table(parser, "ALTER")?;
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let name = name(parser)?;
    let change = match parser.parse_one_of_keywords(&[Keyword::ADD, Keyword::SET, Keyword::RESET]) {
        Some(Keyword::ADD) => add_column(parser)?,
        Some(verb) if parser.consume_token(&Token::LParen) => {
            Alteration::Retention(retention(parser, verb == Keyword::SET)?)
        }
        _ => {
            let offered = "ALTER TABLE can only ADD COLUMN, SET (retention = '90 days') or RESET (retention)";
            return Err(SqlError::Unsupported(offered.into()));
        }
    };
    Ok(Statement::AlterTable { name, if_exists, change })
}

/// `[COLUMN] [IF NOT EXISTS] name type [FAMILY OF other]`.
fn add_column(parser: &mut Parser) -> Result<Alteration, SqlError> {
    refuse_constraint(parser, "ALTER")?;
    _ = parser.parse_keyword(Keyword::COLUMN);
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    let (new, ty, nullable) = column(parser, "ALTER")?;
    if !nullable {
        return Err(SqlError::BadSql(format!("{new} cannot be NOT NULL, as it is NULL in the rows so far")));
    }
    let beside = parser.parse_keywords(&[Keyword::FAMILY, Keyword::OF]).then(|| name(parser)).transpose()?;
    Ok(Alteration::AddColumn { column: NewColumn { name: new, ty, beside }, if_not_exists })
}

/// `retention = 'period')`, or just `retention)`.
pub(super) fn retention(parser: &mut Parser, has_value: bool) -> Result<Option<Duration>, SqlError> {
    let option = name(parser)?;
    if option != "retention" {
        return Err(SqlError::BadSql(format!("a table has no option {option}; its only one is retention")));
    }
    let mut period = None;
    if has_value {
        parser.expect_token(&Token::Eq)?;
        _ = parser.parse_keyword(Keyword::INTERVAL);
        period = Some(read_period(&parser.parse_literal_string()?)?);
    }
    parser.expect_token(&Token::RParen)?;
    Ok(period)
}

/// Years and months are taken at their longest, so that no row expires before the calendar says.
fn read_period(text: &str) -> Result<Duration, SqlError> {
    if text.split(|c: char| !c.is_ascii_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m")) {
        return Err(SqlError::BadSql(
            "in a retention the unit m is ambiguous; write minutes or months".into(),
        ));
    }
    // PostgreSQL would read '90' as seconds. That slip must not delete three months of logs.
    let has_unit = text.contains(|c: char| c.is_ascii_alphabetic());
    let seconds = text.parse().ok().filter(|_| has_unit).map(|Interval { months, days, micros }| {
        let days = i64::from(months / 12) * 366 + i64::from(months % 12) * 31 + i64::from(days);
        days * DAY_SECONDS + micros / 1_000_000 + i64::from(micros % 1_000_000 > 0)
    });
    let seconds = seconds.filter(|seconds| (1..=MOST_YEARS * 366 * DAY_SECONDS).contains(seconds));
    seconds.map(|seconds| Duration::from_secs(seconds as u64)).ok_or_else(|| {
        SqlError::BadSql(format!(
            "a retention is from 1 second to {MOST_YEARS} years, with its unit: '90 days', say"
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_needs_a_unit_and_is_never_shorter_than_the_calendar_s() {
        let days = |text| read_period(text).ok().map(|period| period.as_secs_f64() / 86_400.0);
        assert_eq!(["90 days", "36h", "1 year 2 months"].map(days), [90.0, 1.5, 428.0].map(Some));
        assert_eq!(["90", "0 days", "-1 day", "2 days ago", "soon", "2000 years"].map(days), [None; 6]);
        assert_eq!(["3 m", "3M", "1h30m"].map(days), [None; 3]);
        assert_eq!(["1440 min", "1 mon"].map(days), [1.0, 31.0].map(Some));
    }
}
