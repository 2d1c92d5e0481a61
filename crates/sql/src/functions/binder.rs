//! The functions as DataFusion's binder sees them: names and result types, with nothing to run.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::functions::{datetime, math};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility,
};
use expr::functions::{ALIASES, bind, names};
use expr::{Expr, Literal, Node, ValueType};
use layout::ColumnId;

use crate::convert::from_scalar;
use crate::error::to_datafusion;

static FUNCTIONS: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(|| {
    let any = vec![TypeSignature::Nullary, TypeSignature::VariadicAny];
    let signature = Signature::one_of(any, Volatility::Immutable);
    let ours = names().map(|name| {
        let aliases = ALIASES.iter().filter(|(_, of)| *of == name).map(|(alias, _)| *alias);
        Arc::new(ScalarUDF::from(Declared { name, signature: signature.clone() }).with_aliases(aliases))
    });
    ours.chain(borrowed()).collect()
});

/// The planner replaces the clock's by constants, and `random` is run only above the aggregates.
fn borrowed() -> [Arc<ScalarUDF>; 3] {
    [datetime::now(&Default::default()), datetime::current_date(), math::random()]
}

/// Every function that a query may call.
pub fn scalar_functions() -> &'static [Arc<ScalarUDF>] {
    &FUNCTIONS
}

/// The same for people, an overload to a line, as in `round(DECIMAL, INTEGER)`.
pub fn signatures() -> Vec<String> {
    let borrowed = borrowed().map(|function| format!("{}()", function.name()));
    let mut all: Vec<_> = expr::functions::signatures().chain(borrowed).collect();
    all.sort();
    all
}

/// Whether the timestamp that a call gives is [one with a time zone](ValueType::timestamptz) in PostgreSQL.
fn gives_instant(name: &str, arguments: &[FieldRef]) -> bool {
    let has = |ty: DataType| arguments.iter().any(|argument| *argument.data_type() == ty);
    let has_zone = arguments.get(2).is_some_and(|third| third.data_type().is_string());
    match name {
        "to_timestamp" | "instant_of_text" => true,
        "local_time" | "key_of_range" => false,
        "nullif" if *arguments[0].data_type() == ValueType::Timestamp.arrow() => false,
        "timezone" => has(ValueType::Timestamp.arrow()),
        "date_trunc" | "time_bucket" if has_zone => true,
        "date_trunc" | "date_bin" | "time_bucket" if !has(ValueType::Timestamp.arrow()) => true,
        _ => has(ValueType::timestamptz()),
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Declared {
    name: &'static str,
    signature: Signature,
}

impl ScalarUDFImpl for Declared {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let operand = |(field, constant): (&FieldRef, &Option<&ScalarValue>)| match constant {
            _ if field.data_type().is_null() => Ok(Expr::literal(ValueType::Boolean, Literal::Null)),
            Some(value) if let Ok(constant) = from_scalar(value) => Ok(constant),
            _ => Ok(Expr { ty: ValueType::from_arrow(field.data_type())?, node: Node::Column(ColumnId(0)) }),
        };
        let operands = call.arg_fields.iter().zip(call.scalar_arguments).map(operand);
        let operands = operands.collect::<expr::Result<_>>().map_err(to_datafusion)?;
        let bound = bind(self.name, operands).map_err(to_datafusion)?;
        let is_instant = bound.ty == ValueType::Timestamp && gives_instant(self.name, call.arg_fields);
        let ty = if is_instant { ValueType::timestamptz() } else { bound.ty.arrow() };
        Ok(Arc::new(Field::new(self.name, ty, true)))
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} depends on its constant arguments", self.name)
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("{} was left for DataFusion to run", self.name)
    }
}
