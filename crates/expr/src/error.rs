//! Why an expression, or the job that it is part of, can fail, wherever it runs.

use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};

use crate::ValueType;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("a value is out of range for its type: cast it to a wider one first")]
    Overflow,
    #[error("division by zero: guard the divisor with nullif or CASE")]
    DivisionByZero,
    /// A function or a cast refused one of its arguments.
    #[error("{0}")]
    Invalid(String),
    #[error("{0} is not supported")]
    Unsupported(String),
    #[error("the query needs more memory or work than its limit: use fewer keys, rows, or shorter strings")]
    TooLarge,
    /// Other work has this peer's memory.
    #[error("the peer has no memory to spare")]
    NoRoom,
    /// Parts that should belong to one job do not fit together. The query is not at fault.
    #[error("a partial result does not fit its job")]
    Mismatch,
    /// `aggregate`'s `Scatter` gave up and keeps its own reason, or nobody waits for the work.
    #[error("the query was aborted")]
    Aborted,
    #[error("a subquery used as a value gave more than one row")]
    ManyRows,
    /// PostgreSQL would have had a value.
    #[error("a value is out of range: more than 38 digits are not supported; cast it to DOUBLE first")]
    TooManyDigits,
    #[error(
        "the joined columns are too large to send to the peers: aggregate the log by its join keys, and join the result"
    )]
    JoinTooLarge,
    /// A limit of rollups, in words that quote no value.
    #[error("{0} is not supported")]
    UnfitRollup(String),
    /// Like `TooLarge`, in words that name the limit and quote no value.
    #[error("{0}")]
    OverLimit(String),
}

impl Error {
    /// The widest decimals stand for PostgreSQL's `numeric`, so their overflow is our limit, and no fault of the query.
    pub fn in_making(self, ty: ValueType) -> Self {
        let is_widest = matches!(ty, ValueType::Decimal { precision: 37.., .. });
        if self == Self::Overflow && is_widest { Self::TooManyDigits } else { self }
    }

    /// For logs and status, whose readers may not be allowed to read rows.
    pub fn without_values(&self) -> String {
        match self {
            Self::Invalid(_) | Self::Unsupported(_) => {
                "a function or a cast refused a value: run it as a query to see which".into()
            }
            // Each is named, so that whoever adds one with a text has to think of this.
            Self::Overflow
            | Self::DivisionByZero
            | Self::TooLarge
            | Self::NoRoom
            | Self::Mismatch
            | Self::Aborted
            | Self::ManyRows
            | Self::TooManyDigits
            | Self::JoinTooLarge
            | Self::UnfitRollup(_)
            | Self::OverLimit(_) => self.to_string(),
        }
    }

    pub(crate) fn misspelled(text: &str, what: &str) -> Self {
        Self::Invalid(format!("'{text:.60}' is not {what}"))
    }
}

impl From<layout::Error> for Error {
    fn from(error: layout::Error) -> Self {
        if error == layout::Error::TooLarge { Self::TooLarge } else { Self::Mismatch }
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Self {
        match error {
            ArrowError::DivideByZero => Self::DivisionByZero,
            ArrowError::ArithmeticOverflow(_) => Self::Overflow,
            ArrowError::CastError(message)
            | ArrowError::ComputeError(message)
            | ArrowError::ParseError(message)
            | ArrowError::InvalidArgumentError(message) => Self::Invalid(message),
            other => Self::Invalid(other.to_string()),
        }
    }
}
