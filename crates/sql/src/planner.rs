//! From a statement's text to something that can run.

use std::sync::{Arc, LazyLock};
use std::time::{SystemTime, UNIX_EPOCH};

use aggregate::Job;
use datafusion::sql::sqlparser::ast;
use layout::{Schema, Table};

use crate::above::Above;
use crate::algebra::Names;
use crate::bind::Binder;
use crate::context::Context;
use crate::syntax::{Parsed, parse};
use crate::typing::Budget;
use crate::{Query, SqlError, cut};

/// The tables that a statement may name.
pub trait Tables {
    fn table(&self, name: &str) -> Option<Arc<Table>>;
}

impl<F: Fn(&str) -> Option<Arc<Table>>> Tables for F {
    fn table(&self, name: &str) -> Option<Arc<Table>> {
        self(name)
    }
}

#[derive(Clone, Debug)]
pub enum Statement {
    /// It is `plain` if it declares neither families nor an index.
    CreateTable {
        name: String,
        schema: Schema,
        plain: bool,
        if_not_exists: bool,
    },
    DropTable {
        name: String,
        if_exists: bool,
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
    Query(Query),
    Explain {
        analyze: bool,
        query: Query,
    },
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
        Ok(match parse(text)? {
            Parsed::Ddl(statement) => statement,
            Parsed::Rollup { name, if_not_exists, query } => Statement::CreateRollup {
                name,
                job: self.query(query, tables, now)?.sole_job()?,
                if_not_exists,
            },
            Parsed::Query(query) => Statement::Query(self.query(query, tables, now)?),
            Parsed::Explain { analyze, query } => {
                Statement::Explain { analyze, query: self.query(query, tables, now)? }
            }
        })
    }

    fn query(&self, query: Box<ast::Query>, tables: &dyn Tables, now: SystemTime) -> Result<Query, SqlError> {
        let context = Context { state: &self.above.state, tables };
        let now = now.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64);
        let (budget, names) = (&Budget::new(), &Names::for_binding());
        let plan = Binder { context, now, budget, names }.statement(*query)?;
        Query::new(cut::cut(plan, budget)?)
    }
}
