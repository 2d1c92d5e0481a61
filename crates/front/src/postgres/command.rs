//! The statements that concern only a session: transactions, settings, cursors and `COPY`.

use std::borrow::Cow;

use script::Tokens;
use sql::{Parameter, Value};

use super::complaint::{Failure, Result, refusal, refuse, state};

/// PostgreSQL cuts names here too.
const MAX_NAME_CHARS: usize = 63;

/// Settings by their names in lower case, and their new values. `None` is the default.
pub type Changes = Vec<(String, Option<String>)>;

#[derive(Debug, PartialEq)]
pub enum Command<'a> {
    Begin(Changes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    Set {
        changes: Changes,
        local: bool,
    },
    /// Here and below, `None` is `ALL`.
    Reset(Option<String>),
    Show(Option<String>),
    Deallocate(Option<String>),
    Close(Option<String>),
    Declare {
        cursor: String,
        query: &'a str,
    },
    Fetch {
        cursor: String,
        rows: usize,
    },
    Copy {
        query: Cow<'a, str>,
        options: super::copy::Options,
    },
    CopyFrom(super::copy_from::Target),
    Discard,
    /// It ends something of which there is none here, and has this tag.
    Idle(&'static str),
    /// DDL for the peer, by which nothing is deleted.
    Define,
    /// `DROP`, `PURGE`, `RESUME EXPIRY`, or setting a retention.
    Delete,
    Insert,
    /// Anything else, for the peer.
    Query,
}

impl<'a> Command<'a> {
    pub fn read(statement: &'a str) -> Result<Self> {
        let mut words = Words::of(statement);
        let first = words.0.next().filter(|first| first.len() <= MAX_NAME_CHARS).unwrap_or_default();
        let command = match &*first.to_ascii_lowercase() {
            "begin" | "start" => Self::Begin(words.transaction().modes("")?),
            "commit" | "end" => words.transaction().ending(Self::Commit),
            "rollback" | "abort" => match words.transaction().take("to") {
                true => Self::RollbackTo(words.skip("savepoint").name()?),
                false => words.ending(Self::Rollback),
            },
            "savepoint" => Self::Savepoint(words.name()?),
            "release" => Self::Release(words.skip("savepoint").name()?),
            "set" if words.take("session authorization default") || words.take("role none") => {
                Self::Idle("SET")
            }
            "set" => words.set()?,
            "reset" if words.take("session authorization") || words.take("role") => Self::Idle("RESET"),
            "reset" => Self::Reset(words.all_or(Words::setting)?),
            "show" if words.take("create") || words.take("texts") => return Ok(Self::Query),
            "show" => Self::Show(words.all_or(Words::setting)?),
            "deallocate" => Self::Deallocate(words.skip("prepare").all_or(Words::name)?),
            "close" => Self::Close(words.all_or(Words::name)?),
            "declare" => return words.declare(),
            "copy" => words.copy()?,
            "fetch" => words.fetch()?,
            "discard" if words.take("all") => Self::Discard,
            "discard" if words.take("plans") => Self::Idle("DISCARD PLANS"),
            "discard" if words.take("sequences") => Self::Idle("DISCARD SEQUENCES"),
            "discard" if words.take("temp") || words.take("temporary") => Self::Idle("DISCARD TEMP"),
            "unlisten" if words.take("*") => Self::Idle("UNLISTEN"),
            "alter" if words.reaches("set (") => return Ok(Self::Delete),
            "create" | "alter" | "undrop" => return Ok(Self::Define),
            "insert" => return Ok(Self::Insert),
            "drop" | "purge" | "resume" => return Ok(Self::Delete),
            _ => return Ok(Self::Query),
        };
        if words.is_over() { Ok(command) } else { Err(words.unexpected()) }
    }
}

/// The zone, and whether it is only for the transaction, if the statement is `SELECT set_config('TimeZone', zone, is_local)`.
/// Django sets its zone so.
pub fn zone_set_by_query(statement: &str, parameters: &[Parameter]) -> Option<(String, bool)> {
    let mut words = Words::of(statement);
    if !(words.take("select") && words.skip("pg_catalog .").take("set_config ( 'timezone' ,")) {
        return None;
    }
    let zone = match script::parameters(words.0.clone().next()?).next() {
        Some(place) if let Value::Text(zone) = &parameters.get(place)?.value => {
            words.0.next().map(|_| zone.clone())?
        }
        _ => words.word().ok()?,
    };
    let is_local = words.take(", true )");
    ((is_local || words.take(", false )")) && words.is_over()).then_some((zone, is_local))
}

/// For a client that has no session: the zone that a statement sets, or `None` within if it goes back to the default.
pub fn time_zone_set_by(statement: &str) -> Option<Option<String>> {
    match Command::read(statement).ok()? {
        Command::Set { mut changes, local: false } => {
            changes.pop().filter(|it| it.0 == "timezone").map(|it| it.1)
        }
        Command::Reset(Some(name)) if name == "timezone" => Some(None),
        _ => None,
    }
}

pub struct Words<'a>(pub Tokens<'a>);

impl<'a> Words<'a> {
    pub fn of(text: &'a str) -> Self {
        Self(Tokens { rest: text })
    }

    pub fn is_over(&self) -> bool {
        self.0.clone().next().is_none()
    }

    pub fn unexpected(&self) -> Failure {
        let place = self.0.clone().next().map_or("the end".into(), |token| format!("\"{token:.60}\""));
        refusal(state::SYNTAX_ERROR, format!("syntax error at {place}"))
    }

    /// Takes these words, if they come next.
    pub fn take(&mut self, words: &str) -> bool {
        let mut ahead = self.0.clone();
        let found =
            words.split(' ').all(|word| ahead.next().is_some_and(|next| next.eq_ignore_ascii_case(word)));
        if found {
            self.0 = ahead;
        }
        found
    }

    /// Whether these words come anywhere.
    fn reaches(&mut self, words: &str) -> bool {
        while !self.take(words) {
            if self.0.next().is_none() {
                return false;
            }
        }
        true
    }

    pub fn skip(&mut self, words: &str) -> &mut Self {
        self.take(words);
        self
    }

    fn transaction(&mut self) -> &mut Self {
        self.skip("work").skip("transaction")
    }

    fn ending(&mut self, command: Command<'a>) -> Command<'a> {
        self.skip("and no chain");
        command
    }

    fn all_or(&mut self, one: fn(&mut Self) -> Result<String>) -> Result<Option<String>> {
        if self.take("all") { Ok(None) } else { one(self).map(Some) }
    }

    /// A word in lower case, or what is in quotes.
    pub fn word(&mut self) -> Result<String> {
        let word = self.0.clone().next().and_then(|token| match token.chars().next()? {
            quote @ ('\'' | '"') => {
                let inner = token[1..].strip_suffix(quote)?;
                Some(inner.replace(&String::from_iter([quote; 2]), &quote.to_string()))
            }
            first => (first.is_alphanumeric() || first == '_').then(|| token.to_ascii_lowercase()),
        });
        let word = word.ok_or_else(|| self.unexpected())?;
        self.0.next();
        Ok(word)
    }

    pub fn name(&mut self) -> Result<String> {
        Ok(self.word()?.chars().take(MAX_NAME_CHARS).collect())
    }

    fn setting(&mut self) -> Result<String> {
        if self.take("time zone") {
            return Ok("timezone".into());
        }
        if self.take("transaction isolation level") {
            return Ok("transaction_isolation".into());
        }
        let first = self.name()?;
        Ok(if self.take(".") { format!("{first}.{}", self.name()?) } else { first }.to_ascii_lowercase())
    }

    fn value(&mut self) -> Result<Option<String>> {
        if self.take("default") || self.take("local") {
            return Ok(None);
        }
        let sign = if self.skip("+").take("-") { "-" } else { "" };
        let mut value = sign.to_owned() + &self.word()?;
        if self.take(".") {
            value = value + "." + &self.word()?;
        }
        while self.take(",") {
            value = value + ", " + &self.word()?;
        }
        Ok(Some(value))
    }

    fn set(&mut self) -> Result<Command<'a>> {
        let one = |name: &str, value| vec![(name.to_owned(), value)];
        if self.take("session characteristics as transaction") {
            return Ok(Command::Set { changes: self.modes("default_")?, local: false });
        }
        if self.take("transaction snapshot") {
            return Ok(Command::Set { changes: one(super::settings::SNAPSHOT, self.value()?), local: true });
        }
        if self.take("transaction") {
            return Ok(Command::Set { changes: self.modes("")?, local: true });
        }
        let local = self.skip("session").take("local");
        if self.take("time zone interval") {
            return Ok(Command::Set { changes: one("timezone", Some(self.offset()?)), local });
        }
        let name = if self.take("names") { "client_encoding".into() } else { self.setting()? };
        Ok(Command::Set { changes: one(&name, self.skip("to").skip("=").value()?), local })
    }

    /// What follows `SET TIME ZONE INTERVAL`, as a value of the setting. A unit after the quotes cuts off what is smaller.
    fn offset(&mut self) -> Result<String> {
        if self.take("(") {
            self.word()?;
            self.skip(")");
        }
        let text = self.word()?;
        let parts = Vec::from_iter(text.split(':'));
        let is_number = parts[0].parse::<f64>().is_ok();
        let whole = parts[0].split('.').next().unwrap_or_default();
        Ok(match (self.take("hour"), self.take("to minute"), &parts[..]) {
            (false, false, _) => format!("INTERVAL '{text}'"),
            (true, false, _) if is_number => format!("INTERVAL '{whole} hours'"),
            (true, true, [_]) if is_number => format!("INTERVAL '{whole} minutes'"),
            (true, true, [hours, minutes, ..]) => format!("INTERVAL '{hours}:{minutes}'"),
            _ => return refuse(state::FEATURE_NOT_SUPPORTED, "write the offset as INTERVAL '+05:30'"),
        })
    }

    /// `ISOLATION LEVEL ...` and `READ ONLY`, as the settings that they stand for.
    fn modes(&mut self, prefix: &str) -> Result<Changes> {
        let (mut isolation, mut read_only) = (None, None);
        while !self.skip(",").is_over() {
            if self.take("isolation level") {
                let level = super::settings::ISOLATION_LEVELS.iter().find(|level| self.take(level));
                isolation = Some(*level.ok_or_else(|| self.unexpected())?);
            } else if self.take("read only") {
                read_only = Some("on");
            } else if self.take("read write") {
                read_only = Some("off");
            } else if !self.take("deferrable") && !self.take("not deferrable") {
                return Err(self.unexpected());
            }
        }
        let change = |(name, value): (&str, Option<&str>)| {
            Some((format!("{prefix}transaction_{name}"), Some(value?.into())))
        };
        Ok([("isolation", isolation), ("read_only", read_only)].into_iter().filter_map(change).collect())
    }

    fn declare(&mut self) -> Result<Command<'a>> {
        let cursor = self.name()?;
        if !self.skip("insensitive").skip("no scroll").take("cursor")
            || !self.skip("without hold").take("for")
        {
            return refuse(
                state::FEATURE_NOT_SUPPORTED,
                "the only kind of cursor is DECLARE name CURSOR FOR query",
            );
        }
        Ok(Command::Declare { cursor, query: self.0.rest })
    }

    fn fetch(&mut self) -> Result<Command<'a>> {
        let count = self.skip("next").skip("forward").0.clone().next().and_then(|count| count.parse().ok());
        let rows = match count {
            Some(rows @ 1..) => self.0.next().map_or(0, |_| rows),
            _ if self.take("all") => usize::MAX,
            _ => 1,
        };
        Ok(Command::Fetch { rows, cursor: self.skip("from").skip("in").name()? })
    }
}
