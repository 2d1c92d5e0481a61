//! Errors and notices in PostgreSQL's terms.

use std::io;

use peer::{Error, LostRange};
use pgwire::error::ErrorInfo;
use pgwire::messages::PgWireBackendMessage as Backend;
use sql::{Mistake, place_of_error};

use crate::cells::{Cell, Dialect};

/// A message may quote what the client sent.
const MAX_MESSAGE_CHARS: usize = 2000;

/// The SQLSTATEs that this port itself gives, under PostgreSQL's names for them.
pub mod state {
    pub const WARNING: &str = "01000";
    pub const PROTOCOL_VIOLATION: &str = "08P01";
    pub const FEATURE_NOT_SUPPORTED: &str = "0A000";
    pub const CHARACTER_NOT_IN_REPERTOIRE: &str = "22021";
    pub const INVALID_PARAMETER_VALUE: &str = "22023";
    pub const INVALID_BINARY_REPRESENTATION: &str = "22P03";
    pub const ACTIVE_SQL_TRANSACTION: &str = "25001";
    pub const READ_ONLY_SQL_TRANSACTION: &str = "25006";
    pub const NO_ACTIVE_SQL_TRANSACTION: &str = "25P01";
    pub const IN_FAILED_SQL_TRANSACTION: &str = "25P02";
    pub const ADMIN_SHUTDOWN: &str = "57P01";
    pub const IDLE_IN_TRANSACTION_SESSION_TIMEOUT: &str = "25P03";
    pub const INVALID_SQL_STATEMENT_NAME: &str = "26000";
    pub const INVALID_AUTHORIZATION_SPECIFICATION: &str = "28000";
    pub const INVALID_PASSWORD: &str = "28P01";
    pub const INVALID_CURSOR_NAME: &str = "34000";
    pub const INVALID_SAVEPOINT_SPECIFICATION: &str = "3B001";
    pub const INVALID_CATALOG_NAME: &str = "3D000";
    pub const STATEMENT_COMPLETION_UNKNOWN: &str = "40003";
    pub const SYNTAX_ERROR: &str = "42601";
    pub const UNDEFINED_COLUMN: &str = "42703";
    pub const UNDEFINED_OBJECT: &str = "42704";
    pub const DUPLICATE_CURSOR: &str = "42P03";
    pub const DUPLICATE_PREPARED_STATEMENT: &str = "42P05";
    pub const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
    pub const CANT_CHANGE_RUNTIME_PARAM: &str = "55P02";
    pub const QUERY_CANCELED: &str = "57014";
    pub const INTERNAL_ERROR: &str = "XX000";
}

#[derive(Debug)]
pub enum Failure {
    /// The client is told, and may go on.
    Refused(Complaint),
    Disconnected(io::Error),
}

pub type Result<T> = std::result::Result<T, Failure>;

#[derive(Debug)]
pub struct Complaint {
    sqlstate: &'static str,
    message: String,
    detail: Option<String>,
    /// How many characters of the client's text come before the mistake.
    place: Option<usize>,
    /// The function in which PostgreSQL would have failed.
    routine: Option<&'static str>,
}

pub fn refuse<T>(sqlstate: &'static str, message: impl Into<String>) -> Result<T> {
    Err(refusal(sqlstate, message))
}

pub fn refusal(sqlstate: &'static str, message: impl Into<String>) -> Failure {
    Failure::Refused(Complaint::new(sqlstate, message))
}

/// Drivers know it by its routine, and prepare the statement again.
pub fn stale_statement() -> Failure {
    let complaint = Complaint::new(state::FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    Failure::Refused(Complaint { routine: Some("RevalidateCachedQuery"), ..complaint })
}

impl Complaint {
    pub fn new(sqlstate: &'static str, message: impl Into<String>) -> Self {
        Self { sqlstate, message: message.into(), detail: None, place: None, routine: None }
    }

    /// `severity` is `FATAL` if the connection ends, or else `ERROR`.
    pub fn error(self, severity: &str) -> Backend {
        Backend::ErrorResponse(self.info(severity).into())
    }

    /// `severity` is `WARNING` or `NOTICE`.
    pub fn notice(self, severity: &str) -> Backend {
        Backend::NoticeResponse(self.info(severity).into())
    }

    fn info(self, severity: &str) -> ErrorInfo {
        // A NUL would end the message early, and the client would lose its place in the stream. And a message may quote a
        // stored value, which must not get to steer psql's terminal.
        let harmless = |it: char| if it.is_control() && it != '\n' { ' ' } else { it };
        let message = self.message.chars().take(MAX_MESSAGE_CHARS).map(harmless).collect();
        let mut info = ErrorInfo::new(severity.into(), self.sqlstate.into(), message);
        (info.detail, info.severity_nonlocalized) = (self.detail, Some(severity.into()));
        info.routine = self.routine.map(String::from);
        info.position = self.place.map(|place| (place + 1).to_string());
        info
    }
}

impl Failure {
    /// For a failure of a text that the client did not write.
    pub fn without_place(mut self) -> Self {
        if let Self::Refused(complaint) = &mut self {
            complaint.place = None;
        }
        self
    }

    /// Points into `text`, for a failure of `part`, which is a slice of it.
    pub fn located(mut self, part: &str, text: &str) -> Self {
        if let Self::Refused(complaint) = &mut self {
            if let Some((message, place)) = place_of_error(&complaint.message, part) {
                (complaint.message, complaint.place) = (message.into(), Some(place));
            }
            let before = &text[..part.as_ptr().addr() - text.as_ptr().addr()];
            complaint.place = complaint.place.map(|place| place + before.chars().count());
        }
        self
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Disconnected(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::of_statement(error, "")
    }
}

impl Failure {
    pub fn of_statement(error: Error, statement: &str) -> Self {
        // PostgreSQL's codes for a timeout and for a server that is not ready also say that the statement has had no effect.
        let is_in_doubt = matches!(error, Error::Timeout | Error::NoQuorum | Error::SentBefore)
            && !statement.is_empty()
            && !script::is_query(statement);
        let code = if is_in_doubt { state::STATEMENT_COMPLETION_UNKNOWN } else { sqlstate(&error) };
        let mut complaint = Complaint::new(code, error.message_for(statement));
        if is_in_doubt {
            complaint.detail = Some(
                "A COPY, or an INSERT without PRODUCER, that is sent again may store its rows twice, so look first."
                    .into(),
            );
        }
        if let Error::RangeUnavailable(ranges) = &error {
            complaint.detail = Some(ranges.iter().map(describe_range).collect::<Vec<_>>().join("\n"));
        }
        if let Error::Expired(range) = &error {
            complaint.detail = Some(format!("{} have expired.", describe_rows(range)));
        }
        Self::Refused(complaint)
    }
}

fn sqlstate(error: &Error) -> &'static str {
    match error {
        Error::BadRequest(_)
        | Error::NeedsDate { .. }
        | Error::BadRows(_)
        | Error::UnknownSnapshot { .. }
        | Error::LostSnapshot(_)
        | Error::LeaptOver(_)
        | Error::Recovered
        | Error::StaleGeneration
        | Error::SequenceOfDroppedTable { .. }
        | Error::StaleSequence { .. } => "22023",
        Error::BadSql(_) => "42601",
        Error::Mistaken(mistake, _) => match mistake {
            Mistake::UnknownColumn => "42703",
            Mistake::AmbiguousColumn => "42702",
            Mistake::Grouping => "42803",
            Mistake::NameTaken => "42P07",
            Mistake::HasDependents => "2BP01",
            Mistake::ManyRows => "21000",
            Mistake::DivisionByZero => "22012",
            Mistake::Overflow => "22003",
            Mistake::BadValue => "22000",
        },
        Error::Unsupported(_) | Error::RawRows(_) => "0A000",
        Error::Unauthorized => "28P01",
        Error::Forbidden | Error::ForeignProducer => "42501",
        Error::UnknownTable(_)
        | Error::NotInTrash(_)
        | Error::MadeLater { .. }
        | Error::ListForgotten { .. } => "42P01",
        Error::TooLarge(_) | Error::TooManyProducers => "54000",
        Error::Overloaded => "53000",
        Error::Overtaken | Error::MayBeLate | Error::MayBeForDroppedTable => "40001",
        Error::RangeUnavailable(_) => "58030",
        Error::Expired(_) => "72000",
        Error::TooFewPeers | Error::DisksFull | Error::NoMeetingPlace | Error::NoQuorum => "57P03",
        Error::Timeout | Error::SentBefore | Error::Killed => "57014",
    }
}

fn describe_range(range: &LostRange) -> String {
    format!("{} have {} fragments within reach.", describe_rows(range), range.reachable)
}

fn describe_rows(range: &LostRange) -> String {
    let text = |micros| Cell::Timestamp(micros).text(Dialect::Postgres);
    let span = range
        .time
        .map_or("without a time".into(), |(from, to)| format!("from {} to {}", text(from), text(to)));
    format!("Rows of {} {span}", range.table)
}
