//! Runs one statement, however it came.

use std::borrow::Cow;
use std::sync::Arc;

use futures::TryFutureExt;
use peer::{Ack, Answer, Options};
use serde_json::Value;
use sql::{BoundKind, Description, OutputColumn, Parameter};

use super::command::{Command, zone_set_by_query};
use super::complaint::{Complaint, Failure, Result, refuse, state};
use super::rows::{Rows, SIGN_OF_NUL, check_width};
use super::session::Session;
use super::settings;
use crate::cells::{Cell, Dialect, bound_in_json};

pub enum Outcome {
    /// With its tag, unless the statement was empty.
    Done(Option<Cow<'static, str>>),
    Rows(Rows),
    Copy(Rows, super::copy::Options),
}

impl Session<'_> {
    /// It `is_last` if it is known that no other statement follows before the client waits.
    pub async fn run(&mut self, text: &str, parameters: Vec<Parameter>, is_last: bool) -> Result<Outcome> {
        if script::statements(text).next().is_none() {
            return Ok(Outcome::Done(None));
        }
        self.state.begin_implicit();
        let tag = match self.command(text)? {
            Command::Query => {
                if let Some((zone, local)) = zone_set_by_query(text, &parameters) {
                    self.state.set(&vec![("timezone".into(), Some(zone))], local)?;
                }
                return self.query(text, parameters).await.map(Outcome::Rows);
            }
            Command::Show(name) => return self.shown(name).map(Outcome::Rows),
            Command::Fetch { cursor, rows } => {
                self.confirm_token().await?;
                return Ok(Outcome::Rows(self.kept.cursor(&cursor)?.take(rows).fetched()));
            }
            command @ (Command::Define | Command::Delete | Command::Insert) => {
                self.state.allow_definition()?;
                if command == Command::Delete {
                    self.state.allow_what_is_final("DROP and a retention", is_last)?;
                } else if command == Command::Insert {
                    self.state.allow_what_is_final("INSERTs", is_last)?;
                }
                let (answer, number) = self.ask(text, parameters, None).await?;
                if !answer.found_in_place {
                    self.state.note_definition(text);
                }
                self.note_answer(&answer, number);
                return Ok(Outcome::Done(answer.command));
            }
            Command::Declare { cursor, query } => {
                self.state.require_transaction()?;
                if Command::read(query)? != Command::Query {
                    return refuse(state::SYNTAX_ERROR, "a cursor is declared for a query");
                }
                let rows =
                    self.query(query, parameters).await.map_err(|failure| failure.located(query, text))?;
                self.kept.declare(cursor, rows)?;
                "DECLARE CURSOR"
            }
            Command::Copy { query, options } => {
                if Command::read(&query)? != Command::Query {
                    return refuse(state::SYNTAX_ERROR, "COPY takes a query in its parentheses");
                }
                let rows = self.rows_of(&query, parameters).await.map_err(|failure| match query {
                    Cow::Borrowed(query) => failure.located(query, text),
                    Cow::Owned(_) => failure.without_place(),
                })?;
                // A copy is made to be loaded again, so it has each string as it is.
                if rows.has_nul() {
                    let advice = "a string holds a NUL, which COPY cannot carry; ask over HTTP, or for regexp_replace(string, '[^ -~]', '?', 'g')";
                    return refuse(state::CHARACTER_NOT_IN_REPERTOIRE, advice);
                }
                return Ok(Outcome::Copy(rows, options));
            }
            Command::CopyFrom(target) => {
                let count = Box::pin(self.copy_from(target, is_last)).await?;
                return Ok(Outcome::Done(Some(format!("COPY {count}").into())));
            }
            Command::Commit if let Some(copied) = self.state.take_copied() => {
                if let Err(failure) = Box::pin(self.store(copied)).await {
                    self.kept.close_portals();
                    if let Some(stayed) = self.state.end_in_failure() {
                        self.notify(stayed, "WARNING");
                    }
                    return Err(failure);
                }
                self.change(Command::Commit, is_last)?
            }
            command => self.change(command, is_last)?,
        };
        Ok(Outcome::Done(Some(tag.into())))
    }

    /// What [`Self::run`] would take and give.
    pub async fn foresee(&mut self, text: &str, parameters: Vec<Parameter>) -> Result<Description> {
        if script::statements(text).next().is_none() {
            return Ok(Description::default());
        }
        let (port, permit, options) = (self.port, self.permit, self.options(parameters));
        let pinned = self.state.snapshot();
        let describe = async |query: &str| {
            let options = pin(&port.peer, options, pinned).await?;
            let Options { timeout, snapshot, .. } = options;
            let again = Options { timeout, snapshot, session: options.session.clone(), ..Options::default() };
            match port.peer.describe(permit, query, options).await {
                // Before a binary COPY, drivers learn a table's types by preparing a query that they never run.
                Err(refusal @ peer::Error::RawRows(_)) => {
                    let no_rows = format!("SELECT * FROM ({query}\n) AS q LIMIT 0");
                    port.peer.describe(permit, &no_rows, again).await.map_err(|_| refusal)
                }
                outcome => outcome,
            }
        };
        let only = |columns| Description { columns: Some(columns), ..Description::default() };
        let description = match self.command(text)? {
            Command::Query => self.attend(describe(text)).await?,
            Command::Declare { query, .. } => {
                Description { columns: None, ..self.attend(describe(query)).await? }
            }
            Command::Copy { query, .. } => {
                Description { columns: None, ..self.attend(describe(&query)).await? }
            }
            Command::Define | Command::Insert if script::parameters(text).next().is_some() => {
                self.attend(describe(text)).await?
            }
            Command::Show(name) => only(self.shown(name)?.columns),
            Command::Fetch { cursor, .. } => only(self.kept.cursor(&cursor)?.columns.clone()),
            _ => Description::default(),
        };
        check_width(description.columns.as_deref().unwrap_or_default()).map(|()| description)
    }

    /// Reads a statement, if the session may run it now.
    pub fn command<'t>(&self, text: &'t str) -> Result<Command<'t>> {
        let command = Command::read(text)?;
        if !matches!(command, Command::Commit | Command::Rollback | Command::RollbackTo(_)) {
            self.check_transaction()?;
        }
        Ok(command)
    }

    pub fn check_transaction(&self) -> Result<()> {
        if self.state.has_failed() {
            let advice = "the transaction has failed, and takes no statement until it is rolled back";
            return refuse(state::IN_FAILED_SQL_TRANSACTION, advice);
        }
        Ok(())
    }

    /// Carries out a command that gives no rows and needs no peer, and gives its tag.
    fn change(&mut self, command: Command, is_last: bool) -> Result<&'static str> {
        let (state, kept) = (&mut self.state, &mut self.kept);
        let (tag, warning) = match command {
            Command::Begin(modes) => state.set(&modes, true).map(|()| ("BEGIN", state.begin()))?,
            Command::Commit | Command::Rollback => {
                kept.close_portals();
                let commit = command == Command::Commit && !state.has_failed();
                (if commit { "COMMIT" } else { "ROLLBACK" }, state.end(commit)?)
            }
            Command::Savepoint(name) => {
                state.save(name, kept.portals_opened()).map(|()| ("SAVEPOINT", None))?
            }
            Command::Release(name) => state.release(&name).map(|()| ("RELEASE", None))?,
            Command::RollbackTo(name) => {
                let (portals_opened, outcome) = state.roll_back_to(&name)?;
                kept.close_portals_after(portals_opened);
                outcome.map(|()| ("ROLLBACK", None))?
            }
            Command::Set { changes, local } => {
                let in_vain = local && is_last && !state.is_in_transaction();
                let advice = "this setting has ended with its statement; BEGIN a transaction first";
                let warning = in_vain.then(|| Complaint::new(state::NO_ACTIVE_SQL_TRANSACTION, advice));
                state.set(&changes, local).map(|()| ("SET", warning))?
            }
            Command::Reset(Some(name)) => state.set(&vec![(name, None)], false).map(|()| ("RESET", None))?,
            Command::Reset(None) => {
                state.settings.reset_all();
                ("RESET", None)
            }
            Command::Deallocate(Some(name)) => kept.deallocate(&name).map(|()| ("DEALLOCATE", None))?,
            Command::Deallocate(None) => {
                kept.deallocate_all();
                ("DEALLOCATE ALL", None)
            }
            Command::Close(Some(name)) => kept.close_cursor(&name).map(|()| ("CLOSE CURSOR", None))?,
            Command::Close(None) => {
                kept.close_portals();
                ("CLOSE CURSOR ALL", None)
            }
            Command::Discard if state.is_in_transaction() => {
                return refuse(state::ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction");
            }
            Command::Discard => {
                state.settings.reset_all();
                (*kept, self.last_answer) = Default::default();
                ("DISCARD ALL", None)
            }
            Command::Idle(tag) => (tag, None),
            other => unreachable!("the caller runs {other:?}"),
        };
        if let Some(warning) = warning {
            self.notify(warning, "WARNING");
        }
        Ok(tag)
    }

    fn shown(&self, name: Option<String>) -> Result<Rows> {
        let Some(name) = name else {
            let (names, values) = settings::names().map(|name| (name.to_owned(), self.show(name))).unzip();
            return Ok(Rows::shown(vec![("name", names), ("setting", values)]));
        };
        let name = settings::proper_name(&name)?;
        Ok(Rows::shown(vec![(name, vec![self.show(name)])]))
    }

    /// One sender's NUL must not fail everybody's dashboards.
    async fn query(&mut self, text: &str, parameters: Vec<Parameter>) -> Result<Rows> {
        let rows = self.rows_of(text, parameters).await?;
        if rows.has_nul() {
            let message =
                format!("each NUL in these strings is shown as {SIGN_OF_NUL}; HTTP gives them as they are");
            self.notify(Complaint::new(state::WARNING, message), "WARNING");
        }
        Ok(rows)
    }

    async fn rows_of(&mut self, text: &str, parameters: Vec<Parameter>) -> Result<Rows> {
        self.state.note_query();
        let (answer, number) = self.ask(text, parameters, self.state.snapshot()).await?;
        check_width(&answer.output.columns)?;
        if self.state.copied().is_some() && !answer.reads_only_catalog {
            let advice = "a query would not see the rows that this transaction has copied; COMMIT first";
            return refuse(state::ACTIVE_SQL_TRANSACTION, advice);
        }
        self.state.note_read(number);
        if !answer.reads_only_catalog || answer.output.columns.iter().any(|column| column.bound.is_some()) {
            self.note_answer(&answer, number);
        }
        Ok(Rows::new(answer.output))
    }

    /// The peer checks the token again, since it may be revoked while its session lasts. Gives the snapshot's number too.
    async fn ask(
        &mut self,
        text: &str,
        parameters: Vec<Parameter>,
        pinned: Option<u64>,
    ) -> Result<(Answer, u64)> {
        let (port, options) = (self.port, self.options(parameters));
        let permit = self.permit.for_request_at(self.wire.connection.arrival());
        let brake = options.brake.clone();
        let answer = async {
            let answer = port.peer.sql(permit, text, pin(&port.peer, options, pinned).await?).await?;
            port.peer.number_of(answer.snapshot).await.map(|number| (answer, number))
        };
        let answer = answer.map_err(|error| Failure::of_statement(error, text));
        let outcome = self.attend_with(brake, answer).await;
        if outcome.as_ref().is_ok_and(|(answer, _)| answer.command.is_some()) {
            self.wire.connection.note_change();
        }
        outcome.map_err(|failure| failure.located(text, text))
    }

    /// For rows that have waited here, and so need no statement that would check it.
    pub async fn confirm_token(&mut self) -> Result<()> {
        let (port, permit) = (self.port, self.permit);
        self.attend(port.peer.confirm_afresh(permit)).await
    }

    fn options(&self, parameters: Vec<Parameter>) -> Options {
        let settings = settings::names().map(|name| (name.to_ascii_lowercase(), self.show(name))).collect();
        let session = Arc::new(sql::Session {
            parameters,
            settings,
            now: None,
            pid: Some(self.pid),
            cursors: self.kept.cursors(),
        });
        Options {
            timeout: self.state.settings.timeout(),
            session,
            began: self.state.began(),
            is_pinned: self.state.snapshot().is_some(),
            ..Options::default()
        }
    }

    pub fn warn_of_expired(&mut self, Ack { expired, .. }: Ack) {
        if expired > 0 {
            let message = format!("{expired} of these rows are past the table's retention, and have expired");
            self.notify(Complaint::new(state::WARNING, message), "WARNING");
        }
    }

    fn note_answer(&mut self, answer: &Answer, number: u64) {
        let columns = &answer.output.columns;
        let horizons =
            answer.stats.report.horizons.iter().map(|(table, &time)| notice_of_horizon(table, time));
        for notice in columns.iter().filter_map(notice_of_bound).chain(horizons) {
            self.notify(notice, "WARNING");
        }
        answer.stored.into_iter().for_each(|ack| self.warn_of_expired(ack));
        self.last_answer = Some((number, bounds_by_name(columns).to_string()));
    }
}

async fn pin(
    peer: &peer::Peer,
    mut options: Options,
    number: Option<u64>,
) -> std::result::Result<Options, peer::Error> {
    if let Some(number) = number {
        options.snapshot = Some(peer.numbered(number, &mut options.timeout).await?);
    }
    Ok(options)
}

/// If a name would not tell which column a bound is of, every name has its column's number after it.
fn bounds_by_name(columns: &[OutputColumn]) -> Value {
    let is_shared = |name: &str| columns.iter().filter(|other| other.name == name).count() > 1;
    let is_numbered = columns.iter().any(|column| column.bound.is_some() && is_shared(&column.name));
    let entry = |(number, column): (usize, &OutputColumn)| {
        let name = if is_numbered { format!("{}#{number}", column.name) } else { column.name.clone() };
        Some((name, bound_in_json(column.bound?)))
    };
    Value::Object((1..).zip(columns).filter_map(entry).collect())
}

fn notice_of_horizon(table: &str, time: i64) -> Complaint {
    let time = Cell::Timestamp(time).text(Dialect::Postgres);
    let message = format!("rows of {table} are retained from {time}; earlier ones have expired");
    Complaint::new(state::WARNING, message)
}

fn notice_of_bound(column: &OutputColumn) -> Option<Complaint> {
    let bound = column.bound?;
    let error = match bound.kind {
        BoundKind::Relative => format!("{}%", (bound.error * 100.0) as f32),
        BoundKind::Absolute => bound.error.to_string(),
    };
    let message = format!(
        "{} is approximate: within {error} of the truth, at confidence {}",
        column.name, bound.confidence
    );
    Some(Complaint::new(state::WARNING, message))
}
