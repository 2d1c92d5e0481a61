//! What DataFusion's binder may see: tables as bare schemas, our functions, and our types.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::{
    ContextProvider, ExprPlanner, PlannerResult, RawBinaryExpr, TypePlanner,
};
use datafusion::logical_expr::{AggregateUDF, Expr, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF};
use datafusion::sql::sqlparser::ast::{self, ExactNumberInfo};
use expr::ValueType;
use layout::Table;

use crate::typing::{HUGEINT, TIMESTAMP, built_in, column_type, decimal};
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

#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub state: &'a SessionState,
    pub tables: &'a dyn Tables,
}

/// The bare name, unless it is of another database or schema than the one that we have.
pub(crate) fn own_name(name: &TableReference) -> Option<&str> {
    let is_ours =
        matches!(name.catalog(), None | Some("shardcount")) && matches!(name.schema(), None | Some("public"));
    is_ours.then(|| name.table())
}

impl ContextProvider for Context<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        let table = own_name(&name).and_then(|name| self.tables.table(name));
        let table = table.ok_or_else(|| SqlError::UnknownTable(name.to_string()))?;
        // NOT NULL matters only below the aggregate, where the table itself is at hand.
        let fields = table
            .schema
            .columns()
            .iter()
            .map(|column| Field::new(&column.name, column_type(column.ty), true));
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

/// The operators that the binder would refuse, and the syntax for which it would call DataFusion's functions.
#[derive(Debug)]
pub(crate) struct Operators;

fn planned<T>(name: &str, arguments: Vec<Expr>) -> Result<PlannerResult<T>> {
    Ok(PlannerResult::Planned(built_in(name).call(arguments)))
}

/// DataFusion has no node for it, so the operand gets an alias of this name.
pub(crate) const UNARY_PLUS: &str = "unary +";

/// DataFusion would ask the operand of a unary operator for its type, before it has one. So it is given a binary one.
pub(crate) fn as_binary(op: ast::UnaryOperator, operand: Box<ast::Expr>) -> ast::Expr {
    let left = Box::new(ast::Expr::value(ast::Value::Null));
    ast::Expr::BinaryOp { left, op: ast::BinaryOperator::Custom(format!("unary {op}")), right: operand }
}

impl ExprPlanner for Operators {
    fn plan_binary_op(&self, raw: RawBinaryExpr, _: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let name = match &raw.op {
            ast::BinaryOperator::PGOverlap => "&&",
            ast::BinaryOperator::Custom(name) => name,
            _ => "",
        };
        match name {
            "&&" | "<<=" => planned(name, vec![raw.left, raw.right]),
            ">>=" => planned("<<=", vec![raw.right, raw.left]),
            "unary NOT" => Ok(PlannerResult::Planned(Expr::Not(raw.right.into()))),
            "unary -" => Ok(PlannerResult::Planned(-raw.right)),
            UNARY_PLUS => Ok(PlannerResult::Planned(raw.right.alias(UNARY_PLUS))),
            _ => Ok(PlannerResult::Original(raw)),
        }
    }

    fn plan_extract(&self, arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        planned("extract", arguments)
    }

    fn plan_overlay(&self, arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        planned("overlay", arguments)
    }

    fn plan_position(&self, arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        planned("strpos", arguments)
    }

    fn plan_substring(&self, arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        planned("substr", arguments)
    }
}

/// The types that a cast may name.
#[derive(Debug)]
struct Types;

impl TypePlanner for Types {
    fn plan_type_field(&self, written: &ast::DataType) -> Result<Option<FieldRef>> {
        use ast::DataType::*;
        let ty = match written {
            HugeInt => HUGEINT,
            Timestamp(None | Some(6), ast::TimezoneInfo::Tz | ast::TimezoneInfo::WithTimeZone) => {
                ValueType::timestamptz()
            }
            Timestamp(None | Some(6), _) => TIMESTAMP,
            Time(None | Some(6), ast::TimezoneInfo::None | ast::TimezoneInfo::WithoutTimeZone) => {
                ValueType::Time.arrow()
            }
            Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => DataType::Float64,
            Decimal(ExactNumberInfo::Precision(38) | ExactNumberInfo::PrecisionAndScale(38, 0))
            | Numeric(ExactNumberInfo::Precision(38) | ExactNumberInfo::PrecisionAndScale(38, 0)) => {
                decimal(38, 0)
            }
            Decimal(digits) | Numeric(digits)
                if matches!(
                    digits,
                    ExactNumberInfo::Precision(1..=38) | ExactNumberInfo::PrecisionAndScale(1..=38, 0..)
                ) =>
            {
                return Ok(None);
            }
            Custom(name, limits) if limits.is_empty() && name.to_string().eq_ignore_ascii_case("inet") => {
                ValueType::Inet.arrow()
            }
            Custom(name, limits) if limits.is_empty() && name.to_string().eq_ignore_ascii_case("cidr") => {
                ValueType::Cidr.arrow()
            }
            Varchar(None) | CharacterVarying(None) | Text => DataType::Utf8,
            Bool
            | Boolean
            | SmallInt(None)
            | Int2(None)
            | Int(None)
            | Integer(None)
            | Int4(None)
            | BigInt(None)
            | Int8(None)
            | Double(ExactNumberInfo::None)
            | DoublePrecision
            | Float8
            | Date
            | Interval { fields: None, precision: None } => return Ok(None),
            _ => return Err(SqlError::unsupported(format!("a cast to {written}")).into()),
        };
        Ok(Some(Arc::new(Field::new("", ty, true))))
    }
}
