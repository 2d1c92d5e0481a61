//! A view's text as it must be written today, to mean what it meant when the view was made.
//!
//! A stored view does not see the columns that its tables have gained since. Text has no such memory, so each table that has
//! grown gives way to a subquery of the columns that it had. That keeps the meaning of `*`, `NATURAL` and bare names alike.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Query, Spanned, TableFactor, Visit, Visitor};
use itertools::Itertools;
use layout::SqlView;

use super::view::from;
use super::{Parsed, as_written, folded};
use crate::system::{Ctes, identifier};
use crate::{SqlError, Tables};

pub(crate) fn text_for_today(view: &SqlView, tables: &dyn Tables) -> Result<String, SqlError> {
    let mut writer = Writer { view, tables, ctes: Ctes::default(), edits: Vec::new() };
    if let Parsed::Query(query) = as_written(&view.query, &[])?.parsed {
        _ = query.visit(&mut writer);
    }
    let mut text = view.query.clone();
    for (start, end, subquery) in writer.edits.into_iter().sorted().rev() {
        text.replace_range(start..end, &subquery);
    }
    Ok(text)
}

struct Writer<'a> {
    view: &'a SqlView,
    tables: &'a dyn Tables,
    ctes: Ctes,
    /// What goes between two places of the text.
    edits: Vec<(usize, usize, String)>,
}

impl Writer<'_> {
    /// The columns that the view sees of this table or view, if there are more.
    fn seen_of(&self, name: &str) -> Option<Vec<String>> {
        let (id, columns) = match self.tables.view(name) {
            Some(view) => (view.id, view.columns.iter().map(|(name, _)| identifier(name)).collect_vec()),
            None => {
                let table = self.tables.table(name)?;
                let columns = table.schema.columns().iter().map(|column| identifier(&column.name));
                (self.tables.id_in_views(&table), columns.collect())
            }
        };
        let &(_, width) = self.view.reads.iter().find(|(read, _)| *read == id)?;
        (width < columns.len()).then(|| columns[..width].to_vec())
    }
}

impl Visitor for Writer<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.ctes.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.ctes.leave(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name: written, alias, args: None, .. } = factor
            && let Some(name) = written.0.last().and_then(|part| part.as_ident()).map(folded)
            && (written.0.len() > 1 || !self.ctes.has(&name))
            && let Some(columns) = self.seen_of(&name)
        {
            let (text, span, name) = (&self.view.query, written.span(), identifier(&name));
            let [start, end] = [span.start, span.end].map(|place| text.len() - from(text, place).len());
            let alias = if alias.is_some() { String::new() } else { format!(" AS {name}") };
            let subquery = format!("(SELECT {} FROM {}){alias}", columns.join(", "), &text[start..end]);
            self.edits.push((start, end, subquery));
        }
        ControlFlow::Continue(())
    }
}
