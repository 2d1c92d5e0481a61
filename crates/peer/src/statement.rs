//! One SQL statement, from its text to its answer.
//!
//! The snapshot is read from the catalog after the statement has arrived, so it covers everything that any
//! client was told before. Planning overlaps that read, and is done again if it saw a table that has changed.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use futures::FutureExt;
use host::Priority;
use layout::{Snapshot, SqlView, Table};
use query::Report;
use sql::{Description, Output, Planner, Session, SqlError, Statement, Tables};
use tokio::time::{Instant, timeout};

use crate::{Error, Peer, Permit, Role};

/// Statements that one peer is the root of at a time.
pub(crate) const MAX_RUNNING: usize = 256;

/// How a statement is to be answered.
pub struct Options {
    /// Answer at exactly this snapshot, and not at the latest.
    pub snapshot: Option<Snapshot>,
    pub timeout: Duration,
    pub routing: query::Options,
    pub session: Arc<Session>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            snapshot: None,
            timeout: Duration::from_secs(30),
            routing: query::Options::default(),
            session: Arc::default(),
        }
    }
}

#[derive(Debug)]
pub struct Answer {
    pub snapshot: Snapshot,
    /// For DDL, which has no output, its tag: `CREATE TABLE`, say.
    pub command: Option<&'static str>,
    pub output: Output,
    pub stats: Stats,
    /// Whether it only lists tables or columns, as drivers do between the statements of their users.
    pub reads_only_catalog: bool,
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
            command: Some(command),
            output: Output::default(),
            stats: Stats::default(),
            reads_only_catalog: false,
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
        Self { snapshot, command: None, output, stats, reads_only_catalog: false }
    }
}

/// What the planner was told while it made a plan.
#[derive(Default)]
struct Told {
    tables: Vec<(String, Option<Arc<Table>>)>,
    views: Vec<(String, Option<Arc<SqlView>>)>,
    listed_tables: bool,
    asked_snapshot: bool,
}

impl Told {
    fn holds_in(&self, view: &View) -> bool {
        let id = |table: &Arc<Table>| (table.id, table.schema.altered());
        let is_same =
            |(name, table): &(String, Option<_>)| view.table(name).map(id) == table.as_ref().map(id);
        let has_same_views = self.views.iter().all(|(name, told)| view.sql_view(name) == told.as_ref());
        has_same_views && !self.listed_tables && !self.asked_snapshot && self.tables.iter().all(is_same)
    }
}

/// A view as the planner sees it.
struct Noting {
    view: Arc<View>,
    snapshot: Option<Snapshot>,
    told: RefCell<Told>,
}

impl Tables for Noting {
    fn table(&self, name: &str) -> Option<Arc<Table>> {
        let table = self.view.table(name).cloned();
        self.told.borrow_mut().tables.push((name.to_owned(), table.clone()));
        table
    }

    fn all(&self) -> Vec<Arc<Table>> {
        self.told.borrow_mut().listed_tables = true;
        self.view.tables().cloned().collect()
    }

    fn view(&self, name: &str) -> Option<Arc<SqlView>> {
        let view = self.view.sql_view(name).cloned();
        self.told.borrow_mut().views.push((name.to_owned(), view.clone()));
        view
    }

    fn all_views(&self) -> Vec<Arc<SqlView>> {
        self.told.borrow_mut().listed_tables = true;
        self.view.sql_views().cloned().collect()
    }

    fn snapshot(&self) -> Option<Snapshot> {
        self.told.borrow_mut().asked_snapshot = true;
        self.snapshot
    }
}

impl Peer {
    /// Dropping the future stops the query on every peer.
    pub async fn sql(&self, permit: Permit, text: &str, options: Options) -> Result<Answer, Error> {
        let (start, text) = (Instant::now(), Arc::<str>::from(text));
        let answering = timeout(options.timeout, self.answer(permit, text.clone(), &options));
        let answer =
            self.killable(permit, text, answering.map(|done| done.unwrap_or(Err(Error::Timeout)))).await;
        self.0.metrics.statements.record(&answer, start.elapsed());
        answer.map(|answer| Answer { stats: Stats { elapsed: start.elapsed(), ..answer.stats }, ..answer })
    }

    /// The types of a statement's parameters and columns. Nothing is run.
    pub async fn describe(&self, permit: Permit, text: &str, options: Options) -> Result<Description, Error> {
        permit.require(Role::Read)?;
        let _running = self.0.statements.try_acquire().map_err(|_| Error::Overloaded)?;
        let (text, session, now) = (text.to_owned(), options.session, self.0.host.wall_clock());
        let describing = async {
            let view = self.fresh_view().await?;
            self.confirm(permit)?;
            let tables = Noting { view, snapshot: None, told: RefCell::default() };
            let describe = move || Planner::shared().describe(&session, &text, &tables, now);
            Ok(self.0.host.compute(Priority::Urgent, describe).await?)
        };
        timeout(options.timeout, describing).await.unwrap_or(Err(Error::Timeout))
    }

    /// A query that outlasts its snapshot's rows begins again at a newer one, unless it asked for that one.
    async fn answer(&self, permit: Permit, text: Arc<str>, options: &Options) -> Result<Answer, Error> {
        loop {
            match self.attempt(permit, text.clone(), options).await {
                Err(Error::Expired(_) | Error::LostSnapshot(_)) if options.snapshot.is_none() => {}
                outcome => return outcome,
            }
        }
    }

    async fn attempt(&self, permit: Permit, text: Arc<str>, options: &Options) -> Result<Answer, Error> {
        let Options { snapshot: at, routing, ref session, .. } = *options;
        permit.require(Role::Read)?;
        let _running = self.0.statements.try_acquire().map_err(|_| Error::Overloaded)?;
        let planning = self.plan(text.clone(), session.clone(), self.0.catalog.view(), None);
        let latest = self.0.catalog.latest().await?;
        let view = self.0.catalog.view_at(latest, None).await?;
        self.confirm(permit)?;
        let snapshot = at.unwrap_or(latest);
        let (mut statement, mut told) = planning.await;
        if !told.holds_in(&view) {
            (statement, told) = self.plan(text, session.clone(), view.clone(), Some(snapshot)).await;
        }
        let statement = statement?;
        if snapshot > latest {
            return Err(Error::UnknownSnapshot { asked: snapshot.0, latest: latest.0 });
        }
        if view.has_lost(snapshot) {
            return Err(Error::LostSnapshot(snapshot.0));
        }
        match statement {
            Statement::Query(query) => {
                let reads_only_catalog = told.listed_tables && !query.reads_tables();
                let (output, report) = self.0.engine.run(query, snapshot, routing).await?;
                Ok(Answer { reads_only_catalog, ..Answer::rows(snapshot, output, report) })
            }
            Statement::Explain { analyze, query } => {
                let (mut text, mut report) = (self.explain(query.clone(), view).await, Report::default());
                if analyze {
                    report = self.0.engine.run(query, snapshot, routing).await?.1;
                    text = format!("{}\n{report}", text.trim_end());
                }
                Ok(Answer::rows(snapshot, Output::text("plan", &text), report))
            }
            _ if permit.require(Role::Admin).is_err() => Err(Error::Forbidden),
            _ if at.is_some() => {
                Err(Error::BadRequest("only a query can name a snapshot; leave it out".into()))
            }
            Statement::CreateTable { name, schema, plain, if_not_exists } => {
                Ok(Answer::done(self.create_table(name, schema, plain, if_not_exists).await?, "CREATE TABLE"))
            }
            Statement::DropTable { name, if_exists, cascade } => {
                Ok(Answer::done(self.drop_table(&view, name, if_exists, cascade).await?, "DROP TABLE"))
            }
            Statement::CreateView { view, or_replace } => {
                Ok(Answer::done(self.create_view(view, or_replace).await?, "CREATE VIEW"))
            }
            Statement::DropView { name, if_exists, cascade } => {
                Ok(Answer::done(self.drop_view(&view, name, if_exists, cascade).await?, "DROP VIEW"))
            }
            Statement::AlterTable { name, if_exists, change } => {
                Ok(Answer::done(self.alter_table(&view, name, if_exists, change).await?, "ALTER TABLE"))
            }
            Statement::CreateRollup { name, job, if_not_exists } => {
                Ok(Answer::done(self.create_rollup(&view, name, &job, if_not_exists).await?, "CREATE ROLLUP"))
            }
            Statement::DropRollup { name, if_exists } => {
                Ok(Answer::done(self.drop_rollup(&view, &name, if_exists).await?, "DROP ROLLUP"))
            }
        }
    }

    /// On the compute pool, whose stacks are large, and where a slow plan holds up no ping.
    fn plan(
        &self,
        text: Arc<str>,
        session: Arc<Session>,
        view: Arc<View>,
        snapshot: Option<Snapshot>,
    ) -> impl Future<Output = (Result<Statement, SqlError>, Told)> + use<> {
        let now = self.0.host.wall_clock();
        self.0.host.compute(Priority::Urgent, move || {
            let tables = Noting { view, snapshot, told: RefCell::default() };
            (Planner::shared().plan_in(&session, &text, &tables, now), tables.told.take())
        })
    }
}
