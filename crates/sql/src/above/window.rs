//! Bounds the rows and results of window functions, which DataFusion may hold all at once and does not account for.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

use super::guard::{is_text, longest_text, used_bytes};
use crate::SqlError;

const MOST_BYTES: usize = 96 << 20;

/// One operator's window functions, and what they have been given so far.
#[derive(Clone, Debug, Default)]
pub(super) struct Window {
    texts: Vec<TextFunction>,
    others: usize,
    rows: usize,
    /// The bytes of its input, if it is an operator that keeps them all.
    kept: Option<usize>,
}

#[derive(Clone, Debug)]
struct TextFunction {
    arguments: Vec<Arc<dyn PhysicalExpr>>,
    /// Whether a result may hold all rows' strings, and not just one row's.
    joins_rows: bool,
    widest: usize,
}

impl Window {
    pub fn of(operator: &Arc<dyn ExecutionPlan>) -> Option<Self> {
        let bounded = || operator.downcast_ref().map(BoundedWindowAggExec::window_expr);
        let functions = operator.downcast_ref().map(WindowAggExec::window_expr).or_else(bounded)?;
        let mut window = Self { kept: operator.is::<WindowAggExec>().then_some(0), ..Self::default() };
        for function in functions {
            if !function.field().is_ok_and(|field| is_text(field.data_type())) {
                window.others += 1;
                continue;
            }
            let any = function.as_any();
            let sliding = || any.downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr);
            let aggregate =
                any.downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr).or_else(sliding);
            let joins_rows = aggregate.is_some_and(|call| call.fun().name() == "string_agg");
            window.texts.push(TextFunction { arguments: function.expressions(), joins_rows, widest: 0 });
        }
        Some(window)
    }

    /// Fails if the results could be too large once the operator has this batch too.
    pub fn admit(&mut self, batch: &RecordBatch) -> Result<(), SqlError> {
        self.rows += batch.num_rows();
        if let Some(kept) = &mut self.kept {
            *kept += used_bytes(batch)?;
        }
        let mut row_bytes = self.others * size_of::<i64>();
        for function in &mut self.texts {
            let mut width = size_of::<i32>();
            for argument in &function.arguments {
                width += longest_text(&argument.evaluate(batch)?.into_array(batch.num_rows())?);
            }
            function.widest = function.widest.max(width);
            row_bytes += function.widest * if function.joins_rows { self.rows } else { 1 };
        }
        if self.rows.saturating_mul(row_bytes).saturating_add(self.kept.unwrap_or(0)) > MOST_BYTES {
            return Err(SqlError::TooLarge(
                "the window functions need too much memory; give them fewer rows".into(),
            ));
        }
        Ok(())
    }
}
