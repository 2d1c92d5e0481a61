//! `INSERT INTO` and `CREATE TABLE AS`: a query whose answer becomes one append. See journal/summaries.md.

mod values;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use aggregate::{Bound, Scatter};
use arrow::array::{AsArray, RecordBatch};
use host::Priority;
use layout::{MAX_PRODUCER_BYTES, Schema, Table, Type};

pub(crate) use self::values::stored_constant;
use crate::above::compute;
use crate::algebra::shown_name;
use crate::syntax::{NewTable, checked_name, times_with_offsets};
use crate::{Mistake, Query, Session, SqlError, Tables};

/// Where the rows go, as it is written.
pub(crate) enum Destination {
    Old(Insertion),
    /// With its retention.
    New(NewTable, Option<Duration>),
}

pub(crate) struct Insertion {
    pub table: String,
    pub columns: Option<Vec<String>>,
    /// Its name and its sequence. They are checked only when the statement is to run, as parameters have values by then.
    pub producer: Option<[String; 2]>,
}

#[derive(Clone, Debug)]
pub enum Target {
    Old {
        table: Arc<Table>,
        producer: Option<(String, u64)>,
    },
    /// See [`Statement::CreateTable`](crate::Statement::CreateTable).
    New {
        name: String,
        schema: Schema,
        plain: bool,
        if_not_exists: bool,
        retention: Option<Duration>,
    },
}

#[derive(Clone, Debug)]
pub struct Store {
    pub target: Target,
    /// The session's time zone, if the statement reads it. The same text in another zone is then another statement.
    pub time_zone: Option<String>,
    pub(crate) query: Query,
    /// For each of the table's columns, which of the query's fills it.
    sources: Vec<Option<usize>>,
    /// Those that parameters without a type hold.
    times_with_offsets: BTreeSet<String>,
}

impl Destination {
    /// The name and type of the column that each of the query's fills, where that does not come from the query.
    pub fn types(&self, tables: &dyn Tables) -> Vec<Option<(String, Type)>> {
        match self {
            Self::New(table, _) => table
                .columns
                .iter()
                .map(|(name, written)| written.map(|(ty, _)| (name.clone(), ty)))
                .collect(),
            Self::Old(Insertion { table, columns, .. }) => {
                let Some(table) = tables.table(table) else { return Vec::new() };
                let schema = &table.schema;
                match columns {
                    Some(names) => names
                        .iter()
                        .map(|name| Some((name.clone(), schema.column(schema.find(name)?).ty)))
                        .collect(),
                    None => {
                        schema.columns().iter().map(|column| Some((column.name.clone(), column.ty))).collect()
                    }
                }
            }
        }
    }
}

impl Insertion {
    pub fn target(&self, tables: &dyn Tables) -> Result<Target, SqlError> {
        let producer = self.producer.clone().map(checked_producer).transpose()?;
        Ok(Target::Old { table: find(self.table.clone(), tables)?, producer })
    }
}

impl Target {
    pub(crate) fn schema(&self) -> &Schema {
        match self {
            Self::Old { table, .. } => &table.schema,
            Self::New { schema, .. } => schema,
        }
    }
}

impl Store {
    pub fn reads_tables(&self) -> bool {
        self.query.reads_tables()
    }

    /// Refuses all that can be refused before any peer has worked on the query.
    pub(crate) fn new(
        into: Destination,
        query: Query,
        tables: &dyn Tables,
        session: &Session,
        time_zone: Option<String>,
    ) -> Result<Self, SqlError> {
        refuse_approximate(&query, &query.known_bounds())?;
        let (target, names) = match into {
            Destination::Old(insertion) => (insertion.target(tables)?, insertion.columns),
            Destination::New(table, retention) => (define(table, retention, &query)?, None),
        };
        let (schema, fields) = (target.schema(), query.fields());
        let sources = match_columns(schema, names, fields.len())?;
        for (column, source) in schema.columns().iter().zip(&sources) {
            values::check_type(source.map(|source| &*fields[source]), column)?;
        }
        let times_with_offsets = session.parameters.iter().flat_map(times_with_offsets).collect();
        Ok(Self { target, time_zone, query, sources, times_with_offsets })
    }

    /// The query's rows, with the target's schema. Dropping the future stops all of the work.
    pub async fn rows(&self, scatter: Arc<dyn Scatter>) -> Result<RecordBatch, SqlError> {
        let (batches, bounds) = self.query.rows(scatter.clone(), crate::above::INNER_ROWS).await?;
        refuse_approximate(&self.query, &bounds)?;
        let store = self.clone();
        let convert = move || {
            store.refuse_offsets(&batches)?;
            values::convert(batches, store.query.fields(), &store.sources, store.target.schema())
        };
        compute(&*scatter, Priority::Normal, convert).await
    }

    /// A driver's local time that has come through a subquery or a union is still text, and its offset would shift it.
    fn refuse_offsets(&self, batches: &[RecordBatch]) -> Result<(), SqlError> {
        for (column, source) in self.target.schema().columns().iter().zip(&self.sources) {
            let (Type::Timestamp | Type::Date, &Some(source)) = (column.ty, source) else { continue };
            let texts = batches.iter().filter_map(|batch| batch.column(source).as_string_opt::<i32>());
            if texts.flatten().flatten().any(|text| self.times_with_offsets.contains(text)) {
                return Err(SqlError::Unsupported(format!(
                    "a parameter for the column {} has an offset and no type; cast it where it is written",
                    column.name
                )));
            }
        }
        Ok(())
    }
}

/// A table has no place for a bound, so the values would pass for exact ones.
fn refuse_approximate(query: &Query, bounds: &[Option<Bound>]) -> Result<(), SqlError> {
    let Some(place) = bounds.iter().position(Option::is_some) else { return Ok(()) };
    Err(SqlError::Unsupported(format!(
        "column {} of the query, {}, is approximate, and a table holds only exact values; \
         use count(DISTINCT ...) or quantile_disc",
        place + 1,
        shown_name(query.fields()[place].name())
    )))
}

fn find(name: String, tables: &dyn Tables) -> Result<Arc<Table>, SqlError> {
    tables.table(&name).ok_or_else(|| match tables.view(&name) {
        Some(_) => SqlError::BadSql(format!("{name} is a view; insert into a table")),
        None => SqlError::UnknownTable(name),
    })
}

fn checked_producer([name, sequence]: [String; 2]) -> Result<(String, u64), SqlError> {
    let sequence = sequence.parse().ok().filter(|_| (1..=MAX_PRODUCER_BYTES).contains(&name.len()));
    sequence.map(|sequence| (name, sequence)).ok_or_else(|| {
        SqlError::BadSql(format!(
            "PRODUCER takes a string of 1 to {MAX_PRODUCER_BYTES} bytes, and SEQUENCE a whole number from 0, \
             each as a literal or a parameter"
        ))
    })
}

/// The query gives each column the name and the type that the statement leaves out.
fn define(mut table: NewTable, retention: Option<Duration>, query: &Query) -> Result<Target, SqlError> {
    if table.columns.len() > query.fields().len() {
        return Err(wrong_count(table.columns.len(), query.fields().len()));
    }
    let mut written = std::mem::take(&mut table.columns).into_iter();
    let column = |field: &Arc<arrow::datatypes::Field>| -> Result<(String, Type, bool), SqlError> {
        let (name, definition) = match written.next() {
            Some(column) => column,
            None => (checked_name(shown_name(field.name()).into())?, None),
        };
        let (ty, nullable) =
            definition.map_or_else(|| values::type_for(field, &name).map(|ty| (ty, true)), Ok)?;
        Ok((name, ty, nullable))
    };
    let (schema, plain) = table.schema(query.fields().iter().map(column).collect::<Result<_, _>>()?)?;
    if retention.is_some() && schema.time().is_none() {
        return Err(SqlError::BadSql(format!("{} has no time column, so its rows have no age", table.name)));
    }
    Ok(Target::New { name: table.name, schema, plain, if_not_exists: table.if_not_exists, retention })
}

/// Without `names`, the query's columns fill the table's first ones.
fn match_columns(
    schema: &Schema,
    names: Option<Vec<String>>,
    given: usize,
) -> Result<Vec<Option<usize>>, SqlError> {
    let names =
        names.unwrap_or_else(|| schema.columns().iter().take(given).map(|it| it.name.clone()).collect());
    if names.len() != given {
        return Err(wrong_count(names.len(), given));
    }
    let mut sources = vec![None; schema.columns().len()];
    for (source, name) in names.iter().enumerate() {
        let unknown =
            || SqlError::Mistaken(Mistake::UnknownColumn, format!("the table has no column {name:.63}"));
        if sources[usize::from(schema.find(name).ok_or_else(unknown)?.0)].replace(source).is_some() {
            return Err(SqlError::BadSql(format!("the column {name} is named twice")));
        }
    }
    Ok(sources)
}

fn wrong_count(wanted: usize, given: usize) -> SqlError {
    SqlError::BadSql(format!("the query has {given} columns, and there are {wanted} to fill"))
}
