//! From a statement's text to something that can run.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aggregate::Job;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{EmptyRelation, FetchType, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use format::{Gate, V5, Version};
use layout::{Schema, SqlView, Table, Type};

use crate::above::Above;
use crate::algebra::Names;
use crate::bind::{Binder, Nesting, Unbound};
use crate::context::Context;
use crate::store::Destination;
use crate::syntax::times_with_offsets;
use crate::syntax::{NewView, Parsed, parse};
use crate::typing::{Budget, StatementZone, is_address};
use crate::{Description, Output, Query, Session, SqlError, TimeZone, cut, gate, output};

/// In microseconds: 400 days, and one of each smaller unit, so that every field of a time changes.
const MUCH_LATER: i64 = 400 * expr::DAY + 3_661_001_001;

/// The tables that a statement may name.
pub trait Tables {
    fn table(&self, name: &str) -> Option<Arc<Table>>;

    /// The columns that a look-up table has got since this version of it was replaced. They follow its own, and are NULL.
    fn later_columns(&self, _table: &Table) -> &[layout::Column] {
        &[]
    }

    /// How many of a table's last columns, the later ones counted, the statement's own text does not see.
    fn hidden_columns(&self, _table: &Table) -> usize {
        0
    }

    /// The id by which views know a table. That of a look-up table which has been replaced is its heir's.
    fn id_in_views(&self, table: &Table) -> layout::TableId {
        table.id
    }

    /// What `pg_catalog` lists: each table, with so many of its columns.
    fn all(&self) -> Vec<(Arc<Table>, usize)> {
        Vec::new()
    }

    fn view(&self, _name: &str) -> Option<Arc<SqlView>> {
        None
    }

    fn all_views(&self) -> Vec<Arc<SqlView>> {
        Vec::new()
    }

    /// The value of `current_snapshot()`, if it is known yet.
    fn snapshot(&self) -> Option<u64> {
        None
    }

    /// The versions that the cluster has agreed on.
    fn gate(&self) -> Gate {
        Gate::at(V5)
    }
}

impl<F: Fn(&str) -> Option<Arc<Table>>> Tables for F {
    fn table(&self, name: &str) -> Option<Arc<Table>> {
        self(name)
    }
}

#[derive(Clone, Debug)]
pub enum Statement {
    /// It is `plain` if it is a log that declares neither families nor an index.
    CreateTable {
        name: String,
        schema: Schema,
        plain: bool,
        if_not_exists: bool,
    },
    DropTable {
        name: String,
        if_exists: bool,
        cascade: bool,
        /// Whether it passes the trash by.
        purge: bool,
    },
    Trash(crate::TrashOrder),
    /// It has no id yet.
    CreateView {
        view: SqlView,
        or_replace: bool,
    },
    DropView {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    AlterTable {
        name: String,
        if_exists: bool,
        change: Alteration,
    },
    CreateRollup {
        name: String,
        job: Job,
        if_not_exists: bool,
    },
    DropRollup {
        name: String,
        if_exists: bool,
    },
    /// Of the table or view with this name.
    ShowCreate(String),
    /// Those in the trash, of one name or of all.
    ShowTexts {
        name: Option<String>,
        offset: u64,
    },
    Store(crate::Store),
    Query(Query),
    Explain {
        /// The same query with another `now()`, which shows what depends on that.
        later: Option<Query>,
        analyze: bool,
        query: Query,
    },
}

impl Statement {
    pub fn only_reads(&self) -> bool {
        matches!(self, Self::Query(_) | Self::Explain { .. } | Self::ShowCreate(_) | Self::ShowTexts { .. })
    }

    /// The query that it has.
    pub(crate) fn into_query(self) -> Option<Query> {
        match self {
            Self::Query(query) | Self::Explain { query, .. } => Some(query),
            Self::Store(store) => Some(store.query),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Alteration {
    /// How long rows are kept, or `None` for ever.
    Retention(Option<Duration>),
    AddColumn {
        column: NewColumn,
        if_not_exists: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct NewColumn {
    pub name: String,
    pub ty: Type,
    /// A column whose family it should join.
    pub beside: Option<String>,
}

/// What is spent and noted while one text is bound.
struct Binding {
    budget: Budget,
    names: Names,
    zone: StatementZone,
}

impl Binding {
    fn new(zone: &str) -> Self {
        Self { budget: Budget::new(), names: Names::for_binding(), zone: StatementZone::new(zone) }
    }
}

/// Holds functions and settings, and nothing of any table or query.
pub struct Planner {
    pub(crate) above: Above,
}

impl Planner {
    /// Built on first use, so that a peer that nobody asks does not pay for it.
    pub fn shared() -> &'static Self {
        static SHARED: LazyLock<Planner> = LazyLock::new(|| Planner { above: Above::new() });
        &SHARED
    }

    /// `now` is the value of `now()` throughout the statement.
    pub fn plan(&self, text: &str, tables: &dyn Tables, now: SystemTime) -> Result<Statement, SqlError> {
        self.plan_in(&Session::default(), text, tables, Some(now))
    }

    /// Without `now`, a statement that reads the time is [`SqlError::TimeUnknown`].
    pub fn plan_in(
        &self,
        session: &Session,
        text: &str,
        tables: &dyn Tables,
        now: Option<SystemTime>,
    ) -> Result<Statement, SqlError> {
        let (binding, Gate { active, floor }) = (Binding::new(session.time_zone()), tables.gate());
        let binder = self.binder(session, tables, now, &binding, None);
        let statement = match parse(text, tables, session)?.0 {
            Parsed::Ddl(statement) => statement,
            Parsed::Rollup { name, if_not_exists, zone, query } => {
                let zone = zone.map(|zone| StatementZone::new(zone.shown()));
                let binder = Binder { zone: zone.as_ref().unwrap_or(&binding.zone), ..binder };
                let job = Self::query(binder, query, &[], floor)?.sole_job()?;
                Statement::CreateRollup { name, job, if_not_exists }
            }
            Parsed::View { view, or_replace } => {
                Statement::CreateView { view: self.view(view, or_replace, session, tables, now)?, or_replace }
            }
            Parsed::Store { into, query } => {
                let query =
                    Self::query(binder, query, &into.types(tables), active)?.written_as(text, session, now);
                let zone = binding.zone.if_read().map(String::from);
                Statement::Store(crate::Store::new(into, query, tables, session, zone)?)
            }
            Parsed::Query(query) => {
                Statement::Query(Self::query(binder, query, &[], active)?.written_as(text, session, now))
            }
            Parsed::Explain { analyze, query } => {
                let at = |then| {
                    let binding = Binding::new(session.time_zone());
                    let binder =
                        Binder { now: Some(then), ..self.binder(session, tables, now, &binding, None) };
                    Self::query(binder, query.clone(), &[], active).ok()
                };
                let later = binder.now.and_then(|now| at(now + MUCH_LATER));
                let query = Self::query(binder, query, &[], active)?.written_as(text, session, now);
                Statement::Explain { analyze, query, later }
            }
        };
        gate::check_definition(&statement, floor).map(|()| statement)
    }

    fn view(
        &self,
        written: NewView,
        or_replace: bool,
        session: &Session,
        tables: &dyn Tables,
        now: Option<SystemTime>,
    ) -> Result<SqlView, SqlError> {
        gate::check_view(&written.query, tables.gate().floor)?;
        let binding = Binding::new(written.zone.as_ref().map_or(session.time_zone(), TimeZone::shown));
        let (mut view, plan) = self.binder(session, tables, now, &binding, None).define_view(written)?;
        crate::system::check_new_name(&view.name)?;
        gate::check_functions(&plan, tables.gate().floor)?;
        gate::name_types(&mut view, tables.gate().floor);
        if let Some(old) = tables.view(&view.name).filter(|_| or_replace) {
            self.binder(session, tables, now, &Binding::new("UTC"), None)
                .check_replacement(&old, &mut view, &plan)?;
        }
        // A view may stand for raw rows. Whoever reads it must then aggregate them.
        match cut::cut(plan, &binding.budget).map_err(SqlError::from) {
            Ok(_) | Err(SqlError::RawRows(_)) => Ok(view),
            Err(error) => Err(error),
        }
    }

    /// Whether a query means one thing in UTC and another elsewhere.
    pub(crate) fn reads_zone(&self, text: &str, tables: &dyn Tables) -> bool {
        let (session, elsewhere) = (Session::default(), Binding::new("Asia/Kathmandu"));
        if let Ok((Parsed::Query(query), _)) = parse(text, tables, &session) {
            // What was read before an error counts too.
            _ = self.binder(&session, tables, None, &elsewhere, None).statement(*query, &[]);
        }
        elsewhere.zone.if_read().is_some()
    }

    /// The table and the producer of an `INSERT`, even if its query can no longer be planned. They tell a retry.
    pub fn target_of_insert(
        &self,
        session: &Session,
        text: &str,
        tables: &dyn Tables,
    ) -> Result<Option<crate::Target>, SqlError> {
        match parse(text, tables, session)?.0 {
            Parsed::Store { into: Destination::Old(insertion), .. } => insertion.target(tables).map(Some),
            _ => Ok(None),
        }
    }

    /// Binds a statement whose parameters have no values yet. It may still be refused once they have.
    pub fn describe(
        &self,
        session: &Session,
        text: &str,
        tables: &dyn Tables,
        now: Option<SystemTime>,
    ) -> Result<Description, SqlError> {
        let (parsed, arrays) = parse(text, tables, session)?;
        let shown = match parsed {
            Parsed::Ddl(Statement::ShowCreate(_)) => Some(Output::statements(&[])),
            Parsed::Ddl(Statement::ShowTexts { .. }) => Some(Output::ended_texts(Vec::new())),
            _ => None,
        };
        if let Some(shown) = shown {
            return Ok(Description { columns: Some(shown.columns), ..Description::default() });
        }
        let is_explained = matches!(parsed, Parsed::Explain { .. });
        let filling = if let Parsed::Store { into, .. } = &parsed { into.types(tables) } else { Vec::new() };
        let may_be_a_retry =
            matches!(&parsed, Parsed::Store { into: Destination::Old(it), .. } if it.producer.is_some());
        let gives_rows = !matches!(parsed, Parsed::Store { .. });
        let (Parsed::Query(query) | Parsed::Explain { query, .. } | Parsed::Store { query, .. }) = parsed
        else {
            return Ok(Description::default());
        };
        let bind = |query, unbound: &Unbound| {
            let binding = Binding::new(session.time_zone());
            self.binder(session, tables, now, &binding, Some(unbound)).statement(query, &filling)
        };
        let mut unbound = Unbound::default();
        // Parsing it again is rare, where a copy would always take as much memory again.
        let bind_again = |unbound: &Unbound| match parse(text, tables, session)?.0 {
            Parsed::Query(query) | Parsed::Explain { query, .. } | Parsed::Store { query, .. } => {
                bind(*query, unbound).map_err(SqlError::from)
            }
            _ => unreachable!("it is the same text"),
        };
        let mut plan = bind(*query, &unbound).map_err(SqlError::from);
        if let (Err(_), Some(deferring)) = (&plan, unbound.deferring_shifts()) {
            unbound = deferring;
            plan = bind_again(&unbound);
        }
        let mut plan = match plan {
            // Only its run tells whether it gets this error or its first reply.
            Err(_) if may_be_a_retry => return Ok(Description::default()),
            plan => plan?,
        };
        if let Some(corrected) = unbound.corrected() {
            unbound = corrected;
            plan = bind_again(&unbound)?;
        }
        let columns = match is_explained {
            true => Output::text("plan", "").columns,
            false => output::columns(plan.schema(), vec![None; plan.schema().fields().len()]),
        };
        let name = |(place, ty)| {
            let name = match ty {
                DataType::Interval(_) => "INTERVAL".into(),
                DataType::Time64(_) => "TIME".into(),
                _ if is_address(&ty) => "INET".into(),
                _ => output::sql_name(&ty),
            };
            (place, if arrays.contains(&place) { name + "[]" } else { name })
        };
        let left_to_columns = unbound.type_by_columns();
        Ok(Description {
            parameters: unbound.types.take().into_iter().map(name).collect(),
            left_to_columns,
            columns: gives_rows.then_some(columns),
        })
    }

    fn query(
        binder: Binder,
        query: Box<ast::Query>,
        filling: &[Option<(String, Type)>],
        version: Version,
    ) -> Result<Query, SqlError> {
        let plan = binder.statement(*query, filling)?;
        gate::check_functions(&plan, version)?;
        // Tools learn a table's columns by asking for none of its rows.
        let schema = has_no_rows(&plan).then(|| plan.schema().clone());
        Query::new(match (cut::cut(plan, binder.budget).map_err(SqlError::from), schema) {
            (Err(SqlError::RawRows(_)), Some(schema)) => {
                LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema })
            }
            (cut, _) => cut?,
        })
    }

    fn binder<'a>(
        &'a self,
        session: &'a Session,
        tables: &'a dyn Tables,
        now: Option<SystemTime>,
        Binding { budget, names, zone }: &'a Binding,
        unbound: Option<&'a Unbound>,
    ) -> Binder<'a> {
        let context = Context { state: &self.above.state, tables };
        let micros = |now: SystemTime| now.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_micros() as i64);
        let now = now.map(micros);
        let times_with_offsets = session.parameters.iter().flat_map(times_with_offsets).collect();
        Binder {
            context,
            now,
            zone,
            budget,
            names,
            unbound,
            session,
            times_with_offsets,
            nesting: Nesting::default(),
        }
    }
}

/// Whether a `LIMIT 0`, or a test that is always false, lets no row out.
fn has_no_rows(plan: &LogicalPlan) -> bool {
    let lets_none_out = match plan {
        LogicalPlan::Limit(limit) => matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(0)))),
        LogicalPlan::Filter(filter) => {
            let never = ScalarValue::Boolean(Some(false));
            split_conjunction(&filter.predicate).iter().any(|test| test.as_literal() == Some(&never))
        }
        LogicalPlan::Projection(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Distinct(_) => false,
        _ => return false,
    };
    lets_none_out || has_no_rows(plan.inputs()[0])
}
