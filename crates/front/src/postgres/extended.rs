//! The extended query protocol: prepared statements, and portals, which are statements with their parameters.
//!
//! A prepared statement is only its text. It is planned each time that it runs, with its parameters as constants, so no
//! plan can outlive a table. A query's portal runs when it is first described or executed, and then holds its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use parking_lot::Mutex;
use pgwire::api::Type;
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{BindComplete, CloseComplete, ParseComplete, PortalSuspended};
use sql::{Description, OutputColumn, Parameter, Value};

use super::command::Command;
use super::complaint::{Failure, Result, refusal, refuse, stale_statement, state};
use super::rows::{self, Formats, Rows};
use super::session::Session;
use super::statement::Outcome;
use super::values::{self, postgres_type};
use super::wire::{Fields, malformed};

/// These look a name up, and so cannot be described before it is known.
const LOOK_UPS: [&str; 6] =
    ["regclass", "regtype", "to_regclass", "to_regtype", "current_setting", "set_config"];
/// For a session's statements, and again for its portals without their rows.
const MAX_KEPT_BYTES: usize = 4 << 20;
const MAX_PORTALS: usize = 64;
/// What a statement, a parameter or a column takes beside its text.
const OVERHEAD_BYTES: usize = 64;

#[derive(Clone)]
struct Prepared {
    text: Arc<str>,
    parameter_types: Vec<u32>,
    /// See [`Description::left_to_columns`].
    left_to_columns: BTreeSet<usize>,
    /// A digest of its columns, if the client was told them. It will read its rows by those.
    promised: Option<u64>,
    /// A digest of the columns that its last portal to be described had. The client may read later portals by those.
    announced: Arc<Mutex<Option<u64>>>,
}

struct Portal {
    /// How many the session had opened before it.
    number: u64,
    progress: Progress,
    formats: Formats,
    bytes: usize,
    has_sent_rows: bool,
}

enum Progress {
    Bound(Prepared, Vec<Parameter>),
    Ran(Outcome),
}

/// A session's statements and portals, by their names. A cursor is a portal.
#[derive(Default)]
pub struct Kept {
    statements: BTreeMap<String, Prepared>,
    statement_bytes: usize,
    portals: BTreeMap<String, Portal>,
    portals_opened: u64,
}

fn no_statement(name: &str) -> Failure {
    refusal(state::INVALID_SQL_STATEMENT_NAME, format!("there is no prepared statement \"{name}\""))
}

fn no_portal(name: &str) -> Failure {
    refusal(state::INVALID_CURSOR_NAME, format!("there is no portal or cursor \"{name}\""))
}

fn digest_of(columns: &[OutputColumn]) -> u64 {
    let told: Vec<_> = columns.iter().map(|column| (&column.name, postgres_type(&column.ty))).collect();
    BuildHasherDefault::<DefaultHasher>::default().hash_one(told)
}

impl Prepared {
    fn unbound(&self) -> Result<Vec<Parameter>> {
        self.parameter_types.iter().map(|&oid| values::unbound(oid)).collect()
    }

    /// The places of the parameters that have no type, and are used more than once. `BETWEEN` uses what is before it twice.
    fn repeated_without_type(&self) -> BTreeSet<usize> {
        let mut seen = BTreeSet::new();
        let lacks_type =
            |place: &usize| self.parameter_types.get(*place).is_some_and(|&oid| values::is_unspecified(oid));
        let words = || {
            script::Tokens { rest: &self.text }
                .filter(|word| *word != ")" && !word.eq_ignore_ascii_case("not"))
        };
        let tested = words().zip(words().skip(1)).filter(|(_, next)| next.eq_ignore_ascii_case("between"));
        let uses =
            script::parameters(&self.text).chain(tested.flat_map(|(word, _)| script::parameters(word)));
        uses.filter(lacks_type).filter(|&place| !seen.insert(place)).collect()
    }

    /// Whether the client will read a portal's rows by their true names and types.
    fn may_send(&self, columns: &[OutputColumn], is_described: bool) -> bool {
        let digest = digest_of(columns);
        if let Some(promised) = self.promised {
            return promised == digest;
        }
        let mut announced = self.announced.lock();
        if is_described {
            *announced = Some(digest);
        }
        announced.is_none_or(|announced| announced == digest)
    }

    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.text.len() + size_of_val(&self.parameter_types[..])
    }
}

impl Kept {
    pub fn bytes(&self) -> usize {
        self.statement_bytes + self.portals.values().map(|portal| portal.bytes).sum::<usize>()
    }

    pub fn row_bytes(&self) -> usize {
        let bytes = |portal: &Portal| match &portal.progress {
            Progress::Ran(Outcome::Rows(rows)) => rows.bytes(),
            _ => 0,
        };
        self.portals.values().map(bytes).sum()
    }

    fn statement(&self, name: &str) -> Result<Prepared> {
        self.statements.get(name).cloned().ok_or_else(|| no_statement(name))
    }

    fn prepare(&mut self, name: &str, statement: Prepared) -> Result<()> {
        self.forget(name);
        if self.statement_bytes + name.len() + statement.bytes() > MAX_KEPT_BYTES {
            return refuse(
                state::PROGRAM_LIMIT_EXCEEDED,
                "there are too many prepared statements; deallocate some",
            );
        }
        self.statement_bytes += name.len() + statement.bytes();
        self.statements.insert(name.into(), statement);
        Ok(())
    }

    fn forget(&mut self, name: &str) -> bool {
        let forgotten = self.statements.remove(name);
        forgotten.inspect(|statement| self.statement_bytes -= name.len() + statement.bytes()).is_some()
    }

    pub fn deallocate(&mut self, name: &str) -> Result<()> {
        if self.forget(name) { Ok(()) } else { Err(no_statement(name)) }
    }

    pub fn deallocate_all(&mut self) {
        (self.statements, self.statement_bytes) = Default::default();
    }

    /// Only the portal without a name may be replaced.
    fn open(&mut self, name: String, progress: Progress, formats: Formats, bytes: usize) -> Result<()> {
        if name.is_empty() {
            self.portals.remove("");
        } else if self.portals.contains_key(&name) {
            return refuse(
                state::DUPLICATE_CURSOR,
                format!("the portal or cursor \"{name}\" is open already"),
            );
        }
        let bytes = bytes + name.len() + formats.bytes();
        if self.portals.len() >= MAX_PORTALS || self.bytes() - self.statement_bytes + bytes > MAX_KEPT_BYTES {
            return refuse(state::PROGRAM_LIMIT_EXCEEDED, "too many portals or cursors are open; close some");
        }
        let number = self.portals_opened;
        self.portals.insert(name, Portal { number, progress, formats, bytes, has_sent_rows: false });
        self.portals_opened += 1;
        Ok(())
    }

    pub fn declare(&mut self, name: String, rows: Rows) -> Result<()> {
        let bytes = rows.columns.iter().map(|column| OVERHEAD_BYTES + column.name.len()).sum();
        self.open(name, Progress::Ran(Outcome::Rows(rows)), Formats::default(), bytes)
    }

    pub fn cursor(&mut self, name: &str) -> Result<&mut Rows> {
        match self.portals.get_mut(name) {
            Some(Portal { progress: Progress::Ran(Outcome::Rows(rows)), .. }) => Ok(rows),
            _ => Err(no_portal(name)),
        }
    }

    pub fn close_cursor(&mut self, name: &str) -> Result<()> {
        self.portals.remove(name).map(drop).ok_or_else(|| no_portal(name))
    }

    pub fn portals_opened(&self) -> u64 {
        self.portals_opened
    }

    /// Keeps only those among the first so many that were opened.
    pub fn close_portals_after(&mut self, opened: u64) {
        self.portals.retain(|_, portal| portal.number < opened);
    }

    /// A simple query takes the place of the statement and the portal without a name.
    pub fn close_unnamed(&mut self) {
        self.forget("");
        self.portals.remove("");
    }

    pub fn cursors(&self) -> Vec<String> {
        self.portals.keys().filter(|name| !name.is_empty()).cloned().collect()
    }

    pub fn close_portals(&mut self) {
        self.portals.clear();
    }
}

/// Gives the chosen parameters the types that the statement calls for, unless the client has declared theirs.
fn fill_in_types(types: &mut [u32], description: &Description, is_chosen: impl Fn(usize) -> bool) {
    for (place, oid) in types.iter_mut().enumerate() {
        if values::is_unspecified(*oid) && is_chosen(place) {
            let found = description.parameters.get(&place).map_or(&Type::TEXT, |ty| postgres_type(ty));
            *oid = match *found {
                // Clients know arrays of TEXT without asking about them.
                Type::VARCHAR_ARRAY => Type::TEXT_ARRAY.oid(),
                // PostgreSQL's functions and operators take TEXT.
                Type::VARCHAR if !description.left_to_columns.contains(&place) => Type::TEXT.oid(),
                _ => found.oid(),
            };
        }
    }
}

fn bytes_of(parameter: &Parameter) -> usize {
    let texts = match &parameter.value {
        Value::Text(text) => text.len(),
        Value::Array(texts) => {
            texts.iter().map(|text| size_of_val(text) + text.as_ref().map_or(0, String::len)).sum()
        }
        Value::Null | Value::Unbound => 0,
    };
    size_of::<Parameter>() + texts
}

impl Session<'_> {
    pub fn parse(&mut self, mut fields: Fields) -> Result<()> {
        let (name, text, mut parameter_types) = (fields.text()?, fields.text()?, fields.list(Fields::u32)?);
        fields.end()?;
        if !name.is_empty() && self.kept.statements.contains_key(name) {
            return refuse(state::DUPLICATE_PREPARED_STATEMENT, format!("\"{name}\" is prepared already"));
        }
        self.kept.forget(name);
        let mut statements = script::statements(text);
        let (text, None) = (statements.next().unwrap_or_default(), statements.next()) else {
            return refuse(state::SYNTAX_ERROR, "prepare one statement at a time");
        };
        let simpler = values::question_about_arrays(text);
        if simpler.is_some() {
            parameter_types = vec![Type::OID_ARRAY.oid()];
        }
        let text = simpler.as_deref().unwrap_or(text);
        parameter_types.resize(parameter_types.len().max(script::parameter_count(text)), 0);
        let statement = Prepared {
            text: text.into(),
            parameter_types,
            left_to_columns: BTreeSet::new(),
            promised: None,
            announced: Arc::default(),
        };
        self.kept.prepare(name, statement)?;
        self.wire.put(Backend::ParseComplete(ParseComplete::new()));
        Ok(())
    }

    pub async fn bind(&mut self, mut fields: Fields<'_>) -> Result<()> {
        let (name, statement) = (fields.text()?, self.kept.statement(fields.text()?)?);
        let (sent_as, sent) = (Formats::read(&mut fields)?, fields.list(Fields::value)?);
        let (formats, mut types) = (Formats::read(&mut fields)?, statement.parameter_types.clone());
        fields.end()?;
        sent_as.check(sent.len())?;
        if sent.len() != types.len() {
            let advice = format!("the statement takes {} parameter(s), and got {}", types.len(), sent.len());
            return refuse(state::PROTOCOL_VIOLATION, advice);
        }
        // Text means what a string in quotes would. Binary means nothing without a type.
        let needs_type = |place: usize| sent_as.is_binary(place) && sent[place].is_some();
        if types.iter().enumerate().any(|(place, &oid)| values::is_unspecified(oid) && needs_type(place)) {
            let description = self.foresee(&statement.text, statement.unbound()?).await?;
            fill_in_types(&mut types, &description, needs_type);
        }
        let mut decoder = values::Decoder::default();
        let parameter = |(place, bytes)| decoder.parameter(types[place], sent_as.is_binary(place), bytes);
        let mut parameters = sent.into_iter().enumerate().map(parameter).collect::<Result<Vec<_>>>()?;
        for (place, parameter) in parameters.iter_mut().enumerate() {
            parameter.ty.take_if(|_| statement.left_to_columns.contains(&place) && !sent_as.is_binary(place));
        }
        let bytes = statement.bytes() + parameters.iter().map(bytes_of).sum::<usize>();
        self.kept.open(name.into(), Progress::Bound(statement, parameters), formats, bytes)?;
        self.wire.put(Backend::BindComplete(BindComplete::new()));
        Ok(())
    }

    pub async fn describe(&mut self, mut fields: Fields<'_>) -> Result<()> {
        let (kind, name) = (fields.array()?, fields.text()?);
        fields.end()?;
        let rows = match &kind {
            b"S" => self.describe_statement(name).await?,
            b"P" => self.describe_portal(name).await?,
            _ => return Err(malformed()),
        };
        self.wire.put(rows.unwrap_or(Backend::NoData(NoData::new())));
        Ok(())
    }

    async fn describe_statement(&mut self, name: &str) -> Result<Option<Backend>> {
        let mut statement = self.kept.statement(name)?;
        let description = self.foresee(&statement.text, statement.unbound()?).await?;
        statement.left_to_columns.extend(&description.left_to_columns);
        fill_in_types(&mut statement.parameter_types, &description, |_| true);
        statement.promised = description.columns.as_deref().map(digest_of);
        let parameters = ParameterDescription::new(statement.parameter_types.clone());
        self.kept.prepare(name, statement)?;
        self.wire.put(Backend::ParameterDescription(parameters));
        Ok(description.columns.map(|columns| rows::describe(&columns, &Formats::default())))
    }

    async fn describe_portal(&mut self, name: &str) -> Result<Option<Backend>> {
        let portal = self.kept.portals.get(name).ok_or_else(|| no_portal(name))?;
        if let Progress::Bound(statement, _) = &portal.progress {
            // Whatever changes something waits until it is executed.
            match self.command(&statement.text)? {
                Command::Query | Command::Show(_) => {}
                Command::Fetch { cursor, .. } => {
                    let (statement, formats) = (statement.clone(), portal.formats.clone());
                    let columns = &self.kept.cursor(&cursor)?.columns;
                    return match statement.may_send(columns, true) {
                        true => Ok(Some(rows::describe(columns, &formats))),
                        false => Err(stale_statement()),
                    };
                }
                _ => return Ok(None),
            }
        }
        let (outcome, portal) = self.take_outcome(name, true).await?;
        let rows = match &outcome {
            Outcome::Rows(rows) => Some(rows::describe(&rows.columns, &portal.formats)),
            Outcome::Done(_) | Outcome::Copy(..) => None,
        };
        self.kept.portals.insert(name.into(), Portal { progress: Progress::Ran(outcome), ..portal });
        Ok(rows)
    }

    pub async fn execute(&mut self, mut fields: Fields<'_>) -> Result<()> {
        let (name, limit) = (fields.text()?, fields.u32()? as i32);
        fields.end()?;
        let (mut rows, portal) = match self.take_outcome(name, false).await? {
            (Outcome::Rows(rows), portal) => (rows, portal),
            (Outcome::Copy(rows, options), _) => {
                let tag = options.send(rows, &mut self.wire, &self.state.settings).await?;
                self.complete(Some(tag));
                return Ok(());
            }
            (Outcome::Done(tag), _) => {
                self.complete(tag.map(String::from));
                return Ok(());
            }
        };
        self.check_transaction()?;
        // Asking the catalog twice for every query would be a waste.
        match portal.has_sent_rows {
            true => self.confirm_token().await?,
            false => self.port.peer.confirm(self.permit)?,
        }
        let limit = if limit > 0 { limit as usize } else { usize::MAX };
        // PostgreSQL does not look ahead, so it suspends a portal whose last row was the last one asked for.
        let is_complete = rows.count() < limit;
        let tag = rows.take(limit).send(&mut self.wire, &portal.formats, &self.state.settings).await?;
        match is_complete {
            true => self.complete(Some(tag)),
            false => self.wire.put(Backend::PortalSuspended(PortalSuspended::new())),
        }
        let progress = Progress::Ran(Outcome::Rows(rows));
        self.kept.portals.insert(name.into(), Portal { progress, has_sent_rows: true, ..portal });
        Ok(())
    }

    /// Takes a portal out, and runs it unless it has run.
    async fn take_outcome(&mut self, name: &str, is_described: bool) -> Result<(Outcome, Portal)> {
        let mut portal = self.kept.portals.remove(name).ok_or_else(|| no_portal(name))?;
        let (statement, mut parameters) =
            match std::mem::replace(&mut portal.progress, Progress::Ran(Outcome::Done(None))) {
                Progress::Ran(outcome) => return Ok((outcome, portal)),
                Progress::Bound(statement, parameters) => (statement, parameters),
            };
        let is_last = matches!(
            Command::read(&statement.text),
            Ok(Command::Delete | Command::Insert | Command::CopyFrom(_))
        ) && !self.state.is_in_transaction()
            && self.is_sync_next().await?;
        self.settle_types(&statement, &mut parameters).await?;
        let outcome = self.run(&statement.text, parameters, is_last).await?;
        if let Outcome::Rows(rows) = &outcome
            && !statement.may_send(&rows.columns, is_described)
        {
            return Err(stale_statement());
        }
        Ok((outcome, portal))
    }

    /// A parameter without a type is read as a string in quotes would be, by what it meets. One that is written twice must
    /// have one type in both places.
    async fn settle_types(&mut self, statement: &Prepared, parameters: &mut [Parameter]) -> Result<()> {
        let repeated = statement.repeated_without_type();
        let looks_up = |word: &str| LOOK_UPS.iter().any(|name| name.eq_ignore_ascii_case(word));
        if repeated.is_empty() || (script::Tokens { rest: &statement.text }).any(looks_up) {
            return Ok(());
        }
        let found = self.foresee(&statement.text, statement.unbound()?).await?.parameters;
        for (&place, ty) in found.iter().filter(|(place, _)| repeated.contains(place)) {
            parameters[place].ty = values::unbound(postgres_type(ty).oid())?.ty;
        }
        Ok(())
    }

    pub fn close(&mut self, mut fields: Fields) -> Result<()> {
        let (kind, name) = (fields.array()?, fields.text()?);
        fields.end()?;
        match &kind {
            b"S" => drop(self.kept.forget(name)),
            b"P" => drop(self.kept.portals.remove(name)),
            _ => return Err(malformed()),
        }
        self.wire.put(Backend::CloseComplete(CloseComplete::new()));
        Ok(())
    }
}
