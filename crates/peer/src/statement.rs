//! One SQL statement, from its text to its answer.
//!
//! The snapshot is read from the catalog after the statement has arrived, so it covers everything that any
//! client was told before. Planning overlaps that read, and is done again if it saw a table that has changed.
//! A query may also run meanwhile: see [`early`].
//!
//! That read takes nine voters. With seven a query still runs, but only so that it can fail with its unreadable ranges.

mod early;
mod errands;
mod store;

use std::borrow::Cow;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use catalog::{Command, Outcome, Ticket, View};
use futures::future::{Either, MaybeDone, maybe_done, select};
use futures::{FutureExt, TryFutureExt};
use layout::Snapshot;
use query::{Halt, Report};
use sql::{Description, Output, Planner, Query, Session, SqlError, Statement, Tables};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::crowding::Admission;
use crate::define::Disposal;
use crate::{Began, Brake, Error, Peer, Permit, Role, names};

/// Statements that one peer is the root of at a time.
pub(crate) const MAX_RUNNING: usize = 256;
/// How long a query waits for nine voters before it also looks for unreadable ranges.
const WAIT_FOR_QUORUM: Duration = Duration::from_millis(500);

/// How a statement is to be answered.
pub struct Options {
    /// Answer at exactly this snapshot, and not at the latest.
    pub snapshot: Option<Snapshot>,
    /// Whether its session's queries are held at a snapshot.
    pub is_pinned: bool,
    pub timeout: Duration,
    pub routing: query::Options,
    pub session: Arc<Session>,
    /// If it is in a transaction, whose start is then the value of `now()`.
    pub began: Option<Began>,
    /// Of all requests that have this ticket, only one may change anything.
    pub once: Option<Ticket>,
    /// Whoever drops the statement's future may call it cancelled only if this has stopped it.
    pub brake: Brake,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            snapshot: None,
            is_pinned: false,
            timeout: Duration::from_secs(30),
            routing: query::Options::default(),
            session: Arc::default(),
            began: None,
            once: None,
            brake: Brake::default(),
        }
    }
}

#[derive(Debug)]
pub struct Answer {
    pub snapshot: Snapshot,
    /// For DDL, which has no output, its tag: `CREATE TABLE`, say.
    pub command: Option<Cow<'static, str>>,
    /// Of a statement that has stored rows.
    pub stored: Option<crate::Ack>,
    pub output: Output,
    pub stats: Stats,
    /// Whether it only lists tables or columns, as drivers do between the statements of their users.
    pub reads_only_catalog: bool,
    /// Whether it is DDL with `IF NOT EXISTS`, and had nothing to do.
    pub found_in_place: bool,
}

#[derive(Debug, Default)]
pub struct Stats {
    pub elapsed: Duration,
    pub routes: Vec<&'static str>,
    pub rows_by_route: Vec<(&'static str, u64)>,
    pub peers_asked: u64,
    pub network_bytes: u64,
    /// Who replied, and whose replies were used.
    pub report: Report,
}

impl Answer {
    fn done(snapshot: Snapshot, command: &'static str) -> Self {
        Self {
            snapshot,
            command: Some(command.into()),
            stored: None,
            output: Output::default(),
            stats: Stats::default(),
            reads_only_catalog: false,
            found_in_place: false,
        }
    }

    fn rows(snapshot: Snapshot, output: Output, report: Report) -> Self {
        let stats = Stats {
            elapsed: Duration::ZERO,
            routes: report.routes().into_iter().map(|route| route.name()).collect(),
            rows_by_route: report
                .routes()
                .into_iter()
                .map(|route| (route.name(), report.rows(route)))
                .collect(),
            peers_asked: report.peers_asked,
            network_bytes: report.network_bytes,
            report,
        };
        Self {
            snapshot,
            command: None,
            stored: None,
            output,
            stats,
            reads_only_catalog: false,
            found_in_place: false,
        }
    }
}

/// What the voters and the arbiters have said since a statement arrived. Its token holds in `view`.
struct Confirmed {
    told_first: Snapshot,
    /// See [`Peer::with_all_definitions`].
    latest: Snapshot,
    view: Arc<View>,
}

type Planned = (Result<Statement, SqlError>, names::Told);

fn halt(error: SqlError) -> Halt<Error> {
    match error {
        SqlError::Aborted => Halt::Aborted,
        error => Halt::Failed(error.into()),
    }
}

fn lacks_time(planning: Pin<&mut MaybeDone<impl Future<Output = Planned>>>) -> bool {
    matches!(planning.output_mut(), Some((Err(SqlError::TimeUnknown), _)))
}

async fn output_of<F: Future>(mut future: Pin<&mut MaybeDone<F>>) -> F::Output {
    (&mut future).await;
    future.take_output().expect("it is taken only here")
}

impl Peer {
    /// Dropping the future stops the query on every peer.
    pub async fn sql(&self, permit: Permit, text: &str, mut options: Options) -> Result<Answer, Error> {
        options.routing.token = permit.tag();
        let (start, text, admission) = (Instant::now(), Arc::<str>::from(text), &Admission::new());
        let answering =
            timeout(options.timeout, self.answer(permit, text.clone(), &options, start, admission))
                .map(|done| done.unwrap_or(Err(Error::Timeout)));
        let answer = self.killable(permit, text, &options.brake, admission, answering).await;
        self.0.metrics.statements.record(&answer, start.elapsed());
        let answer = answer.map_err(|error| error.with_numbers(&self.0.catalog.view()))?;
        Ok(Answer { stats: Stats { elapsed: start.elapsed(), ..answer.stats }, ..answer })
    }

    /// The types of a statement's parameters and columns. Nothing is run.
    pub async fn describe(&self, permit: Permit, text: &str, options: Options) -> Result<Description, Error> {
        permit.require(Role::Read)?;
        let _running = self.0.statements.try_acquire().map_err(|_| Error::Overloaded)?;
        let (text, session, now) = (Arc::<str>::from(text), options.session, self.0.host.wall_clock());
        let describe =
            move |tables: &dyn Tables| Planner::shared().describe(&session, &text, tables, Some(now));
        let describe_in = async |view: Arc<View>| {
            self.confirm(permit)?;
            let snapshot = options.snapshot.unwrap_or(view.snapshot());
            Ok(names::read_at(&self.0.host, &view, snapshot, describe.clone()).await.0?)
        };
        // Drivers ask this first, so it must let a query get as far as its ranges. But a refusal is final, and must be sure.
        let describing = async {
            let view = self.perhaps_fresh_view().await?;
            let described = describe_in(view.clone()).await;
            if described.is_ok() {
                return described;
            }
            let fresh = self.fresh_view().await?;
            if fresh.snapshot() == view.snapshot() { described } else { describe_in(fresh).await }
        };
        timeout(options.timeout, describing).await.unwrap_or(Err(Error::Timeout))
    }

    /// A query that outlasts its snapshot's rows begins again at a newer one, unless it asked for that one.
    async fn answer(
        &self,
        permit: Permit,
        text: Arc<str>,
        options: &Options,
        start: Instant,
        admission: &Admission,
    ) -> Result<Answer, Error> {
        let began = options.began.clone().unwrap_or_else(Began::now);
        let mut now = began.known_time();
        loop {
            match self.attempt(permit, text.clone(), options, start, admission, now).await {
                Err(Error::Expired(_) | Error::LostSnapshot(_) | Error::ListForgotten { .. })
                    if options.snapshot.is_none() => {}
                Err(error) => return Err(error),
                Ok(None) => now = Some(self.time_of(&began).await?),
                Ok(Some(answer)) => return Ok(answer),
            }
        }
    }

    /// `None`, with nothing done, if the statement reads the time and `now` is not given.
    async fn attempt(
        &self,
        permit: Permit,
        text: Arc<str>,
        options: &Options,
        start: Instant,
        admission: &Admission,
        now: Option<SystemTime>,
    ) -> Result<Option<Answer>, Error> {
        let Options { snapshot: at, routing, ref session, .. } = *options;
        permit.require(Role::Read)?;
        let _running = self.0.statements.try_acquire().map_err(|_| Error::Overloaded)?;
        let (host, session) = (&self.0.host, session.clone());
        let (planned, as_of) = script::split_as_of(&text);
        let planned = if as_of.is_some() { planned.into() } else { text.clone() };
        let plan = move |tables: &dyn Tables| Planner::shared().plan_in(&session, &planned, tables, now);
        // Neither way runs the statement before it has its plan, so that is where it waits for room.
        let ahead = names::read_ahead(host, self.0.catalog.view(), plan.clone());
        let mut planning = pin!(maybe_done(async {
            let planned = ahead.await;
            admission.wait().await;
            planned
        }));
        let (tell, preview) = oneshot::channel();
        let mut confirming = pin!(maybe_done(self.read_confirmed(permit, plan.clone(), options, tell)));
        let early = self.answer_early(permit, options, preview, planning.as_mut(), confirming.as_mut());
        if let Some(answer) = Box::pin(early).await {
            return answer.map(Some);
        }
        if lacks_time(planning.as_mut()) {
            return Ok(None);
        }
        let Confirmed { told_first, latest, view } = output_of(confirming).await?;
        let snapshot = at.unwrap_or(latest);
        let (mut statement, mut told) = output_of(planning).await;
        if !told.holds_in(&view, snapshot) {
            (statement, told) = names::read_at(host, &view, snapshot, plan).await;
        }
        if matches!(statement, Err(SqlError::TimeUnknown)) {
            return Ok(None);
        }
        if snapshot > latest {
            return Err(Error::UnknownSnapshot { asked: snapshot.0, latest: latest.0 });
        }
        if view.has_lost(snapshot) {
            return Err(Error::LostSnapshot(snapshot.0));
        }
        told.check_dates(&view, snapshot)?;
        let may_change = permit.require(Role::Admin).is_ok() && at.is_none();
        let request =
            |asked| store::Request { permit, text: &text, options, start, asked, snapshot, view: &view };
        let mut statement = match statement {
            Err(error) if may_change => {
                let first = Box::pin(self.recall_insert(request(permit.asked_at(told_first)))).await?;
                return first.map(Some).ok_or(error.into());
            }
            statement => statement?,
        };
        let as_of = as_of.map(|number| crate::numbers::numbered(&view, number)).transpose()?;
        let date = as_of.into_iter().chain(options.once.map(|ticket| ticket.after)).min();
        // A snapshot that is still to come would name whatever there is by then.
        if let Some(date) = date.filter(|&date| date > latest) {
            return Err(Error::UnknownSnapshot { asked: date.0, latest: latest.0 });
        }
        let asked = permit.asked_at(match date {
            Some(date) => date.min(told_first),
            None if may_change && !statement.only_reads() => self.date_of(permit, told_first).await,
            None => told_first,
        });
        if may_change && date.is_none() {
            Box::pin(self.make_harmless(&mut statement, asked, &view, latest)).await?;
        }
        let found_in_place = crate::define::is_in_place(&statement, &view);
        let ending = crate::define::Ending::of(date.is_some(), &view);
        let answer = match statement {
            Statement::Query(query) => {
                let reads_only_catalog = told.listed_tables && !query.reads_tables();
                let (output, report) = self.run_query(query, snapshot, routing).await?;
                Ok(Answer { reads_only_catalog, ..Answer::rows(snapshot, output, report) })
            }
            Statement::Explain { analyze, query, later } => {
                let (mut text, mut report) =
                    (self.explain((query.clone(), later), view, latest).await, Report::default());
                if analyze {
                    report = self.run_query(query, snapshot, routing).await?.1;
                    text = format!("{}\n{report}", text.trim_end());
                }
                Ok(Answer::rows(snapshot, Output::text("plan", &text), report))
            }
            Statement::ShowCreate(name) => {
                let output = self.show_create(name, view, options.session.clone()).await?;
                Ok(Answer { reads_only_catalog: true, ..Answer::rows(snapshot, output, Report::default()) })
            }
            Statement::ShowTexts { name, offset } => {
                let output = Box::pin(self.show_texts(&view, name, offset, &options.session)).await?;
                Ok(Answer { reads_only_catalog: true, ..Answer::rows(snapshot, output, Report::default()) })
            }
            _ if permit.require(Role::Admin).is_err() => Err(Error::Forbidden),
            _ if at.is_some() => {
                Err(Error::BadRequest("only a query can name a snapshot; leave it out".into()))
            }
            Statement::Store(store) if options.is_pinned && store.reads_tables() => Err(Error::Unsupported(
                "only the latest snapshot's answer can be stored; RESET shardcount.snapshot, or end the transaction".into(),
            )),
            Statement::Store(store) => Box::pin(self.store(store, request(asked))).await,
            _ if let Err(error) = self.check_still_wanted(options, start, true).await => Err(error),
            Statement::CreateTable { name, schema, plain, if_not_exists } => Ok(Answer::done(
                self.create_table(asked, name, schema, plain, if_not_exists).await?,
                "CREATE TABLE",
            )),
            Statement::DropTable { name, if_exists, cascade, purge } => Ok(Answer::done(
                self.drop_table(asked, &view, name, if_exists, cascade, Disposal::of(purge, date.is_some())).await?,
                "DROP TABLE",
            )),
            Statement::Trash(order) => {
                let tag = order.tag();
                Ok(Answer::done(self.tend_trash(asked, &view, order).await?, tag))
            }
            Statement::CreateView { view, or_replace } => {
                Ok(Answer::done(self.create_view(asked, view, or_replace, ending).await?, "CREATE VIEW"))
            }
            Statement::DropView { name, if_exists, cascade } => {
                Ok(Answer::done(self.drop_view(asked, &view, name, if_exists, cascade, ending).await?, "DROP VIEW"))
            }
            Statement::AlterTable { name, if_exists, change } => Ok(Answer::done(
                self.alter_table(asked, &view, name, if_exists, change).await?,
                "ALTER TABLE",
            )),
            Statement::CreateRollup { name, job, if_not_exists } => Ok(Answer::done(
                self.create_rollup(asked, &view, name, &job, if_not_exists).await?,
                "CREATE ROLLUP",
            )),
            Statement::DropRollup { name, if_exists } => {
                Ok(Answer::done(self.drop_rollup(asked, &view, &name, if_exists, ending).await?, "DROP ROLLUP"))
            }
        };
        answer.map(|answer| Some(Answer { found_in_place, ..answer }))
    }

    async fn read_confirmed(
        &self,
        permit: Permit,
        plan: impl names::Read<Statement>,
        options: &Options,
        preview: oneshot::Sender<Snapshot>,
    ) -> Result<Confirmed, Error> {
        let unreadable = Box::pin(self.find_unreadable(permit, plan, options));
        let latest = self.0.catalog.latest_with_preview(|early| _ = preview.send(early));
        let told_first = match select(pin!(latest), unreadable).await {
            Either::Left((Ok(latest), _)) => latest,
            Either::Left((Err(error), unreadable)) => return Err(unreadable.await.unwrap_or(error.into())),
            Either::Right((Some(error), _)) => return Err(error),
            Either::Right((None, latest)) => latest.await?,
        };
        let view = self.0.catalog.view_at(told_first, None).await?;
        self.confirm(permit)?;
        let latest = self.with_all_definitions(&view, told_first).await?;
        Ok(Confirmed { told_first, latest, view })
    }

    /// Just before a change, which cannot be stopped from here on. After a pause that may come before the time limit is
    /// noticed, and `asked` may have been read since.
    async fn check_still_wanted(
        &self,
        options: &Options,
        start: Instant,
        spends_ticket: bool,
    ) -> Result<(), Error> {
        if start.elapsed() >= options.timeout {
            return Err(Error::Timeout);
        }
        if !self.is_first(options.once.filter(|_| spends_ticket)).await? {
            return Err(Error::SentBefore);
        }
        options.brake.give_up()
    }

    /// Whether no other request has shown this ticket.
    async fn is_first(&self, ticket: Option<Ticket>) -> Result<bool, Error> {
        let Some(ticket) = ticket else { return Ok(true) };
        let lot = self.0.host.random();
        Ok(self.0.catalog.propose(Command::Redeem { ticket, lot }).await?.1 == Outcome::Redeemed(lot))
    }

    /// Five lost peers may all be voters, and a query must name the ranges that it cannot read. So this runs it at a snapshot
    /// that may be behind, and gives that error and nothing else.
    async fn find_unreadable(
        &self,
        permit: Permit,
        plan: impl names::Read<Statement>,
        options: &Options,
    ) -> Option<Error> {
        self.0.net.outlast(WAIT_FOR_QUORUM).await;
        let view = self.perhaps_fresh_view().await.ok()?;
        self.confirm(permit).ok()?;
        let snapshot = options.snapshot.unwrap_or(view.snapshot());
        if snapshot > view.snapshot() || view.has_lost(snapshot) {
            return None;
        }
        let (statement, told) = names::read_at(&self.0.host, &view, snapshot, plan).await;
        told.check_dates(&view, snapshot).ok()?;
        let (Statement::Query(query) | Statement::Explain { analyze: true, query, .. }) = statement.ok()?
        else {
            return None;
        };
        let error = self.run_query(query, snapshot, options.routing).await.err()?;
        matches!(error, Error::RangeUnavailable(_)).then_some(error)
    }

    /// Answers `query` over exactly the appends that `snapshot` contains.
    pub(crate) async fn run_query(
        &self,
        query: Query,
        snapshot: Snapshot,
        routing: query::Options,
    ) -> Result<(Output, Report), Error> {
        self.0.engine.run(snapshot, routing, |scatter| query.run(scatter).map_err(halt)).await
    }

    /// The view may have a table that was made after `latest` was read. The snapshot then moves on to have it too, once the
    /// voters have confirmed that one: no later statement may get an earlier snapshot.
    async fn with_all_definitions(&self, view: &View, latest: Snapshot) -> Result<Snapshot, Error> {
        let (needed, mut confirmed) = (view.all_defined_since(), latest);
        while confirmed < needed {
            confirmed = self.0.catalog.latest().await?;
        }
        Ok(latest.max(needed))
    }
}

#[cfg(test)]
mod tests;
