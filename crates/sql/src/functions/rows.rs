//! Row values such as `(a, b)`, where they are counted or sought with `IN`. Each runs as one string: see [`expr::Op::Row`].

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

pub(crate) const ROW: &str = "(row)";
pub(crate) const ROW_OR_NULL: &str = "(row or null)";

/// Those that `syntax` writes.
pub(crate) fn row_functions() -> [Arc<ScalarUDF>; 2] {
    [ROW, ROW_OR_NULL].map(|name| Arc::new(declare(name, DataType::Utf8)))
}

pub(crate) fn row(fields: Vec<Expr>) -> Expr {
    declare(ROW, DataType::Utf8).call(fields)
}

/// `list` is any number of rows, one after the other.
pub(crate) fn in_rows(row: Expr, list: Expr) -> Expr {
    declare("(in rows)", DataType::Boolean).call(vec![row, list])
}

pub(crate) fn row_fields(expr: &Expr) -> Option<&[Expr]> {
    match expr {
        Expr::Alias(alias) => row_fields(&alias.expr),
        Expr::ScalarFunction(call) if [ROW, ROW_OR_NULL].contains(&call.name()) => Some(&call.args),
        _ => None,
    }
}

/// Whether the one column of a subquery under `IN` stands for several.
pub(crate) fn gives_rows(subquery: &LogicalPlan) -> bool {
    matches!(subquery, LogicalPlan::Projection(list) if row_fields(&list.expr[0]).is_some())
}

fn declare(name: &'static str, ty: DataType) -> ScalarUDF {
    Declared { name, ty, signature: Signature::variadic_any(Volatility::Immutable) }.into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Declared {
    name: &'static str,
    ty: DataType,
    signature: Signature,
}

impl ScalarUDFImpl for Declared {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.ty.clone())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("DataFusion evaluates no scalar function of ours")
    }
}
