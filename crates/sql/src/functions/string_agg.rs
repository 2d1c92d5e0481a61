//! DataFusion's `string_agg`, within a limit. It is the one aggregate whose result can outgrow its input.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::functions_aggregate::string_agg::StringAgg;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::physical_expr::expressions::Literal;
use expr::checkpoint;
use itertools::Itertools;

use crate::SqlError;
use crate::error::to_datafusion;

const MOST_BYTES: usize = 8 << 20;

pub(super) fn string_agg() -> Arc<AggregateUDF> {
    Arc::new(Bounded(StringAgg::new()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded(StringAgg);

impl AggregateUDFImpl for Bounded {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(args)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let separator = args.exprs.get(1).and_then(|second| second.downcast_ref::<Literal>());
        let separator = separator.and_then(|text| text.value().try_as_str()?).unwrap_or_default();
        checkpoint(2 * separator.len()).map_err(to_datafusion)?;
        let sorts_with = (args.is_distinct && args.order_bys.is_empty()).then(|| separator.to_owned());
        Ok(Box::new(Counted {
            separator: separator.len(),
            joined: self.0.accumulator(args)?,
            sorts_with,
            bytes: 0,
        }))
    }
}

#[derive(Debug)]
struct Counted {
    joined: Box<dyn Accumulator>,
    separator: usize,
    /// The separator, if the strings are distinct and have been given no order. DataFusion would leave them in any.
    sorts_with: Option<String>,
    /// No less than the result's length.
    bytes: usize,
}

impl Counted {
    fn grow(&mut self, values: &ArrayRef) -> Result<(), SqlError> {
        let more = values.to_data().get_slice_memory_size()? + values.len() * self.separator;
        self.bytes += more;
        if self.bytes > MOST_BYTES {
            return Err(SqlError::TooLarge("string_agg would be over 8 MiB; give it fewer rows".into()));
        }
        Ok(checkpoint(more)?)
    }

    /// A window takes a copy for each row.
    fn before_copying(&self) -> Result<(), SqlError> {
        Ok(checkpoint(2 * self.bytes)?)
    }
}

impl Accumulator for Counted {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.grow(&values[0])?;
        self.joined.update_batch(values)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.grow(&states[0])?;
        self.joined.merge_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.before_copying()?;
        let Some(separator) = &self.sorts_with else { return self.joined.evaluate() };
        let [ScalarValue::List(distinct)] = &self.joined.state()?[..] else {
            return internal_err!("the state of string_agg is a list of its strings");
        };
        let texts = cast(distinct.values(), &DataType::LargeUtf8)?;
        let texts: Vec<_> = texts.as_string::<i64>().iter().flatten().sorted_unstable().collect();
        Ok(ScalarValue::LargeUtf8((!texts.is_empty()).then(|| texts.join(separator))))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.before_copying()?;
        self.joined.state()
    }

    /// With room for the copy that is its result.
    fn size(&self) -> usize {
        self.joined.size().max(self.bytes) + self.bytes + self.sorts_with.as_ref().map_or(0, String::len)
    }
}
