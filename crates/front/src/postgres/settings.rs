//! What `SET` changes and `SHOW` shows.
//!
//! A setting takes only values that it honours: `SET DateStyle = 'German'` is refused, since dates would still be in ISO's form.

use std::collections::BTreeMap;
use std::time::Duration;

use sql::TimeZone;

use super::complaint::{Result, refusal, refuse, state};
use crate::MAX_TIMEOUT;

pub const SNAPSHOT: &str = "shardcount.snapshot";
pub const BOUNDS: &str = "shardcount.bounds";
pub const ISOLATION: &str = "transaction_isolation";
pub const READ_ONLY: &str = "transaction_read_only";
pub const ISOLATION_LEVELS: [&str; 4] =
    ["read committed", "read uncommitted", "repeatable read", "serializable"];
const TIME_ZONE: &str = "TimeZone";
const IDLE_TIMEOUT: &str = "idle_in_transaction_session_timeout";
/// From the least severe.
const MESSAGE_LEVELS: [&str; 11] =
    ["debug5", "debug4", "debug3", "debug2", "debug", "debug1", "log", "info", "notice", "warning", "error"];
const MAX_VALUE_BYTES: usize = 128;

enum Takes {
    Nothing,
    /// It changes no answer.
    Anything,
    /// Other spellings of its default, in lower case and without punctuation.
    Only(&'static [&'static str]),
    OneOf(&'static [&'static str]),
    Switch,
    /// From the first to the second.
    Integer(i8, i8),
    /// ISO, with any order. The order changes nothing, since SQL here takes no date that has two readings.
    DateStyle,
    Duration,
    Snapshot,
    TimeZone,
    /// A list that has `public`, the only schema with tables. Or just `pg_catalog`, from a tool that qualifies every name.
    Path,
}

/// Its name, its default, and whether the client is told of each change.
type Definition = (&'static str, &'static str, bool, Takes);

const SERVER_VERSION: &str = concat!("16.0 (Shardcount ", env!("CARGO_PKG_VERSION"), ")");
const _: () = assert!(sql::POSTGRES_VERSION == 16);

static DEFINITIONS: [Definition; 30] = [
    ("application_name", "", true, Takes::Anything),
    ("bytea_output", "hex", false, Takes::Anything),
    ("client_encoding", "UTF8", true, Takes::Only(&["utf8", "unicode", "sqlascii"])),
    ("client_min_messages", "notice", false, Takes::OneOf(&MESSAGE_LEVELS)),
    ("DateStyle", "ISO, MDY", true, Takes::DateStyle),
    ("default_table_access_method", "", false, Takes::Nothing),
    ("default_transaction_isolation", ISOLATION_LEVELS[0], false, Takes::OneOf(&ISOLATION_LEVELS)),
    ("default_transaction_read_only", "off", true, Takes::Switch),
    ("extra_float_digits", "1", false, Takes::Integer(-15, 3)),
    (IDLE_TIMEOUT, "0", false, Takes::Duration),
    ("in_hot_standby", "off", true, Takes::Nothing),
    ("integer_datetimes", "on", true, Takes::Nothing),
    ("IntervalStyle", "postgres", true, Takes::Only(&["postgres"])),
    ("is_superuser", "off", true, Takes::Nothing),
    ("jit", "off", false, Takes::Switch),
    ("lock_timeout", "0", false, Takes::Duration),
    ("max_identifier_length", "63", false, Takes::Nothing),
    ("max_index_keys", "32", false, Takes::Nothing),
    ("search_path", "\"$user\", public", false, Takes::Path),
    ("server_encoding", "UTF8", true, Takes::Nothing),
    ("server_version", SERVER_VERSION, true, Takes::Nothing),
    ("server_version_num", "160000", false, Takes::Nothing),
    ("session_authorization", "admin", true, Takes::Nothing),
    (BOUNDS, "{}", false, Takes::Nothing),
    (SNAPSHOT, "", true, Takes::Snapshot),
    ("standard_conforming_strings", "on", true, Takes::Only(&["on", "true"])),
    ("statement_timeout", "30s", false, Takes::Duration),
    (TIME_ZONE, "UTC", true, Takes::TimeZone),
    (ISOLATION, ISOLATION_LEVELS[0], false, Takes::OneOf(&ISOLATION_LEVELS)),
    (READ_ONLY, "off", false, Takes::Switch),
];

type Values = BTreeMap<&'static str, String>;

/// Three layers over the defaults.
#[derive(Clone, Default)]
pub struct Settings {
    /// What `RESET` goes back to.
    startup: Values,
    session: Values,
    /// Until the transaction ends.
    local: Values,
}

fn definition(name: &str) -> Result<&'static Definition> {
    let found = DEFINITIONS.iter().find(|(known, ..)| known.eq_ignore_ascii_case(name));
    found.ok_or_else(|| refusal(state::UNDEFINED_OBJECT, format!("there is no setting {name}; see SHOW ALL")))
}

/// As it is spelt in answers.
pub fn proper_name(name: &str) -> Result<&'static str> {
    Ok(definition(name)?.0)
}

pub fn names() -> impl Iterator<Item = &'static str> {
    DEFINITIONS.iter().map(|(name, ..)| *name)
}

pub fn reported_names() -> impl Iterator<Item = &'static str> {
    DEFINITIONS.iter().filter(|(_, _, is_reported, _)| *is_reported).map(|(name, ..)| *name)
}

fn checked((name, default, _, takes): &Definition, value: &str) -> Result<String> {
    let lower = value.to_ascii_lowercase();
    let bare: String = lower.chars().filter(char::is_ascii_alphanumeric).collect();
    let accepted = match takes {
        Takes::Nothing => {
            return refuse(state::CANT_CHANGE_RUNTIME_PARAM, format!("{name} cannot be changed"));
        }
        Takes::Only(spellings) if spellings.contains(&&*bare) => Some(*default),
        Takes::DateStyle if ["iso", "isomdy"].contains(&&*bare) => Some(*default),
        Takes::DateStyle if bare == "isodmy" => Some("ISO, DMY"),
        Takes::DateStyle if bare == "isoymd" => Some("ISO, YMD"),
        Takes::TimeZone => return Ok(time_zone_named(value)?.shown().into()),
        Takes::Only(_) | Takes::DateStyle => {
            return refuse(state::FEATURE_NOT_SUPPORTED, format!("{name} can only be {default}"));
        }
        Takes::Anything => Some(&value[..value.floor_char_boundary(MAX_VALUE_BYTES)]),
        Takes::OneOf(values) => values.iter().copied().find(|known| *known == lower),
        Takes::Switch if ["on", "true", "yes", "1"].contains(&&*lower) => Some("on"),
        Takes::Switch => ["off", "false", "no", "0"].contains(&&*lower).then_some("off"),
        Takes::Integer(least, most) => {
            value.parse().is_ok_and(|it: i8| (*least..=*most).contains(&it)).then_some(value)
        }
        Takes::Duration => duration(value).map(|_| value),
        Takes::Snapshot => (value.is_empty() || value.parse::<u64>().is_ok()).then_some(value),
        Takes::Path if lower == "pg_catalog" => Some(value),
        Takes::Path => {
            lower.split(',').any(|schema| schema.trim_matches([' ', '"']) == "public").then_some(value)
        }
    };
    let accepted = accepted.filter(|value| value.len() <= MAX_VALUE_BYTES).map(String::from);
    accepted.ok_or_else(|| refusal(state::INVALID_PARAMETER_VALUE, format!("{name} cannot be '{value:.60}'")))
}

fn time_zone_named(name: &str) -> Result<TimeZone> {
    let advice = || format!("'{name:.60}' is not a time zone; name one such as 'Europe/Oslo'");
    name.parse().map_err(|_| refusal(state::INVALID_PARAMETER_VALUE, advice()))
}

/// Such as `90s`. A bare number is milliseconds.
fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let seconds = match unit.trim() {
        "" | "ms" => 0.001,
        "s" => 1.0,
        "min" => 60.0,
        "h" => 3600.0,
        "d" => 86_400.0,
        _ => return None,
    };
    Duration::try_from_secs_f64(number.trim().parse::<f64>().ok()? * seconds).ok()
}

impl Settings {
    /// From the parameters of a connection, among which `options` holds more, as in `-c name=value`.
    pub fn at_startup(parameters: &[(&str, &str)]) -> Result<Self> {
        let mut settings = Self::default();
        for &(name, value) in parameters {
            match &*name.to_ascii_lowercase() {
                "user" | "database" => {}
                "options" => {
                    for option in
                        value.replace("\\ ", "\t").split(' ').filter(|word| !["", "-c"].contains(word))
                    {
                        let option =
                            option.strip_prefix("--").or(option.strip_prefix("-c")).unwrap_or(option);
                        let (name, value) = option.split_once('=').unwrap_or((option, ""));
                        settings.set_at_startup(&name.replace('-', "_"), &value.replace('\t', " "))?;
                    }
                }
                _ => settings.set_at_startup(name, value)?,
            }
        }
        Ok(Self { startup: settings.session, ..Self::default() })
    }

    /// Drivers send their machine's zone unasked. One that is not known is kept, and fails the statements that need it.
    fn set_at_startup(&mut self, name: &str, value: &str) -> Result<()> {
        let outcome = self.set(name, Some(value), false);
        if outcome.is_ok() || !name.eq_ignore_ascii_case(TIME_ZONE) {
            return outcome;
        }
        if !value.is_empty() {
            self.session.insert(TIME_ZONE, value[..value.floor_char_boundary(MAX_VALUE_BYTES)].into());
        }
        Ok(())
    }

    /// `None` is the default.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let definition @ &(name, default, ..) = definition(name)?;
        let value = match (value, self.startup.get(name)) {
            (None, Some(given)) => given.clone(),
            _ => checked(definition, value.unwrap_or(default))?,
        };
        self.local.remove(name);
        let layer =
            if local || [ISOLATION, READ_ONLY].contains(&name) { &mut self.local } else { &mut self.session };
        layer.insert(name, value);
        Ok(())
    }

    pub fn reset_all(&mut self) {
        self.session.clear();
        self.local.retain(|name, _| [ISOLATION, READ_ONLY].contains(name));
    }

    /// Changes to the defaults no longer reach this transaction.
    pub fn begin_transaction(&mut self) {
        for name in [ISOLATION, READ_ONLY] {
            self.local.insert(name, self.get(name).to_owned());
        }
    }

    pub fn end_transaction(&mut self) {
        self.local.clear();
    }

    /// By its proper name.
    pub fn get(&self, name: &str) -> &str {
        let given =
            |name| [&self.local, &self.session, &self.startup].into_iter().find_map(|layer| layer.get(name));
        match given(name) {
            Some(value) => value,
            None if [ISOLATION, READ_ONLY].contains(&name) => self.get(&format!("default_{name}")),
            None => definition(name).expect("the name is one of ours").1,
        }
    }

    /// The zone in which instants are written. With its offset an instant is right in any, so UTC stands in for an unknown one.
    pub fn time_zone(&self) -> TimeZone {
        self.get(TIME_ZONE).parse().unwrap_or_else(|_| TimeZone::utc())
    }

    /// For reading times, where no other may stand in for it.
    pub fn known_time_zone(&self) -> Result<TimeZone> {
        time_zone_named(self.get(TIME_ZONE))
    }

    pub fn pinned_snapshot(&self) -> Option<u64> {
        self.get(SNAPSHOT).parse().ok()
    }

    pub fn timeout(&self) -> Duration {
        let timeout = duration(self.get("statement_timeout")).filter(|timeout| !timeout.is_zero());
        timeout.unwrap_or(MAX_TIMEOUT).min(MAX_TIMEOUT)
    }

    /// How long a transaction may wait for its client.
    pub fn idle_timeout(&self) -> Option<Duration> {
        duration(self.get(IDLE_TIMEOUT)).filter(|timeout| !timeout.is_zero())
    }

    /// Whether the client wants notices of this severity.
    pub fn wants(&self, severity: &str) -> bool {
        let rank = |level: &str| MESSAGE_LEVELS.iter().position(|known| known.eq_ignore_ascii_case(level));
        rank(severity) >= rank(self.get("client_min_messages"))
    }

    /// The significant digits of a double in text, unless it is to have all that it needs.
    pub fn float_digits(&self) -> Option<usize> {
        let extra = self.get("extra_float_digits").parse::<isize>().ok().filter(|&extra| extra <= 0)?;
        Some((f64::DIGITS as usize).saturating_add_signed(extra).max(1))
    }

    /// At most.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + (self.startup.len() + self.session.len() + self.local.len()) * 2 * MAX_VALUE_BYTES
    }
}
