//! What a client sends beside a statement's text: the values of `$1`, `$2`, ..., and its settings.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::{OutputColumn, TimeZone};

/// The version of PostgreSQL whose behaviour clients should expect.
pub const POSTGRES_VERSION: u32 = 16;
const TIME_ZONE: &str = "timezone";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Session {
    pub parameters: Vec<Parameter>,
    /// By their names in lower case. Among them is the time zone, which so reaches any peer that plans the statement again.
    pub settings: BTreeMap<String, String>,
    /// Always `None`. It keeps its place in the released message of an errand.
    pub now: Option<SystemTime>,
    /// The value of `pg_backend_pid()`.
    pub pid: Option<i32>,
    /// For `pg_cursors`. A peer that lacks them plans otherwise, and so leaves an errand to the root.
    #[serde(skip)]
    pub cursors: Vec<String>,
}

impl Session {
    /// One with no other setting.
    pub fn in_zone(zone: &TimeZone) -> Self {
        Self { settings: [(TIME_ZONE.into(), zone.shown().into())].into(), ..Self::default() }
    }

    /// That of a login may be one that is not known.
    pub fn time_zone(&self) -> &str {
        self.settings.get(TIME_ZONE).map_or("UTC", |zone| zone)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parameter {
    /// The SQL name of its type, or of its elements'. Without one it is like a literal in quotes, and takes the type
    /// of what it meets.
    pub ty: Option<String>,
    pub value: Value,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    /// The statement is only to be described.
    Unbound,
    Null,
    /// As it would be written in quotes.
    Text(String),
    /// For `= ANY($1)`.
    Array(Vec<Option<String>>),
}

/// What is known of a statement before its parameters have values.
#[derive(Clone, Debug, Default)]
pub struct Description {
    /// The SQL types that parameters without one were found to need, by their places from 0. An array's ends in `[]`.
    pub parameters: BTreeMap<usize, String>,
    /// Those that have their type only from a column that they fill. Their text is best left to it, since a cast may cut or round.
    pub left_to_columns: Vec<usize>,
    /// `None` if it gives no rows.
    pub columns: Option<Vec<OutputColumn>>,
}
