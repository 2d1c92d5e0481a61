//! Views. Each reading of one binds its text anew, as a subquery that sees nothing of the query around it.
//!
//! So what comes after binding knows nothing of views: they fit the same rollups, and meet the same guard against
//! raw rows, as the query that they stand for.

use std::cell::RefCell;
use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use itertools::{Either, Itertools};
use layout::{SqlView, TableId};

use super::from::Relation;
use super::scope::Scope;
use super::{Binder, wrong};
use crate::syntax::{NewView, Parsed, join_zone, parse, split_zone};
use crate::typing::{Kind, StatementZone};
use crate::{Session, SqlError, output};

/// Of scopes, through all the views that are being read. Binding recurses, and the parser has bounded only each text.
const MAX_DEPTH: usize = 96;

/// Which view's query is being bound, if any.
#[derive(Default)]
pub(crate) struct Nesting {
    depth: usize,
    /// The tables and views that it has named, each with the number of columns that it sees.
    reads: RefCell<BTreeMap<TableId, usize>>,
}

impl Nesting {
    pub(super) fn is_outside(&self) -> bool {
        self.depth == 0
    }

    /// The names of a table's or a view's columns, without those that are newer than the view that reads it.
    /// Outside a view, the last `hidden` are left out.
    pub(super) fn visible<'a>(
        &self,
        id: TableId,
        names: impl ExactSizeIterator<Item = &'a String>,
        hidden: usize,
    ) -> Vec<String> {
        let width = *self.reads.borrow_mut().entry(id).or_insert(names.len().saturating_sub(hidden));
        names.take(width).cloned().collect()
    }
}

impl Binder<'_> {
    pub(super) fn view(&self, view: &SqlView, scope: &Scope) -> Result<Relation> {
        let depth = self.nesting.depth + scope.depth();
        if depth > MAX_DEPTH {
            return Err(SqlError::too_complex().into());
        }
        let nesting = Nesting { depth, reads: RefCell::new(view.reads.iter().copied().collect()) };
        let (zone, query) = split_zone(&view.query);
        let zone = &StatementZone::new(zone.unwrap_or("UTC"));
        let plan = Binder { nesting, zone, unbound: None, times_with_offsets: Default::default(), ..*self }
            .text(query)?;
        let names = self.nesting.visible(view.id, view.columns.iter().map(|(name, _)| name), 0);
        Ok(Relation::new(plan, Some(&view.name), names))
    }

    pub fn define_view(
        mut self,
        NewView { name, columns: names, query, .. }: NewView,
    ) -> Result<(SqlView, LogicalPlan)> {
        // As deep as it will be when a plain query reads it.
        self.nesting.depth = Scope::default().inner(Vec::new()).depth();
        let plan = self.text(&query)?;
        if !plan.get_parameter_names()?.is_empty() {
            return wrong("a view cannot have parameters");
        }
        let columns = output::columns(plan.schema(), vec![None; plan.schema().fields().len()]);
        if names.len() > columns.len() {
            return wrong(format!("{name} has only {} column(s) to name", columns.len()));
        }
        let mut names = names.into_iter();
        let columns =
            columns.into_iter().map(|column| (names.next().unwrap_or(column.name), column.ty)).collect_vec();
        if let Some(repeated) = columns.iter().map(|(name, _)| name).duplicates().next() {
            return wrong(format!("the view has two columns named {repeated}; rename one"));
        }
        let reads = self.nesting.reads.take().into_iter().collect();
        let query = self.zone.if_read().map(|zone| join_zone(zone, &query)).unwrap_or(query);
        Ok((SqlView { id: TableId(0), name, query, columns, reads }, plan))
    }

    /// Refuses a change between two types that answers show under one name. The catalog, which has only those names,
    /// refuses all others. Before version 4 an instant had the name `TIMESTAMP`, and such a column keeps that.
    pub fn check_replacement(&self, old: &SqlView, new: &mut SqlView, plan: &LogicalPlan) -> Result<()> {
        for ((_, was), (_, is)) in old.columns.iter().zip(&mut new.columns) {
            if was.starts_with("TIMESTAMP") && is.starts_with("TIMESTAMP") {
                is.clone_from(was);
            }
        }
        let before = match self.view(old, &Scope::default().inner(Vec::new())).map_err(SqlError::from) {
            Ok(before) => before,
            Err(error @ SqlError::TimeUnknown) => return Err(error.into()),
            // A view that no longer opens gives no values that could change, and a replacement is its repair.
            Err(_) => return Ok(()),
        };
        let real_type = |field: &Field| match Kind::of_field(field).filter(Kind::is_number) {
            Some(kind) if kind.is_numeric() => Either::Left(Kind::Numeric),
            Some(kind) => Either::Left(kind.max(Kind::BigInt)),
            None if field.data_type().is_string() || field.data_type().is_null() => {
                Either::Right(DataType::Utf8)
            }
            None => Either::Right(field.data_type().clone()),
        };
        let fields = before.plan.schema().fields().iter().zip(plan.schema().fields());
        for ((was, is), (shown, now_shown)) in fields.zip(old.columns.iter().zip(&new.columns)) {
            if shown == now_shown && real_type(was) != real_type(is) {
                return wrong(format!(
                    "a replacement cannot change the type of the column {}; cast it, or drop the view first",
                    shown.0
                ));
            }
        }
        Ok(())
    }

    fn text(&self, query: &str) -> Result<LogicalPlan> {
        self.budget.spend_on_text(query)?;
        let session = Session {
            parameters: Vec::new(),
            settings: self.session.settings.clone(),
            now: None,
            pid: self.session.pid,
            cursors: self.session.cursors.clone(),
        };
        match parse(query, self.context.tables, &session)?.0 {
            Parsed::Query(query) => self.statement(*query, &[]),
            _ => wrong("a view must be a query"),
        }
    }
}
