//! Has a sort leave rows that tie in the order in which they came.
//!
//! DataFusion's order among them depends on how many rows it is given and asked for. So the pages of one answer, each
//! with its own `OFFSET`, would repeat some rows and miss others.
//!
//! What is computed from groups comes in one order from the root, and in that of all its columns from ranges. So there
//! the columns decide first.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use arrow::array::Int64Array;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{
    ColumnarValue, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::keys::{Zeros, signs_of};
use super::{is_pipeline, is_sorted};
use crate::algebra::{self, Names};

pub(super) const ARRIVAL: &str = "arrival";

/// It costs a column, so a plan in which no operator can tell is left as it is.
pub(super) fn keep_ties_in_order(plan: LogicalPlan, names: &Names, zeros: Zeros) -> Result<LogicalPlan> {
    let shows_ties = |operator: &LogicalPlan| match operator {
        LogicalPlan::Sort(sort) if sort.fetch.is_some() && zeros == Zeros::Two => Ok(true),
        LogicalPlan::Sort(_) | LogicalPlan::Window(_) | LogicalPlan::Aggregate(_) => {
            Ok(is_sorted(operator.inputs()[0]))
        }
        _ => Ok(matches!(operator, LogicalPlan::Limit(_))),
    };
    if !plan.exists(shows_ties)? {
        return Ok(plan);
    }
    let stable = plan.transform_up(|operator| {
        let LogicalPlan::Sort(mut sort) = operator else { return Ok(Transformed::no(operator)) };
        let columns = algebra::columns(&sort.input);
        if !is_pipeline(&sort.input) && !is_sorted(&sort.input) {
            sort.expr.extend(algebra::by_all_columns(&sort.input));
        }
        if zeros == Zeros::Two {
            sort.expr.extend(signs_of(&sort));
        }
        let arrival = ScalarUDF::from(Arrival(Signature::nullary(Volatility::Volatile)));
        let (call, number) = names.define("", arrival.call(Vec::new()));
        sort.input = Arc::new(algebra::extend(Arc::unwrap_or_clone(sort.input), vec![call])?);
        sort.expr.push(number.sort(true, false));
        algebra::project(LogicalPlan::Sort(sort), columns).map(Transformed::yes)
    })?;
    Ok(stable.data)
}

/// Gives each row a greater number than the last. Only their order counts, so all plans draw on one counter.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Arrival(Signature);

impl ScalarUDFImpl for Arrival {
    fn name(&self) -> &str {
        ARRIVAL
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        static NEXT: AtomicI64 = AtomicI64::new(0);
        let rows = call.number_rows as i64;
        let first = NEXT.fetch_add(rows, Relaxed);
        Ok(ColumnarValue::Array(Arc::new(Int64Array::from_iter_values(first..first + rows))))
    }
}
