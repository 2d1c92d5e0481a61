//! What DataFusion's binder may see: tables as bare schemas, our functions, and our types.

use std::sync::Arc;

use aggregate::ValueType;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::{
    ContextProvider, ExprPlanner, PlannerResult, RawBinaryExpr, TypePlanner,
};
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF, cast, lit,
};
use datafusion::sql::sqlparser::ast::{self, ExactNumberInfo};
use layout::Table;

use crate::typing::{HUGEINT, TIMESTAMP, built_in, decimal};
use crate::{SqlError, Tables};

/// A table that can be named and typed, but not scanned.
pub(crate) struct Source {
    pub table: Arc<Table>,
    schema: SchemaRef,
}

impl TableSource for Source {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

pub(crate) struct Context<'a> {
    pub state: &'a SessionState,
    pub tables: &'a dyn Tables,
}

impl ContextProvider for Context<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        let ours = matches!(name.catalog(), None | Some("shardcount"))
            && matches!(name.schema(), None | Some("public"));
        let table = ours.then(|| self.tables.table(name.table())).flatten();
        let table = table.ok_or_else(|| SqlError::UnknownTable(name.to_string()))?;
        // NOT NULL matters only below the aggregate, where the table itself is at hand.
        let fields =
            table.schema.columns().iter().map(|column| Field::new(&column.name, column.ty.arrow(), true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        Ok(Arc::new(Source { table, schema }))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        self.state.expr_planners()
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(Types))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        self.state.scalar_functions().get(name).cloned()
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.state.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.state.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.state.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        sorted(self.state.scalar_functions().keys())
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        sorted(self.state.aggregate_functions().keys())
    }

    fn udwf_names(&self) -> Vec<String> {
        sorted(self.state.window_functions().keys())
    }
}

/// The names feed "did you mean", which should not depend on the order of a hash map.
fn sorted<'a>(names: impl Iterator<Item = &'a String>) -> Vec<String> {
    let mut names: Vec<String> = names.cloned().collect();
    names.sort_unstable();
    names
}

/// The operators that the binder would refuse, before typing could see them.
#[derive(Debug)]
pub(crate) struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use ast::BinaryOperator::{Divide, Multiply};
        let is_interval =
            |expr: &Expr| matches!(expr.get_type(schema), Ok(DataType::Interval(_) | DataType::Duration(_)));
        let double = |number| cast(number, DataType::Float64);
        let (span, factor) = match raw.op {
            Multiply if is_interval(&raw.left) => (raw.left, double(raw.right)),
            Multiply if is_interval(&raw.right) => (raw.right, double(raw.left)),
            Divide if is_interval(&raw.left) => (raw.left, lit(1.0) / double(raw.right)),
            _ => return Ok(PlannerResult::Original(raw)),
        };
        Ok(PlannerResult::Planned(
            built_in("interval_mul").call(vec![cast(span, ValueType::Interval.arrow()), factor]),
        ))
    }
}

/// The types that a cast may name, where they differ from DataFusion's.
#[derive(Debug)]
struct Types;

impl TypePlanner for Types {
    fn plan_type_field(&self, written: &ast::DataType) -> Result<Option<FieldRef>> {
        use ast::DataType::*;
        let ty = match written {
            HugeInt => HUGEINT,
            Timestamp(..) => TIMESTAMP,
            Real | Float(_) | Float4 => DataType::Float64,
            Decimal(ExactNumberInfo::Precision(38) | ExactNumberInfo::PrecisionAndScale(38, 0))
            | Numeric(ExactNumberInfo::Precision(38) | ExactNumberInfo::PrecisionAndScale(38, 0)) => {
                decimal(38, 0)
            }
            CharacterVarying(_) => DataType::Utf8,
            _ => return Ok(None),
        };
        Ok(Some(Arc::new(Field::new("", ty, true))))
    }
}
