//! Rows that a plan reads in several places. They are computed once, in an earlier *stage*, and kept.
//!
//! Computing them twice would cost twice, and with `random()` or a `LIMIT` among ties might give other rows.
//!
//! A stage that fails on its data, as by dividing by zero, keeps its error for whoever reads it. So a subquery that no
//! row turns out to want harms nobody.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, TableReference};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};

use crate::algebra::Names;
use crate::{Mistake, SqlError};

/// A leaf that reads the result of an earlier stage.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Stage {
    pub number: usize,
    pub schema: DFSchemaRef,
    pub reading: Reading,
}

/// What a leaf gives, by whether its stage has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Reading {
    /// The stage's rows, or its error.
    Rows,
    /// Its rows, or none.
    RowsOrNone,
    /// Its rows, or `unsupported`: it was run for rows that may not want it, so the error may be nobody's mistake.
    RowsOrUnsupported,
    /// One number: 1, or [`FAILED`].
    Outcome,
}

/// A failed subquery passes for one that gave so many rows, which is an error just where its value is used.
pub(crate) const FAILED: i64 = 2;

/// The error to report in place of `error`, if subqueries have had these `failures`. See [`FAILED`].
pub(crate) fn true_cause<'a>(error: SqlError, mut failures: impl Iterator<Item = &'a SqlError>) -> SqlError {
    match (&error, failures.next()) {
        (SqlError::Mistaken(Mistake::ManyRows, _), Some(cause)) => cause.clone(),
        _ => error,
    }
}

/// Keeps an error that the data has caused for later. Any other ends the query now.
pub(crate) fn defer<T>(result: Result<T, SqlError>) -> Result<Result<T, SqlError>, SqlError> {
    match result {
        Err(error) if !matches!(error, SqlError::Mistaken(..)) => Err(error),
        kept => Ok(kept),
    }
}

impl Stage {
    pub fn new(number: usize, columns: &DFSchema) -> Result<Self> {
        Self::named(number, columns, columns.columns())
    }

    /// The same rows, under other names.
    pub fn renamed(&self, names: &Names) -> Result<Self> {
        let fresh = self.schema.fields().iter().map(|_| Column::new_unqualified(names.fresh("")));
        Self::named(self.number, &self.schema, fresh.collect())
    }

    pub fn read_as(self, reading: Reading) -> Self {
        Self { reading, ..self }
    }

    /// Whether stage `number` has failed: see [`Reading::Outcome`].
    pub fn outcome(number: usize, names: &Names) -> Result<Self> {
        let column = Schema::new(vec![Field::new(names.fresh(""), DataType::Int64, true)]);
        Ok(Self::new(number, &column.try_into()?)?.read_as(Reading::Outcome))
    }

    /// What this leaf makes of its stage's result.
    pub fn rows(&self, result: &Result<Vec<RecordBatch>, SqlError>) -> Result<Vec<RecordBatch>> {
        match (self.reading, result) {
            (Reading::Outcome, _) => {
                let outcome = Int64Array::from(vec![if result.is_ok() { 1 } else { FAILED }]);
                Ok(vec![RecordBatch::try_new(self.schema.inner().clone(), vec![Arc::new(outcome)])?])
            }
            (_, Ok(rows)) => Ok(rows.clone()),
            (Reading::Rows, Err(error)) => Err(error.clone().into()),
            (Reading::RowsOrNone, Err(_)) => Ok(Vec::new()),
            (Reading::RowsOrUnsupported, Err(error)) => Err(SqlError::unsupported(format!(
                "a subquery failed ({error}), and guarding it by random() or by the other side of an outer join"
            ))
            .into()),
        }
    }

    fn named(number: usize, types: &DFSchema, names: Vec<Column>) -> Result<Self> {
        let field = |(column, field): (Column, &FieldRef)| -> (Option<TableReference>, FieldRef) {
            (column.relation, Arc::new(Field::new(column.name, field.data_type().clone(), true)))
        };
        let fields = names.into_iter().zip(types.fields()).map(field).collect();
        let schema = Arc::new(DFSchema::new_with_metadata(fields, Default::default())?);
        Ok(Self { number, schema, reading: Reading::Rows })
    }

    pub fn read(&self) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(self.clone()) })
    }
}

impl UserDefinedLogicalNodeCore for Stage {
    fn name(&self) -> &str {
        "Stage"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Stage {}", self.number)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<Self> {
        Ok(self.clone())
    }
}

impl PartialOrd for Stage {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self.schema == other.schema).then(|| (self.number, self.reading).cmp(&(other.number, other.reading)))
    }
}
