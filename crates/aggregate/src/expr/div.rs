//! `div(a, b)`: the truncated quotient of two integers of up to 38 digits, which is what `/` means for sums.

use std::sync::Arc;

use arrow::array::{ArrowNativeTypeOp, AsArray, Decimal128Array};
use arrow::compute::kernels::arity;
use arrow::datatypes::{DataType, Decimal128Type};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

use super::ValueType;

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Div(Signature);

impl Div {
    pub fn new() -> Self {
        Self(Signature::user_defined(Volatility::Immutable))
    }
}

impl ScalarUDFImpl for Div {
    fn name(&self) -> &str {
        "div"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        let whole =
            |ty: &DataType| ty.is_integer() || matches!(ty, DataType::Null | DataType::Decimal128(_, 0));
        if arguments.len() != 2 || !arguments.iter().all(whole) {
            return plan_err!("div takes two integers");
        }
        Ok(vec![ValueType::HUGEINT.arrow(); 2])
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(ValueType::HUGEINT.arrow())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = ColumnarValue::values_to_arrays(&call.args)?;
        let [dividends, divisors] = [0, 1].map(|side| arrays[side].as_primitive::<Decimal128Type>());
        let quotients: Decimal128Array = arity::try_binary(dividends, divisors, i128::div_checked)?;
        Ok(ColumnarValue::Array(Arc::new(quotients.with_data_type(ValueType::HUGEINT.arrow()))))
    }
}
