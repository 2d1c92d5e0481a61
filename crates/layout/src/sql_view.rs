//! A view: a query with a name. The catalog stores it, and the planner reads it.

use serde::{Deserialize, Serialize};

use crate::TableId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlView {
    /// Views and tables share their ids, as they do their names.
    pub id: TableId,
    pub name: String,
    /// As it was written.
    pub query: String,
    /// Each with the SQL name of its type.
    pub columns: Vec<(String, String)>,
    /// The tables and views that the query names, each with the number of columns that it had then. Later ones are hidden
    /// from the query, so that its `*` and its bare names keep their meaning.
    pub reads: Vec<(TableId, usize)>,
}

impl SqlView {
    pub fn depends_on(&self, other: TableId) -> bool {
        self.reads.iter().any(|&(read, _)| read == other)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let columns = self.columns.iter().map(|column| size_of_val(column) + column.0.len() + column.1.len());
        size_of::<Self>() + self.query.len() + columns.sum::<usize>() + size_of_val(&self.reads[..])
    }
}
