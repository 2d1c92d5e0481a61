//! A client that has logged in: its requests one after another, and the simple query protocol.
//!
//! All that a session keeps between requests is bounded. Statements, savepoints and a few rows count as the connection's
//! buffers. More rows are like an answer that is being read: if that is slow and memory is short, the connection is closed.

use std::collections::BTreeMap;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::OptionFuture;
use peer::{Brake, Permit};
use pgwire::api::ConnectionHandle;
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::{Authentication, BackendKeyData, ParameterStatus, SecretKey};

use super::Port;
use super::complaint::{Complaint, Failure, Result, refuse, state};
use super::copy_from::Copied;
use super::extended::Kept;
use super::rows::{self, Formats};
use super::settings::{self, BOUNDS, SNAPSHOT, Settings};
use super::statement::Outcome;
use super::transaction::State;
use super::wire::{Fields, Wire, malformed};
use crate::MAX_SQL_BYTES;
use crate::connections::Stage;

const FEW_ROWS_BYTES: usize = 256 << 10;

pub struct Session<'a> {
    pub port: &'a Port,
    pub wire: Wire,
    pub permit: Permit,
    pub state: State,
    pub kept: Kept,
    /// The snapshot of the last answer, and its bounds in JSON.
    pub last_answer: Option<(u64, String)>,
    /// What stands for its process in the key that cancels its statements.
    pub pid: i32,
    canceller: Arc<ConnectionHandle>,
    /// The settings as the client last heard of them.
    reported: BTreeMap<&'static str, String>,
}

impl<'a> Session<'a> {
    pub async fn serve(port: &'a Port, wire: Wire, permit: Permit, settings: Settings) -> io::Result<()> {
        wire.connection.showed_token();
        let key = port.host.random();
        let (pid, secret) = ((key >> 33) as i32, SecretKey::I32(key as i32));
        let (canceller, _registered) = port.sessions.register(pid, secret.clone());
        let (state, kept, reported) = (State::new(settings), Kept::default(), BTreeMap::new());
        let mut session =
            Self { port, wire, permit, state, kept, last_answer: None, pid, canceller, reported };
        session.wire.put(Backend::Authentication(Authentication::Ok));
        session.wire.put(Backend::BackendKeyData(BackendKeyData::new(pid, secret)));
        match session.requests().await {
            Ok(()) => Ok(()),
            Err(failure) => session.wire.hang_up(failure).await,
        }
    }

    async fn requests(&mut self) -> Result<()> {
        self.ready().await?;
        // After an error, the rest of an extended query is ignored.
        let mut is_skipping = false;
        loop {
            let (tag, body) = self.next_request().await?;
            let fields = Fields(&body);
            // Work is boxed, or every idle session would keep room for it.
            let outcome = match tag {
                b'X' => return Ok(()),
                b'S' => Ok(()),
                b'H' => Ok(self.wire.flush().await?),
                b'Q' | b'P' | b'B' | b'D' | b'E' | b'C' | b'F' if is_skipping => continue,
                // A client may go on with a COPY that has been refused.
                b'd' | b'c' | b'f' => continue,
                b'F' => refuse(state::FEATURE_NOT_SUPPORTED, "call the function in a SELECT"),
                b'Q' => Box::pin(self.simple_query(fields)).await,
                b'P' => self.parse(fields),
                b'B' => Box::pin(self.bind(fields)).await,
                b'D' => Box::pin(self.describe(fields)).await,
                b'E' => Box::pin(self.execute(fields)).await,
                b'C' => self.close(fields),
                _ => return Err(malformed()),
            };
            if let Err(failure) = outcome {
                let Failure::Refused(complaint) = failure else { return Err(failure) };
                self.state.fail();
                self.wire.put(complaint.error("ERROR"));
                self.wire.flush().await?;
                is_skipping = true;
            }
            if matches!(tag, b'S' | b'Q' | b'F') {
                is_skipping = false;
                self.ready().await?;
                if self.wire.connection.is_last_request() && !self.state.is_in_transaction() {
                    return stopping();
                }
            }
        }
    }

    async fn next_request(&mut self) -> Result<(u8, Vec<u8>)> {
        self.wire.make_room().await?;
        let bounds = self.last_answer.as_ref().map_or(0, |(_, bounds)| bounds.len());
        let few_rows = Some(self.kept.row_bytes()).filter(|&bytes| bytes <= FEW_ROWS_BYTES).unwrap_or(0);
        self.wire.rest(self.kept.bytes() + self.state.bytes() + bounds + few_rows);
        let idle_timeout = self.state.settings.idle_timeout().filter(|_| self.state.is_in_transaction());
        tokio::select! {
            biased;
            () = self.overdue() => Err(peer::Error::Overloaded.into()),
            () = self.wire.connection.seen_out() => stopping(),
            request = self.wire.receive_request(MAX_SQL_BYTES) => request,
            Some(()) = OptionFuture::from(idle_timeout.map(tokio::time::sleep)) => refuse(
                state::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                "the transaction was idle for longer than idle_in_transaction_session_timeout",
            ),
        }
    }

    /// See [`Wire::is_sync_next`].
    pub async fn is_sync_next(&mut self) -> Result<bool> {
        tokio::select! {
            biased;
            () = self.overdue() => Err(io::Error::other("rows lie unread, and memory is short").into()),
            is_next = self.wire.is_sync_next() => Ok(is_next?),
        }
    }

    fn overdue(&mut self) -> impl Future<Output = ()> + use<> {
        let unread = self.wire.overdue(self.kept.row_bytes() > FEW_ROWS_BYTES);
        let uncommitted = OptionFuture::from(self.state.copied().and_then(Copied::called_in));
        async move {
            tokio::select! {
                biased;
                () = unread => {}
                Some(()) = uncommitted => {}
            }
        }
    }

    async fn ready(&mut self) -> io::Result<()> {
        if let Some(warning) = self.state.end_implicit() {
            self.notify(warning, "WARNING");
        }
        if !self.state.is_in_transaction() {
            self.kept.close_portals();
        }
        for name in settings::reported_names() {
            let value = self.show(name);
            if self.reported.get(name) != Some(&value) {
                self.wire.put(Backend::ParameterStatus(ParameterStatus::new(name.into(), value.clone())));
                self.reported.insert(name, value);
            }
        }
        self.wire.put(Backend::ReadyForQuery(ReadyForQuery::new(self.state.status())));
        self.wire.flush().await
    }

    pub fn notify(&mut self, notice: Complaint, severity: &str) {
        if self.state.settings.wants(severity) {
            self.wire.put(notice.notice(severity));
        }
    }

    /// A setting's value, by its proper name.
    pub fn show(&self, name: &str) -> String {
        let last = self.last_answer.as_ref();
        match (name, self.state.snapshot().or(last.map(|(snapshot, _)| *snapshot)), last) {
            (SNAPSHOT, Some(snapshot), _) => snapshot.to_string(),
            (BOUNDS, _, Some((_, bounds))) => bounds.clone(),
            _ => self.state.settings.get(name).into(),
        }
    }

    async fn simple_query(&mut self, mut fields: Fields<'_>) -> Result<()> {
        let text = fields.text()?;
        fields.end()?;
        self.kept.close_unnamed();
        let mut statements = script::statements(text).peekable();
        if statements.peek().is_none() {
            self.complete(None);
        }
        while let Some(statement) = statements.next() {
            let tag = match self
                .run(statement, Vec::new(), statements.peek().is_none())
                .await
                .map_err(|failure| failure.located(statement, text))?
            {
                Outcome::Done(tag) => tag.map(String::from),
                Outcome::Copy(rows, options) => {
                    Some(options.send(rows, &mut self.wire, &self.state.settings).await?)
                }
                Outcome::Rows(rows) => {
                    self.wire.put(rows::describe(&rows.columns, &Formats::default()));
                    Some(rows.send(&mut self.wire, &Formats::default(), &self.state.settings).await?)
                }
            };
            self.complete(tag);
            self.wire.make_room().await?;
        }
        Ok(())
    }

    /// An empty statement has no tag.
    pub fn complete(&mut self, tag: Option<String>) {
        self.wire.put(match tag {
            Some(tag) => Backend::CommandComplete(CommandComplete::new(tag)),
            None => Backend::EmptyQueryResponse(EmptyQueryResponse::new()),
        });
    }

    /// Waits for the peer's work, and drops it if the client cancels it or goes away.
    pub async fn attend<T, E: Into<Failure>>(
        &mut self,
        work: impl Future<Output = std::result::Result<T, E>>,
    ) -> Result<T> {
        self.attend_with(Brake::default(), work).await
    }

    /// A request to cancel that comes too late for the `brake` does nothing, as in PostgreSQL.
    pub async fn attend_with<T, E: Into<Failure>>(
        &mut self,
        brake: Brake,
        work: impl Future<Output = std::result::Result<T, E>>,
    ) -> Result<T> {
        let cancelled = self.canceller.start_query().await.map(|_| brake.stop());
        self.wire.connection.enter(Stage::Working);
        let outcome = tokio::select! {
            outcome = AssertUnwindSafe(Box::pin(work)).catch_unwind() => match outcome {
                Ok(outcome) => outcome.map_err(E::into),
                Err(_) => refuse(state::INTERNAL_ERROR, "this met a bug, and a change may or may not have been made; report it with the peer's log"),
            },
            true = cancelled => refuse(state::QUERY_CANCELED, "the statement was cancelled"),
            () = self.overdue() => Err(io::Error::other("rows lie unread, and memory is short").into()),
            error = self.wire.hung_up() => Err(error.into()),
        };
        self.wire.connection.enter(Stage::Waiting);
        outcome
    }
}

fn stopping<T>() -> Result<T> {
    refuse(state::ADMIN_SHUTDOWN, "this peer is stopping; connect to another")
}
