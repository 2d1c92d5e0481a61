//! `COPY ... FROM STDIN`: one append, under the limits and budgets of an append over HTTP.
//!
//! Drivers send it in a transaction unless told otherwise. Its rows are then checked at once, and appended by the `COMMIT`, so a
//! rollback stores nothing. Two appends could not be made atomic together, so a transaction takes one `COPY`.

use std::panic::resume_unwind;
use std::sync::Arc;

use arrow::array::RecordBatch;
use host::Priority;
use layout::{Table, Type};
use peer::{Envelope, Error, Role};
use sql::TimeZone;

use super::complaint::{Failure, Result, refusal, refuse, state};
use super::copy::Options;
use super::session::Session;
use crate::body::{BodyError, EmptyRows, Reading, copied};
use crate::connections::Stage;
use crate::intake::{Loan, Room};

#[derive(Debug, PartialEq)]
pub struct Target {
    pub table: String,
    /// `None` is all of them.
    pub columns: Option<Vec<String>>,
    pub options: Options,
}

/// Rows that fit their table, and are not stored yet.
pub struct Copied {
    table: Arc<Table>,
    rows: RecordBatch,
    body_bytes: usize,
    loan: Loan,
}

impl Copied {
    /// See [`Loan::called_in`].
    pub fn called_in(&self) -> Option<impl Future<Output = ()> + use<>> {
        (!self.loan.is_empty()).then(|| self.loan.called_in())
    }

    /// Few rows need no share of a budget, and count as their connection's buffers.
    pub fn unshared_bytes(&self) -> usize {
        if self.loan.is_empty() { self.rows.get_array_memory_size() } else { 0 }
    }
}

impl Session<'_> {
    /// Gives the number of rows. See [`Session::run`] for `is_last`.
    pub async fn copy_from(&mut self, target: Target, is_last: bool) -> Result<usize> {
        self.permit.require(Role::Append)?;
        self.state.allow_definition()?;
        if !self.state.is_in_transaction() {
            self.state.allow_what_is_final("COPYs without a BEGIN", is_last)?;
        } else if self.state.copied().is_some() {
            return refuse(
                state::ACTIVE_SQL_TRANSACTION,
                "a transaction takes one COPY FROM; COMMIT after each",
            );
        }
        let copied = self.receive_rows(target).await?;
        let count = copied.rows.num_rows();
        match self.state.is_in_transaction() {
            true => self.state.keep_for_commit(copied)?,
            false => self.store(copied).await?,
        }
        Ok(count)
    }

    async fn receive_rows(&mut self, Target { table, columns, options }: Target) -> Result<Copied> {
        let (port, permit) = (self.port, self.permit.for_request_at(self.wire.connection.arrival()));
        let table = self.attend(port.peer.table_now(&table)).await?;
        self.attend(port.peer.check_table_was_meant(permit, &table)).await?;
        port.peer.confirm(permit)?;
        let all = || table.schema.columns().iter().map(|column| column.name.clone()).collect();
        let names: Vec<String> = columns.unwrap_or_else(all);
        let zones = names.iter().map(|name| self.zone_of(&table, name)).collect::<Result<_>>()?;
        let reading = Reading { empty_rows: EmptyRows::Store, ..table.schema.arrow().into() };

        options.announce(b'G', names.len(), &mut self.wire);
        self.wire.flush().await?;
        self.wire.connection.enter(Stage::Receiving);
        let received = port.intake.copy(permit, &mut self.wire).await;
        self.wire.connection.enter(Stage::Waiting);
        let (body, share) = received?;

        let (body_bytes, how) = (body.len(), Arc::new((names, options.form(zones), reading)));
        let read = async move {
            let _turn = port.peer.admit_append(body_bytes).await?;
            let mut room = Room::for_body(&port.peer, body_bytes).await;
            loop {
                let (body, how, most) = (body.clone(), how.clone(), room.bytes);
                let decode = move || copied::decode(&body, &how.0, &how.1, &how.2, most);
                match port.host.compute(Priority::Normal, decode).await {
                    Err(BodyError::NeedsRoom) => room.grow(&port.intake, &port.peer, permit).await?,
                    outcome => return Ok::<_, Error>((outcome?, room.share)),
                }
            }
        };
        let (rows, room) = self.attend(read).await?;
        Ok(Copied { table, rows, body_bytes, loan: port.intake.lend([share, room]) })
    }

    /// The zone in which the column's times are read, unless that is UTC.
    fn zone_of(&self, table: &Table, name: &str) -> Result<Option<TimeZone>> {
        let column = table.schema.columns().iter().find(|column| column.name == name);
        let unknown = || refusal(state::UNDEFINED_COLUMN, format!("{} has no column {name}", table.name));
        if column.ok_or_else(unknown)?.ty != Type::TimestampTz {
            return Ok(None);
        }
        Ok(Some(self.state.settings.known_time_zone()?).filter(|zone| !zone.is_utc()))
    }

    /// It runs in a task of its own and cannot be cancelled, so it is never cut off halfway.
    pub async fn store(&mut self, copied: Copied) -> Result<()> {
        let (peer, permit) = (self.port.peer.clone(), Some(self.permit));
        self.wire.connection.enter(Stage::Working);
        let appending = tokio::spawn(async move {
            let Copied { table, rows, body_bytes, loan: _held } = copied;
            let admission = peer.admit_append(body_bytes).await?;
            peer.append_admitted(&admission, &table, rows, &Envelope { permit, ..Envelope::default() }).await
        });
        let outcome = appending.await.unwrap_or_else(|error| resume_unwind(error.into_panic()));
        self.wire.connection.enter(Stage::Waiting);
        let ack = outcome.map_err(|error| Failure::of_statement(error, "COPY"))?;
        self.warn_of_expired(ack);
        self.last_answer = Some((self.port.peer.number_of_ack(ack), "{}".into()));
        Ok(())
    }
}
