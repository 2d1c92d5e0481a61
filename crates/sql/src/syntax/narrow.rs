//! A view's text as it must be written today, to mean what it meant when the view was made.
//!
//! A stored view does not see the columns that its tables have gained since. Text has no such memory, so each table that has
//! grown gives way to a subquery of the columns that it had. That keeps the meaning of `*`, `NATURAL` and bare names alike.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{Query, Spanned, TableFactor, Visit, Visitor};
use itertools::Itertools;
use layout::{SqlView, Table, TableId};

use super::view::{from, split_zone};
use super::{Parsed, as_written, folded};
use crate::system::{Ctes, identifier};
use crate::{SqlError, Tables};

/// The tables and views as a statement's snapshot has them, by the ids that views know.
pub(crate) struct Listed(BTreeMap<TableId, Relation>);

enum Relation {
    /// With so many of its columns.
    Table(Arc<Table>, usize),
    View(Arc<SqlView>),
}

impl Listed {
    pub fn new(tables: &dyn Tables) -> Self {
        let views = tables.all_views().into_iter().map(|view| (view.id, Relation::View(view)));
        let table =
            |(table, width): (Arc<Table>, _)| (tables.id_in_views(&table), Relation::Table(table, width));
        Self(tables.all().into_iter().map(table).chain(views).collect())
    }

    pub fn text_of(&self, view: &SqlView) -> Result<String, SqlError> {
        let grown = view.reads.iter().filter_map(|&(id, width)| self.if_grown(id, width)).collect();
        let written = split_zone(&view.query).1;
        let mut writer = Writer { text: written, grown, ctes: Ctes::default(), edits: Vec::new() };
        if !writer.grown.is_empty()
            && let Parsed::Query(query) = as_written(written, &[])?.parsed
        {
            _ = query.visit(&mut writer);
        }
        let mut text = written.to_owned();
        for (start, end, subquery) in writer.edits.into_iter().sorted().rev() {
            text.replace_range(start..end, &subquery);
        }
        Ok(text)
    }

    /// Its name and its first `width` columns, if it has more.
    fn if_grown(&self, id: TableId, width: usize) -> Option<(&str, String)> {
        let (name, columns): (_, Vec<_>) = match self.0.get(&id)? {
            Relation::Table(table, all) => {
                (&table.name, table.schema.columns().iter().take(*all).map(|it| &it.name).collect())
            }
            Relation::View(view) => (&view.name, view.columns.iter().map(|(name, _)| name).collect()),
        };
        (width < columns.len())
            .then(|| (&**name, columns[..width].iter().map(|it| identifier(it)).join(", ")))
    }
}

struct Writer<'a> {
    text: &'a str,
    /// See [`Listed::if_grown`].
    grown: BTreeMap<&'a str, String>,
    ctes: Ctes,
    /// What goes between two places of the text.
    edits: Vec<(usize, usize, String)>,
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
            && let Some(columns) = self.grown.get(&*name)
        {
            let (text, span, name) = (self.text, written.span(), identifier(&name));
            let [start, end] = [span.start, span.end].map(|place| text.len() - from(text, place).len());
            let alias = if alias.is_some() { String::new() } else { format!(" AS {name}") };
            let blank = if text[end..].starts_with(char::is_alphabetic) { " " } else { "" };
            let subquery = format!("(SELECT {columns} FROM {}){alias}{blank}", &text[start..end]);
            self.edits.push((start, end, subquery));
        }
        ControlFlow::Continue(())
    }
}
