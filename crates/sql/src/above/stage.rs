//! Rows that a plan reads in several places. They are computed once, in an earlier *stage*, and kept.
//!
//! Computing them twice would cost twice, and with `random()` or a `LIMIT` among ties might give other rows.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, TableReference};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};

use crate::algebra::Names;

/// A leaf that reads the result of an earlier stage.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Stage {
    pub number: usize,
    pub schema: DFSchemaRef,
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

    fn named(number: usize, types: &DFSchema, names: Vec<Column>) -> Result<Self> {
        let field = |(column, field): (Column, &FieldRef)| -> (Option<TableReference>, FieldRef) {
            (column.relation, Arc::new(Field::new(column.name, field.data_type().clone(), true)))
        };
        let fields = names.into_iter().zip(types.fields()).map(field).collect();
        Ok(Self { number, schema: Arc::new(DFSchema::new_with_metadata(fields, Default::default())?) })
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
        (self.schema == other.schema).then(|| self.number.cmp(&other.number))
    }
}
