//! What peers send back. Fields that not every version sends have defaults.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Ack {
    pub snapshot: u64,
    pub rows: u64,
    /// How many of the rows were already past the table's retention.
    #[serde(default)]
    pub expired: u64,
}

/// A producer, once it has been fenced.
#[derive(Clone, Debug, Deserialize)]
pub struct Fenced {
    pub generation: u64,
    pub latest: Option<LatestAppend>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct LatestAppend {
    pub sequence: u64,
    pub snapshot: u64,
    pub note: String,
}

/// `Cell` is how values are held. [`Value`] rounds integers of over 64 bits; a `Box<RawValue>` does not.
#[derive(Clone, Debug, Deserialize)]
#[serde(bound = "Cell: Deserialize<'de>")]
pub struct Answer<Cell = Value> {
    pub snapshot: u64,
    #[serde(default)]
    pub columns: Vec<Column>,
    #[serde(default)]
    pub rows: Vec<Vec<Cell>>,
    #[serde(default)]
    pub stats: Stats,
    /// For each table whose earlier rows have expired, the time from which it has them.
    #[serde(default)]
    pub retained_from: BTreeMap<String, String>,
    pub stored: Option<Stored>,
}

/// What `INSERT` or `CREATE TABLE AS` has stored.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Stored {
    pub rows: u64,
    /// How many of them were already past their table's retention.
    pub expired: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub ty: String,
    pub bound: Option<Bound>,
    /// Whether it is a `TIMESTAMP` whose `Z` does not mean UTC.
    #[serde(default)]
    pub local: bool,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Table {
    /// A table that is dropped and made anew has another.
    pub id: u64,
    pub columns: Vec<TableColumn>,
    pub closed_times: Option<ClosedTimes>,
    /// It grows with each `recover`.
    pub recovered_at: u64,
}

/// The times that a shorter retention has closed. An append with a row among them is refused.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct ClosedTimes {
    pub column: String,
    pub from_micros: i64,
    pub until_micros: i64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct TableColumn {
    pub name: String,
    #[serde(rename = "type")]
    pub ty: String,
    pub nullable: bool,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Bound {
    /// `relative` or `absolute`.
    pub kind: String,
    pub error: f64,
    pub confidence: f64,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Stats {
    pub elapsed_ms: f64,
    pub routes: Vec<String>,
    pub rows_by_route: BTreeMap<String, u64>,
    pub peers_asked: u64,
    pub network_bytes: u64,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    #[error("{code}: {message}")]
    Refused {
        status: u16,
        code: String,
        message: String,
        /// With `stale_sequence`, the producer's latest. For a request that must name a snapshot, the latest of those.
        latest: Option<u64>,
        /// With `range_unavailable`, whether the rows are gone for good.
        expired: bool,
    },
    #[error("cannot reach {address}: {cause}")]
    Unreachable {
        address: String,
        cause: String,
        /// If not, the peer cannot have seen the request.
        connected: bool,
    },
    #[error("{0}; the statement may have taken effect or may yet, so look before you send it again")]
    InDoubt(Box<Failure>),
    #[error("{losses} peers went away while they ran the statement, so it is sent to no other: {last}")]
    Suspect { losses: usize, last: Box<Failure> },
    #[error("no peer answered within {0:?}")]
    TimedOut(Duration),
    #[error("the address or the token cannot be sent over HTTP: {0}")]
    Unsendable(String),
    #[error("the reply is not what the interface promises: {0}")]
    Garbled(String),
}

impl Failure {
    pub(crate) fn refused(status: u16, body: &[u8]) -> Failure {
        let error = serde_json::from_slice::<Value>(body).unwrap_or_default()["error"].take();
        let field = |name: &str| error[name].as_str().map(str::to_owned);
        let message = field("message").unwrap_or_else(|| String::from_utf8_lossy(body).into_owned());
        let ranges = error["ranges"].as_array().into_iter().flatten().map(describe_range);
        let message = ranges.fold(message, |message, range| message + "\n  " + &range);
        let code = field("code").unwrap_or_else(|| format!("HTTP {status}"));
        let expired = error["ranges"][0]["expired"] == true;
        Failure::Refused {
            status,
            code,
            message,
            latest: error["latest"].as_u64().or(error["as_of"].as_u64()),
            expired,
        }
    }

    /// For a statement that changes something.
    pub(crate) fn of_change(self) -> Failure {
        match self {
            Failure::Refused { status: ..500, .. } | Failure::Unreachable { connected: false, .. } => self,
            _ => Failure::InDoubt(self.into()),
        }
    }

    /// The cluster's own word for what went wrong, if it gave one.
    pub fn code(&self) -> Option<&str> {
        if let Failure::Refused { code, .. } = self { Some(code) } else { None }
    }

    pub fn is_overload(&self) -> bool {
        self.code() == Some("overloaded")
    }

    /// Whether another attempt could end differently.
    pub(crate) fn may_pass(&self) -> bool {
        matches!(
            self,
            Failure::Unreachable { .. } | Failure::Refused { status: 429 | 500.., expired: false, .. }
        )
    }
}

/// One of the `ranges` of `range_unavailable`.
fn describe_range(range: &Value) -> String {
    let times = match (range["from"].as_str(), range["to"].as_str()) {
        (Some(from), Some(to)) => format!("from {from} to {to}"),
        _ => "rows with no time".into(),
    };
    let table = range["table"].as_str().unwrap_or_default();
    match range["expired"] == true {
        true => format!("{table}, {times}: expired"),
        false => format!("{table}, {times}: {} fragments within reach", range["reachable"]),
    }
}
