//! From a statement's text to something that can run.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aggregate::Job;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{EmptyRelation, FetchType, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use layout::{Schema, SqlView, Table, Type};

use crate::above::Above;
use crate::algebra::Names;
use crate::bind::{Binder, Nesting, Unbound};
use crate::context::Context;
use crate::store::Destination;
use crate::syntax::times_with_offsets;
use crate::syntax::{Parsed, parse};
use crate::typing::{Budget, is_address};
use crate::{Description, Output, Query, Session, SqlError, cut, output};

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
    Store(crate::Store),
    Query(Query),
    Explain {
        analyze: bool,
        query: Query,
    },
}

impl Statement {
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
        Ok(match parse(text, tables, session)?.0 {
            Parsed::Ddl(statement) => statement,
            Parsed::Rollup { name, if_not_exists, query } => Statement::CreateRollup {
                name,
                job: self.query(query, &[], session, tables, now)?.sole_job()?,
                if_not_exists,
            },
            Parsed::View { view, or_replace } => {
                let (budget, names) = (Budget::new(), Names::for_binding());
                let (view, plan) =
                    self.binder(session, tables, now, &budget, &names, None).define_view(view)?;
                crate::system::check_new_name(&view.name)?;
                if let Some(old) = tables.view(&view.name).filter(|_| or_replace) {
                    self.binder(session, tables, now, &Budget::new(), &names, None)
                        .check_replacement(&old, &view, &plan)?;
                }
                // A view may stand for raw rows. Whoever reads it must then aggregate them.
                match cut::cut(plan, &budget).map_err(SqlError::from) {
                    Ok(_) | Err(SqlError::RawRows(_)) => Statement::CreateView { view, or_replace },
                    Err(error) => return Err(error),
                }
            }
            Parsed::Store { into, query } => {
                let query = self
                    .query(query, &into.types(tables), session, tables, now)?
                    .written_as(text, session, now);
                Statement::Store(crate::Store::new(into, query, tables, session)?)
            }
            Parsed::Query(query) => {
                Statement::Query(self.query(query, &[], session, tables, now)?.written_as(text, session, now))
            }
            Parsed::Explain { analyze, query } => {
                let query = self.query(query, &[], session, tables, now)?.written_as(text, session, now);
                Statement::Explain { analyze, query }
            }
        })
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
        if let Parsed::Ddl(Statement::ShowCreate(_)) = parsed {
            return Ok(Description {
                columns: Some(Output::statements(&[]).columns),
                ..Description::default()
            });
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
            let (budget, names) = (Budget::new(), Names::for_binding());
            self.binder(session, tables, now, &budget, &names, Some(unbound)).statement(query, &filling)
        };
        let mut unbound = Unbound::default();
        let mut plan = match bind(*query, &unbound) {
            // Only its run tells whether it gets this error or its first reply.
            Err(_) if may_be_a_retry => return Ok(Description::default()),
            plan => plan?,
        };
        // Parsing it again is rare, where a copy would always take as much memory again.
        if let Some(corrected) = unbound.corrected()
            && let Parsed::Query(query) | Parsed::Explain { query, .. } | Parsed::Store { query, .. } =
                parse(text, tables, session)?.0
        {
            unbound = corrected;
            plan = bind(*query, &unbound)?;
        }
        let columns = match is_explained {
            true => Output::text("plan", "").columns,
            false => output::columns(plan.schema(), vec![None; plan.schema().fields().len()]),
        };
        let name = |(place, ty)| {
            let name = match ty {
                DataType::Interval(_) => "INTERVAL".into(),
                DataType::Time64(_) => "TIME".into(),
                DataType::Timestamp(_, Some(_)) => "TIMESTAMPTZ".into(),
                _ if is_address(&ty) => "INET".into(),
                _ => output::sql_name(&ty),
            };
            (place, if arrays.contains(&place) { name + "[]" } else { name })
        };
        Ok(Description {
            parameters: unbound.types.take().into_iter().map(name).collect(),
            columns: gives_rows.then_some(columns),
        })
    }

    fn query(
        &self,
        query: Box<ast::Query>,
        filling: &[Option<(String, Type)>],
        session: &Session,
        tables: &dyn Tables,
        now: Option<SystemTime>,
    ) -> Result<Query, SqlError> {
        let (budget, names) = (Budget::new(), Names::for_binding());
        let plan = self.binder(session, tables, now, &budget, &names, None).statement(*query, filling)?;
        // Tools learn a table's columns by asking for none of its rows.
        let schema = has_no_rows(&plan).then(|| plan.schema().clone());
        Query::new(match (cut::cut(plan, &budget).map_err(SqlError::from), schema) {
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
        budget: &'a Budget,
        names: &'a Names,
        unbound: Option<&'a Unbound>,
    ) -> Binder<'a> {
        let context = Context { state: &self.above.state, tables };
        let micros = |now: SystemTime| now.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_micros() as i64);
        let now = session.now.or(now).map(micros);
        let times_with_offsets = session.parameters.iter().flat_map(times_with_offsets).collect();
        Binder {
            context,
            now,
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
