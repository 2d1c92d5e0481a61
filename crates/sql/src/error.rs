//! Why a statement was refused or failed: one variant for each code that a client can see.

use arrow::error::ArrowError;
use datafusion::common::{DataFusionError, SchemaError};
use datafusion::sql::sqlparser::parser::ParserError;

use crate::typing::NUMERIC;

const MAX_MESSAGE_CHARS: usize = 400;
/// DataFusion reports these as mistakes, though PostgreSQL runs such statements.
const LIMITATIONS: [&str; 5] = [
    "expected zero argument",
    "cannot be larger than end bound",
    "frame offsets",
    "WITHIN GROUP is only supported",
    "is not implemented",
];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SqlError {
    /// The statement is wrong.
    #[error("{0}")]
    BadSql(String),
    /// Likewise, in a way that programs tell apart.
    #[error("{1}")]
    Mistaken(Mistake, String),
    #[error("{0}")]
    Unsupported(String),
    #[error("{0}")]
    RawRows(String),
    /// Holds the table's name.
    #[error("there is no table {0}; {advice}", advice = advice_for_unknown_table(.0))]
    UnknownTable(String),
    #[error("{0}")]
    TooLarge(String),
    /// The [`aggregate::Scatter`] gave up and knows why, or this peer has no memory to spare.
    #[error("the query was aborted")]
    Aborted,
    /// The statement reads the time, and was planned without it.
    #[error("the time is not known")]
    TimeUnknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    UnknownColumn,
    AmbiguousColumn,
    /// A column outside `GROUP BY`, or an aggregate where none may be.
    Grouping,
    NameTaken,
    /// Views depend on what was to be dropped.
    HasDependents,
    ManyRows,
    DivisionByZero,
    Overflow,
    /// A function or a cast refused one of its arguments.
    BadValue,
}

impl Mistake {
    pub(crate) fn error<T>(self, why: impl AsRef<str>) -> Result<T, DataFusionError> {
        Err(SqlError::Mistaken(self, brief(why.as_ref())).into())
    }
}

pub fn advice_for_unknown_table(name: &str) -> &'static str {
    match name.starts_with("pg_") || name.starts_with("information_schema.") {
        true => {
            "Shardcount has only the parts of PostgreSQL's catalog that list tables, columns, types and settings"
        }
        false => "create it first",
    }
}

/// A message may end in its place in the statement, as in ` at Line: 2, Column: 8`. Gives the message without that,
/// and how many characters of the statement come before the place.
pub fn place_of_error<'a>(message: &'a str, statement: &str) -> Option<(&'a str, usize)> {
    let (message, place) = message.rsplit_once(" at Line: ")?;
    let (line, column) = place.split_once(", Column: ")?;
    let from_zero = |number: &str| number.parse::<usize>().ok()?.checked_sub(1);
    let before: usize =
        statement.split_inclusive('\n').take(from_zero(line)?).map(|line| line.chars().count()).sum();
    let place = before.checked_add(from_zero(column)?).filter(|&place| place <= statement.chars().count())?;
    Some((message, place))
}

impl SqlError {
    pub(crate) fn unsupported(what: impl std::fmt::Display) -> Self {
        Self::Unsupported(brief(&format!("{what} is not supported")))
    }

    pub(crate) fn too_complex() -> Self {
        Self::TooLarge("the statement is too deeply nested or too complex; simplify it".into())
    }
}

/// DataFusion's messages can quote a whole expression, name a numeric by how it is held, and end in advice meant for its own developers.
fn brief(message: &str) -> String {
    let message = [
        "\nThis issue was likely",
        "\n\tCandidate functions",
        " No function matches",
        ", currently only",
        " Hint: Please try",
    ]
    .iter()
    .fold(message, |kept, tail| kept.split(tail).next().unwrap_or(kept));
    let message = message.replace('\n', " ").replace(&NUMERIC.to_string(), "NUMERIC");
    match message.char_indices().nth(MAX_MESSAGE_CHARS) {
        Some((end, _)) => format!("{}...", &message[..end]),
        None => message,
    }
}

impl From<ParserError> for SqlError {
    fn from(error: ParserError) -> Self {
        match error {
            ParserError::RecursionLimitExceeded => Self::too_complex(),
            ParserError::TokenizerError(why) | ParserError::ParserError(why) => Self::BadSql(brief(&why)),
        }
    }
}

impl From<expr::Error> for SqlError {
    fn from(error: expr::Error) -> Self {
        match error {
            expr::Error::Aborted | expr::Error::NoRoom => Self::Aborted,
            expr::Error::TooLarge | expr::Error::JoinTooLarge | expr::Error::OverLimit(_) => {
                Self::TooLarge(error.to_string())
            }
            expr::Error::ManyRows => Self::Mistaken(Mistake::ManyRows, error.to_string()),
            expr::Error::Unsupported(_) | expr::Error::TooManyDigits => {
                Self::Unsupported(brief(&error.to_string()))
            }
            expr::Error::DivisionByZero => Self::Mistaken(Mistake::DivisionByZero, error.to_string()),
            expr::Error::Overflow => Self::Mistaken(Mistake::Overflow, error.to_string()),
            expr::Error::Invalid(why) => Self::Mistaken(Mistake::BadValue, brief(&why)),
            _ => Self::BadSql(brief(&error.to_string())),
        }
    }
}

/// Carries an error of ours through DataFusion. [`from_datafusion`] and [`SqlError::from`] find it again.
pub(crate) fn to_datafusion(error: expr::Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub(crate) fn from_datafusion(error: DataFusionError) -> expr::Error {
    match error {
        DataFusionError::ArrowError(error, _) => (*error).into(),
        DataFusionError::Context(_, error) => from_datafusion(*error),
        DataFusionError::External(error) => match error.downcast::<expr::Error>() {
            Ok(ours) => *ours,
            Err(other) => expr::Error::Invalid(other.to_string()),
        },
        other => expr::Error::Invalid(other.message().into_owned()),
    }
}

impl From<host::Stop> for SqlError {
    fn from(_: host::Stop) -> Self {
        Self::Aborted
    }
}

impl From<ArrowError> for SqlError {
    fn from(error: ArrowError) -> Self {
        DataFusionError::from(error).into()
    }
}

impl From<DataFusionError> for SqlError {
    fn from(error: DataFusionError) -> Self {
        let root = error.find_root();
        match root {
            DataFusionError::External(cause) if let Some(ours) = cause.downcast_ref::<expr::Error>() => {
                ours.clone().into()
            }
            DataFusionError::External(cause) => cause
                .downcast_ref::<Self>()
                .cloned()
                .unwrap_or_else(|| Self::BadSql(brief(&cause.to_string()))),
            DataFusionError::NotImplemented(what) if what.contains("array literal") => {
                Self::unsupported("an array outside ANY and ALL")
            }
            DataFusionError::NotImplemented(what) => {
                Self::Unsupported(brief(&format!("not supported: {what}")))
            }
            DataFusionError::Plan(why) if let Some(rest) = why.strip_prefix("Invalid function '") => {
                Self::unsupported(format!("the function {}", rest.split('\'').next().unwrap_or(rest)))
            }
            DataFusionError::Plan(why) | DataFusionError::Execution(why)
                if LIMITATIONS.iter().any(|limitation| why.contains(limitation)) =>
            {
                Self::Unsupported(brief(&format!("not supported: {why}")))
            }
            DataFusionError::Plan(why) if why.contains("Time64(") && why.contains("Interval(") => {
                Self::unsupported("a time of day in place of an interval")
            }
            // It got as far as an assertion, so nothing that DataFusion checks is wrong with the statement.
            DataFusionError::Internal(why) => Self::Unsupported(brief(&format!("not supported: {why}"))),
            DataFusionError::ResourcesExhausted(_) => Self::TooLarge(
                "the work above the aggregates needs more memory than a query may use; ask for fewer groups"
                    .into(),
            ),
            DataFusionError::SchemaError(cause, _) => match &**cause {
                SchemaError::FieldNotFound { field, .. } => {
                    Self::BadSql(brief(&format!("there is no column {}", field.flat_name())))
                }
                other => Self::BadSql(brief(&other.to_string())),
            },
            _ => Self::BadSql(brief(&root.message())),
        }
    }
}

/// Carries one of our errors through DataFusion's code, to be unwrapped on the other side.
impl From<SqlError> for DataFusionError {
    fn from(error: SqlError) -> Self {
        Self::External(Box::new(error))
    }
}
