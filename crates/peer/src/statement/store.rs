//! `INSERT INTO` and `CREATE TABLE AS`: a query, and then one append of its rows.
//!
//! Nothing is visible before that append's commit, so the statement is atomic as any append is. A retry may find other rows,
//! since its query sees a later snapshot. So the statement stands in for an append's body, and tells a retry by itself.

use std::sync::Arc;

use arrow::array::RecordBatch;
use catalog::{Command, Creation, Outcome, Purged, View};
use format::V4;
use futures::TryFutureExt;
use layout::{Labels, Snapshot, Table, TableId};
use query::Report;
use sql::{Mistake, Output, Planner, Store, Tables, Target, Value};
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Answer, Options, halt};
use crate::access::Asked;
use crate::define::{name_taken, too_many_columns};
use crate::{Ack, Envelope, Error, Peer, Permit, names};

const INSERT: &str = "INSERT 0";

/// The request that brought the statement.
pub(super) struct Request<'a> {
    pub permit: Permit,
    pub text: &'a str,
    pub options: &'a Options,
    pub start: Instant,
    pub asked: Asked,
    /// What the query reads.
    pub snapshot: Snapshot,
    pub view: &'a Arc<View>,
}

impl Request<'_> {
    fn envelope(&self) -> Envelope {
        // A recovery may give up rows that the query has read.
        let last_recovery = Some(self.view.number_of_recovery());
        Envelope { permit: Some(self.permit), last_recovery, ..Envelope::default() }
    }

    /// Of the statement, its parameters, and the time zone that it reads. The catalog stores it, so the function must never change.
    fn digest(&self, zone: Option<&str>) -> u64 {
        let add = |digest: u64, text: Option<&String>| {
            text.map_or(!digest, |it| xxh3_64_with_seed(it.as_bytes(), digest))
        };
        let text = self.text.trim_matches(|end: char| end == ';' || end.is_whitespace());
        let first = xxh3_64_with_seed(text.as_bytes(), zone.map_or(0, |zone| xxh3_64(zone.as_bytes())));
        self.options.session.parameters.iter().fold(first, |digest, parameter| {
            let digest = xxh3_64(&digest.to_le_bytes());
            match &parameter.value {
                Value::Text(text) => add(digest, Some(text)),
                Value::Array(texts) => texts.iter().map(Option::as_ref).fold(digest, add),
                Value::Null | Value::Unbound => add(digest, None),
            }
        })
    }
}

impl Answer {
    /// PostgreSQL's `tag` for the statement ends in the number of rows.
    fn stored(tag: &str, ack: Ack, report: Report) -> Self {
        let command = Some(format!("{tag} {}", ack.rows).into());
        Self { command, stored: Some(ack), ..Self::rows(ack.snapshot, Output::default(), report) }
    }
}

impl Peer {
    pub(super) async fn store(&self, store: Store, request: Request<'_>) -> Result<Answer, Error> {
        match store.target.clone() {
            Target::Old { table, producer } => {
                match self.insert(&store, table.clone(), producer, &request).await {
                    Ok((ack, report)) => Ok(Answer::stored(INSERT, ack, report)),
                    Err(Error::UnknownTable(name)) if name == table.name => Err(self.why_gone(&table).await),
                    Err(error) => Err(error),
                }
            }
            Target::New { name, schema, plain, if_not_exists, retention } => {
                let table = Table { id: TableId(0), name, schema, labels: Labels::default() };
                match self
                    .create_as(
                        &store,
                        table,
                        plain,
                        Creation { asked: request.asked.at, retention },
                        &request,
                    )
                    .await
                {
                    Ok((ack, report)) => Ok(Answer::stored("SELECT", ack, report)),
                    Err(Error::Mistaken(Mistake::NameTaken, _)) if if_not_exists => {
                        Ok(Answer::done(self.0.catalog.latest().await?, "CREATE TABLE AS"))
                    }
                    Err(error) => Err(error),
                }
            }
        }
    }

    /// The first reply, if this is the retry of an `INSERT` whose query can no longer be planned.
    pub(super) async fn recall_insert(&self, request: Request<'_>) -> Result<Option<Answer>, Error> {
        let (session, text) =
            (request.options.session.clone(), script::split_as_of(request.text).0.to_owned());
        let read = move |tables: &dyn Tables| Planner::shared().target_of_insert(&session, &text, tables);
        let (target, _) = names::read_at(&self.0.host, request.view, request.snapshot, read).await;
        let Ok(Some(Target::Old { table, producer })) = target else { return Ok(None) };
        // Only a plan would tell whether it reads its zone.
        let (zone, envelope) =
            (request.options.session.time_zone(), Envelope { producer, ..request.envelope() });
        match self.recall_statement(&table, &envelope, &request, Some(zone)).await {
            Err(Error::StaleSequence { .. }) => Ok(None),
            first => Ok(first?.map(|ack| Answer::stored(INSERT, ack, Report::default()))),
        }
    }

    /// The first reply to this statement, which reads `zone`. Until version 4 was final, no digest took that in.
    async fn recall_statement(
        &self,
        table: &Arc<Table>,
        envelope: &Envelope,
        request: &Request<'_>,
        zone: Option<&str>,
    ) -> Result<Option<Ack>, Error> {
        let under = |zone| Envelope { body: Some(request.digest(zone)), ..envelope.clone() };
        match self.recall(table, &under(None)).await {
            Ok(None) | Err(Error::StaleSequence { .. }) if zone.is_some() => {
                self.recall(table, &under(zone)).await
            }
            first => first,
        }
    }

    async fn insert(
        &self,
        store: &Store,
        table: Arc<Table>,
        producer: Option<(String, u64)>,
        request: &Request<'_>,
    ) -> Result<(Ack, Report), Error> {
        if request.view.defined_since(table.id) > request.asked.at {
            return Err(Error::Overtaken);
        }
        let sequence = producer.as_ref().map(|it| it.1);
        // A retry may yet reach a peer of version 3, which knows no zones.
        let zone = store.time_zone.as_deref();
        let body = sequence.map(|_| request.digest(zone.filter(|_| request.view.gate().floor >= V4)));
        let is_by_name = request.options.once.is_none();
        let envelope = Envelope { producer, body, is_by_name, ..request.envelope() };
        match self.recall_statement(&table, &envelope, request, zone).await {
            Ok(Some(first)) => return Ok((first, Report::default())),
            // Another wording may give the same rows.
            Err(Error::StaleSequence { latest }) if Some(latest) == sequence => {}
            other => drop(other?),
        }
        // A producer's copies all get the first reply, which tells more than a spent ticket would.
        let (rows, report) = self.rows_to_store(store, request, sequence.is_none()).await?;
        Ok((self.append_in(&table, rows, &envelope).await?, report))
    }

    /// The `table` has no id yet.
    async fn create_as(
        &self,
        store: &Store,
        table: Table,
        plain: bool,
        creation: Creation,
        request: &Request<'_>,
    ) -> Result<(Ack, Report), Error> {
        let Table { name, schema, .. } = table.clone();
        if request.view.table(&name).is_some() || request.view.sql_view(&name).is_some() {
            // The catalog notes that the table was wanted: a drop that was given up must not follow.
            let (at, _) = self.change(request.asked, Command::HasRelation { name: name.clone() }).await?;
            if plain {
                self.declare_defaults(Asked { at, ..request.asked }, &name, &schema).await;
            }
            return Err(name_taken(&name));
        }
        let (rows, report) = self.rows_to_store(store, request, true).await?;
        let begin = Command::BeginTable { name, schema: Box::new(schema) };
        let (begun, Outcome::Table(id)) = self.change(request.asked, begin).await? else {
            return Err(too_many_columns());
        };
        self.0.catalog.view_at(begun, None).await?;
        let (table, envelope) =
            (Arc::new(Table { id, ..table }), Envelope { creates: Some(creation), ..request.envelope() });
        match self.append_in(&table, rows, &envelope).await {
            Ok(ack) => {
                if plain {
                    let made = Asked { at: ack.snapshot, ..request.asked };
                    self.declare_defaults(made, &table.name, &table.schema).await;
                }
                Ok((ack, report))
            }
            Err(error) => {
                // If the commit is still on its way, whichever comes first wins.
                let (peer, purge) = (self.clone(), Command::Purge { what: Purged::Table(id), seen: begun });
                let asked = Asked { at: begun, ..request.asked };
                tokio::spawn(async move { peer.change(asked, purge).await });
                Err(error)
            }
        }
    }

    async fn rows_to_store(
        &self,
        store: &Store,
        request: &Request<'_>,
        spends_ticket: bool,
    ) -> Result<(RecordBatch, Report), Error> {
        let rows = |scatter| store.rows(scatter).map_err(halt);
        let found = self.0.engine.run(request.snapshot, request.options.routing, rows).await?;
        self.check_still_wanted(request.options, request.start, spends_ticket).await.map(|()| found)
    }
}
