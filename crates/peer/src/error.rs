//! What a client can be told: one variant for each code of the interface.

use catalog::CatalogError;
use query::{LostRange, QueryError};
use sql::{Mistake, SqlError};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    BadRequest(String),
    #[error("{0}")]
    BadSql(String),
    #[error("{1}")]
    Mistaken(Mistake, String),
    #[error("{0}")]
    Unsupported(String),
    #[error("{0}")]
    RawRows(String),
    #[error("{0}")]
    BadRows(String),
    #[error("the token is missing, unknown or revoked; give a valid one")]
    Unauthorized,
    #[error("this token's role does not allow that; use one that does")]
    Forbidden,
    #[error(
        "this producer belongs to another token, or to a listener, and nothing was stored; use another name, or have that token revoked"
    )]
    ForeignProducer,
    /// Holds the table's name.
    #[error("there is no table {0}; {advice}", advice = sql::advice_for_unknown_table(.0))]
    UnknownTable(String),
    #[error("the trash has no table {0}; /v1/status lists what it has")]
    NotInTrash(String),
    #[error("{name} was made or replaced after this snapshot; ask at {since} or a later one")]
    MadeLater { name: String, since: u64 },
    #[error("which tables and views this snapshot had is no longer known; ask at {since} or a later one")]
    ListForgotten { since: u64 },
    #[error("there is no snapshot {asked} yet; ask for {latest} or an earlier one")]
    UnknownSnapshot { asked: u64, latest: u64 },
    #[error("snapshot {0} was given up when the catalog was recovered; ask for another, or for none")]
    LostSnapshot(u64),
    #[error(
        "this cluster never had snapshot {0}, or gave it up in a restore or a recovery; ask for another, or for none"
    )]
    LeaptOver(u64),
    #[error(
        "the catalog has been recovered or restored since, and this attempt stored nothing; look which of your appends were kept"
    )]
    Recovered,
    #[error(
        "this producer has committed sequence {latest}, and this is no retry of that append, so nothing was stored; send new rows under a later sequence"
    )]
    StaleSequence { latest: u64 },
    #[error(
        "this producer had reached sequence {latest} in a dropped table of this name, so nothing was stored; for the new table, send a later sequence, another producer, or the table_id of GET /v1/tables/TABLE"
    )]
    SequenceOfDroppedTable { latest: u64 },
    #[error(
        "the producer has a later generation and nothing was stored; stop, since another run has taken over"
    )]
    StaleGeneration,
    #[error(
        "there is no room for another producer and nothing was stored; use a known one, or have an administrator run forget-producers, for this table or with --dropped"
    )]
    TooManyProducers,
    #[error("{0}")]
    TooLarge(String),
    #[error("the cluster is too busy and nothing was stored; try again in a moment")]
    Overloaded,
    #[error(
        "14 peers with working disks could not be reached, on as many machines if there are so many, and this attempt will never be visible; send it again"
    )]
    TooFewPeers,
    #[error(
        "too many disks are full and this attempt will never be visible; purge the trash, drop and purge a table, shorten a retention, or add room or peers, and then send it again"
    )]
    DisksFull,
    #[error(
        "every peer that may see the columns of this expression or GROUP BY together is out; bring one back, or name fewer families"
    )]
    NoMeetingPlace,
    #[error(
        "some rows have fewer than 10 fragments within reach; bring peers back, or ask about other times"
    )]
    RangeUnavailable(Vec<LostRange>),
    #[error("rows that this snapshot had have expired since; ask at a later snapshot, or about later times")]
    Expired(LostRange),
    #[error("the catalog cannot be reached and a change may or may not have been made; send it again")]
    NoQuorum,
    #[error("the time ran out and a change may or may not have been made; send it again, or allow more time")]
    Timeout,
    #[error("somebody killed this statement, and it changed nothing; ask before you send it again")]
    Killed,
    #[error(
        "this statement came a second time or its ticket is too old, and its first copy may or may not have made the change; look before you send it again"
    )]
    SentBefore,
    #[error(
        "another change of the same thing came in between, and this one was not made; send it again if it is still wanted"
    )]
    Overtaken,
    #[error(
        "this change was not made, since it would undo another, and may have been held up on its way; until the upgrade is finalized, send it again if it is still wanted"
    )]
    MayBeLate,
    #[error(
        "nothing was stored, since a table of this name that was dropped may have had this very append; send it again, or add table_id, if it is meant for the new table"
    )]
    MayBeForDroppedTable,
    #[error(
        "{why}, so it must name what it is meant for, and nothing was done; to mean what there is now, {how} {latest}"
    )]
    NeedsDate { why: &'static str, latest: u64, how: &'static str },
}

impl Error {
    /// Its message for the client that sent this statement. A query has changed nothing, however it ended.
    pub fn message_for(&self, statement: &str) -> String {
        let is_query = script::is_query(statement);
        match self {
            Self::Timeout if is_query => {
                "the time ran out; ask about fewer rows, or raise statement_timeout (timeout_ms over HTTP)"
                    .into()
            }
            Self::NoQuorum if is_query => "the catalog cannot be reached; send the query again".into(),
            Self::Killed if is_query => "somebody killed this query; ask before you send it again".into(),
            _ => self.to_string(),
        }
    }

    pub fn code(&self) -> &'static str {
        match self {
            Self::BadRequest(_) | Self::NeedsDate { .. } => "bad_request",
            Self::BadSql(_) | Self::Mistaken(..) => "bad_sql",
            Self::Unsupported(_) => "unsupported",
            Self::RawRows(_) => "raw_rows",
            Self::BadRows(_) => "bad_rows",
            Self::Unauthorized => "unauthorized",
            Self::Forbidden | Self::ForeignProducer => "forbidden",
            Self::UnknownTable(_)
            | Self::NotInTrash(_)
            | Self::MadeLater { .. }
            | Self::ListForgotten { .. } => "unknown_table",
            Self::UnknownSnapshot { .. } | Self::LostSnapshot(_) | Self::LeaptOver(_) | Self::Recovered => {
                "unknown_snapshot"
            }
            Self::StaleSequence { .. } | Self::SequenceOfDroppedTable { .. } => "stale_sequence",
            Self::StaleGeneration => "stale_generation",
            Self::TooManyProducers => "too_many_producers",
            Self::TooLarge(_) => "too_large",
            Self::Overloaded | Self::Overtaken | Self::MayBeLate | Self::MayBeForDroppedTable => "overloaded",
            Self::TooFewPeers | Self::DisksFull | Self::NoMeetingPlace => "too_few_peers",
            Self::RangeUnavailable(_) | Self::Expired(_) => "range_unavailable",
            Self::NoQuorum => "no_quorum",
            Self::Timeout | Self::SentBefore => "timeout",
            Self::Killed => "killed",
        }
    }
}

impl From<CatalogError> for Error {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::NoQuorum => Self::NoQuorum,
            CatalogError::Overloaded => Self::Overloaded,
        }
    }
}

impl From<catalog::RecoverError> for Error {
    fn from(error: catalog::RecoverError) -> Self {
        Self::BadRequest(error.to_string())
    }
}

impl From<SqlError> for Error {
    fn from(error: SqlError) -> Self {
        match error {
            SqlError::BadSql(why) => Self::BadSql(why),
            SqlError::Mistaken(mistake, why) => Self::Mistaken(mistake, why),
            SqlError::Unsupported(why) => Self::Unsupported(why),
            SqlError::RawRows(why) => Self::RawRows(why),
            SqlError::UnknownTable(name) => Self::UnknownTable(name),
            SqlError::TooLarge(why) => Self::TooLarge(why),
            SqlError::Aborted => Self::Overloaded,
            SqlError::TimeUnknown => Self::NoQuorum,
        }
    }
}

impl From<QueryError> for Error {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Dropped(table) => SqlError::UnknownTable(table).into(),
            QueryError::Aborted => SqlError::Aborted.into(),
            QueryError::Outgrown => SqlError::TooLarge(error.to_string()).into(),
            QueryError::Unavailable(ranges) => Self::RangeUnavailable(ranges),
            QueryError::Expired(range) => Self::Expired(range),
            QueryError::LostSnapshot(snapshot) => Self::LostSnapshot(snapshot.0),
            QueryError::Catalog(error) => error.into(),
            QueryError::NoMeetingPlace => Self::NoMeetingPlace,
            QueryError::Overloaded => Self::Overloaded,
        }
    }
}
