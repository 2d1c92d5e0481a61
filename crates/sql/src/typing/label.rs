//! A function that keeps a cast visible until the query has been bound.
//!
//! DataFusion tells columns apart by names that leave casts out, so it would make one column of `sum(x)` and
//! `sum(x::DOUBLE)`. Every cast is therefore wrapped in `label(cast, 'type')`, which typing unwraps.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

pub(crate) const LABEL: &str = "cast";

#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Label(Signature);

impl Label {
    pub fn new() -> Self {
        Self(Signature::any(2, Volatility::Immutable))
    }
}

impl ScalarUDFImpl for Label {
    fn name(&self) -> &str {
        LABEL
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}
