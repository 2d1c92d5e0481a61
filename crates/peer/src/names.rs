//! What the names in a statement stand for, at the snapshot at which it is answered.
//!
//! An answer at a snapshot must never change. So a view has the text that it had then, a name that has got its meaning since
//! is refused, and a column that has been added since is hidden, unless the statement needs it. The system tables list what
//! there was then.

use std::cell::RefCell;
use std::sync::Arc;

use catalog::View;
use host::{Host, Priority};
use layout::{Snapshot, SqlView, Table};
use sql::{SqlError, Tables};

use crate::Error;

/// What the planner was told while it made a plan.
#[derive(Default)]
pub(crate) struct Told {
    tables: Vec<(String, Option<Arc<Table>>)>,
    views: Vec<(String, Option<Arc<SqlView>>)>,
    pub listed_tables: bool,
    asked_snapshot: bool,
}

impl Told {
    /// Whether [`read_at`] would tell it the same.
    pub fn holds_in(&self, view: &View, snapshot: Snapshot) -> bool {
        let id = |table: &Arc<Table>| (table.id, table.schema.altered());
        let is_same = |(name, table): &(String, Option<_>)| {
            view.table_at(name, snapshot).map(id) == table.as_ref().map(id)
        };
        let has_same_views =
            self.views.iter().all(|(name, told)| view.sql_view_at(name, snapshot) == told.as_ref());
        has_same_views
            && !self.listed_tables
            && !self.asked_snapshot
            && self.tables.iter().all(is_same)
            && self.next_column(view, snapshot).is_none()
    }

    /// Refuses a snapshot at which a name stood for nothing that is still known, if it stands for something now.
    /// And one whose tables were listed, if some of them may have been forgotten.
    pub fn check_dates(&self, view: &View, snapshot: Snapshot) -> Result<(), Error> {
        if self.listed_tables && snapshot < view.listed_since() {
            return Err(Error::ListForgotten { since: view.listed_since().0 });
        }
        let unknown = self.views.iter().filter(|(_, told)| told.is_none()).map(|(name, _)| name);
        let is_table =
            |name: &String| self.tables.iter().any(|(known, told)| known == name && told.is_some());
        let unknown = unknown.filter(|name| !is_table(name));
        let newest = |name| view.table(name).map(|it| it.id).or_else(|| Some(view.sql_view(name)?.id));
        match unknown.filter_map(|name| Some((view.defined_since(newest(name)?), name))).max() {
            Some((since, name)) if since > snapshot => {
                Err(Error::MadeLater { name: name.clone(), since: since.0 })
            }
            _ => Ok(()),
        }
    }

    /// When one of its tables next got a column.
    fn next_column(&self, view: &View, after: Snapshot) -> Option<Snapshot> {
        let tables = self.tables.iter().filter_map(|(_, table)| table.as_deref());
        tables.filter_map(|table| added_after(view, table, after).next()).min()
    }
}

/// When the table, and then the versions that have replaced it, got each column that `snapshot` lacks.
fn added_after(view: &View, table: &Table, snapshot: Snapshot) -> impl Iterator<Item = Snapshot> {
    let later = view.dates_of_later_columns(table).into_iter().filter(move |&added| added > snapshot);
    view.columns_added_after(table, snapshot).iter().copied().chain(later)
}

/// A view as the planner sees it.
struct Noting {
    view: Arc<View>,
    snapshot: Option<Snapshot>,
    /// Columns that were added later than this are hidden.
    columns_of: Snapshot,
    told: RefCell<Told>,
}

impl Noting {
    fn names_of(&self) -> Snapshot {
        self.snapshot.unwrap_or(self.view.snapshot())
    }

    fn show<T: Send + 'static, R: Read<T>>(
        self,
        host: &Host,
        read: R,
    ) -> impl Future<Output = (Result<T, SqlError>, Told)> + use<T, R> {
        host.compute(Priority::Urgent, move || (read(&self), self.told.take()))
    }
}

impl Tables for Noting {
    fn table(&self, name: &str) -> Option<Arc<Table>> {
        let table = self.view.table_at(name, self.names_of()).cloned();
        self.told.borrow_mut().tables.push((name.to_owned(), table.clone()));
        table
    }

    fn hidden_columns(&self, table: &Table) -> usize {
        added_after(&self.view, table, self.columns_of).count()
    }

    fn later_columns(&self, table: &Table) -> &[layout::Column] {
        self.view.later_columns(table)
    }

    fn id_in_views(&self, table: &Table) -> layout::TableId {
        self.view.heir_of(table.id)
    }

    fn all(&self) -> Vec<(Arc<Table>, usize)> {
        self.told.borrow_mut().listed_tables = true;
        self.view.tables_at(self.names_of())
    }

    fn view(&self, name: &str) -> Option<Arc<SqlView>> {
        let view = self.view.sql_view_at(name, self.names_of()).cloned();
        self.told.borrow_mut().views.push((name.to_owned(), view.clone()));
        view
    }

    fn all_views(&self) -> Vec<Arc<SqlView>> {
        self.told.borrow_mut().listed_tables = true;
        self.view.sql_views_at(self.names_of())
    }

    fn gate(&self) -> format::Gate {
        self.view.gate()
    }

    fn snapshot(&self) -> Option<u64> {
        self.told.borrow_mut().asked_snapshot = true;
        self.snapshot.map(|snapshot| self.view.number_of(snapshot))
    }
}

/// Has the planner `read` a statement with the newest tables and views, before the snapshot is known.
///
/// It runs on the compute pool, whose stacks are large, and where a slow plan holds up no ping.
pub(crate) fn read_ahead<T: Send + 'static, R: Read<T>>(
    host: &Host,
    view: Arc<View>,
    read: R,
) -> impl Future<Output = (Result<T, SqlError>, Told)> + use<T, R> {
    Noting { columns_of: view.snapshot(), view, snapshot: None, told: RefCell::default() }.show(host, read)
}

/// Has the planner `read` a statement with the columns that `snapshot` had. If that fails, the later ones are shown in the
/// order in which they came, so that no column changes the meaning of a statement that could do without it.
pub(crate) async fn read_at<T: Send + 'static>(
    host: &Host,
    view: &Arc<View>,
    snapshot: Snapshot,
    read: impl Read<T>,
) -> (Result<T, SqlError>, Told) {
    let mut columns_of = snapshot;
    loop {
        let tables =
            Noting { view: view.clone(), snapshot: Some(snapshot), columns_of, told: RefCell::default() };
        let (outcome, told) = tables.show(host, read.clone()).await;
        match told.next_column(view, columns_of) {
            Some(added) if outcome.as_ref().is_err_and(|it| *it != SqlError::TimeUnknown) => {
                columns_of = added
            }
            _ => return (outcome, told),
        }
    }
}

/// Plans or describes one statement.
pub(crate) trait Read<T>: FnOnce(&dyn Tables) -> Result<T, SqlError> + Clone + Send + 'static {}

impl<T, F: FnOnce(&dyn Tables) -> Result<T, SqlError> + Clone + Send + 'static> Read<T> for F {}
