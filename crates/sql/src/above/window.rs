//! Bounds the rows and results of window functions, which DataFusion may hold all at once and does not account for.

use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use arrow::compute::partition;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr, WindowExpr,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use host::Reservation;

use super::guard::{is_text, longest_text, used_bytes};
use crate::SqlError;

/// For the rows that are kept, and the results.
const MOST_BYTES: usize = 96 << 20;
/// For all rows, the results, and what it takes to compute those.
const MOST_WORKING_BYTES: usize = 160 << 20;
/// Results are first listed one by one, and a sliding extreme lists its frame's values with their own.
const LISTED_BYTES: usize = 2 * size_of::<ScalarValue>();
/// An operator that keeps all rows also keeps an array for each function and partition.
const PARTITION_BYTES: usize = 400;
const NEAR_ROWS: u64 = 8192;

/// One operator's window functions, and what they have been given so far.
#[derive(Clone, Debug, Default)]
pub(super) struct Window {
    texts: Vec<TextFunction>,
    others: usize,
    rows: usize,
    input_bytes: usize,
    keeps_all: bool,
    /// For each row at once, at the worst.
    listed_bytes: usize,
    partition_by: Vec<Arc<dyn PhysicalExpr>>,
    partitions: usize,
    keys_of_ties: Option<Vec<Arc<dyn PhysicalExpr>>>,
    /// For what the operator will take in one go. The guards below and above it share this.
    room: Arc<Mutex<Option<Reservation>>>,
}

#[derive(Clone, Debug)]
struct TextFunction {
    arguments: Vec<Arc<dyn PhysicalExpr>>,
    /// Whether a result may hold all rows' strings, and not just one row's.
    joins_rows: bool,
    widest: usize,
}

fn functions_of(operator: &Arc<dyn ExecutionPlan>) -> Option<&[Arc<dyn WindowExpr>]> {
    let bounded = || operator.downcast_ref().map(BoundedWindowAggExec::window_expr);
    operator.downcast_ref().map(WindowAggExec::window_expr).or_else(bounded)
}

/// Whether it has a window function whose results may depend on the order of the rows that tie.
pub(super) fn heeds_ties(operator: &Arc<dyn ExecutionPlan>) -> bool {
    functions_of(operator).unwrap_or_default().iter().any(|function| {
        let WindowFrame { units, start_bound, end_bound, .. } = &**function.get_window_frame();
        function.as_any().is::<StandardWindowExpr>()
            || *units == WindowFrameUnits::Rows && !(start_bound.is_unbounded() && end_bound.is_unbounded())
            || function.field().is_ok_and(|field| is_text(field.data_type()))
    })
}

impl Window {
    pub fn of(operator: &Arc<dyn ExecutionPlan>) -> Option<Self> {
        let functions = functions_of(operator)?;
        let mut window = Self { keeps_all: operator.is::<WindowAggExec>(), ..Self::default() };
        // The functions list their results one after the other, but may slide side by side.
        let lists = usize::from(functions.iter().any(|function| lists_results(&**function)))
            + functions.iter().filter(|function| lists_frame(&***function)).count();
        window.listed_bytes = LISTED_BYTES * lists;
        if window.keeps_all {
            window.partition_by = functions.first()?.partition_by().to_vec();
        } else if let Some(function) = functions.iter().find(|it| is_range_before_row(it.get_window_frame()))
        {
            let order = function.order_by().iter().map(|key| key.expr.clone());
            window.keys_of_ties = Some(function.partition_by().iter().cloned().chain(order).collect());
        }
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

    /// If rows that tie must [reach the operator together](super::ties), what tells them apart.
    pub fn keys_of_ties(&self) -> Option<Vec<Arc<dyn PhysicalExpr>>> {
        self.keys_of_ties.clone()
    }

    /// Fails if the results could be too large once the operator has this batch too.
    pub fn admit(&mut self, batch: &RecordBatch) -> Result<(), SqlError> {
        self.rows += batch.num_rows();
        self.input_bytes += used_bytes(batch)?;
        if !self.partition_by.is_empty() {
            let keys = self.partition_by.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows()));
            self.partitions += partition(&keys.collect::<Result<Vec<_>, _>>()?)?.len();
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
        let results = self.rows.saturating_mul(row_bytes);
        let working = self.rows * self.listed_bytes
            + self.partitions * (self.others + self.texts.len()) * PARTITION_BYTES;
        if results.saturating_add(if self.keeps_all { self.input_bytes } else { 0 }) > MOST_BYTES
            || results + self.input_bytes + working > MOST_WORKING_BYTES
        {
            return Err(SqlError::TooLarge(
                "the window functions need too much memory; give them fewer rows".into(),
            ));
        }
        // An operator that keeps all rows copies them at the end. Another's frames fill as the rows come, and are measured.
        let at_once = if self.keeps_all {
            results + self.input_bytes + working
        } else {
            self.rows * self.listed_bytes.min(LISTED_BYTES)
        };
        self.release();
        *self.room.lock().expect("nothing panics under this lock") = host::reserve(at_once)?;
        Ok(())
    }

    /// When the operator has given rows, it has taken the room that was kept for them.
    pub fn release(&self) {
        self.room.lock().expect("nothing panics under this lock").take();
    }
}

fn is_range_before_row(frame: &WindowFrame) -> bool {
    frame.units == WindowFrameUnits::Range && matches!(frame.end_bound, WindowFrameBound::Preceding(_))
}

/// Whether the bound is sure to lie close to the current row.
fn is_near(frame: &WindowFrame, bound: &WindowFrameBound) -> bool {
    use WindowFrameBound::{CurrentRow, Following, Preceding};
    frame.units == WindowFrameUnits::Rows
        && matches!(
            bound,
            CurrentRow
                | Preceding(ScalarValue::UInt64(Some(..=NEAR_ROWS)))
                | Following(ScalarValue::UInt64(Some(..=NEAR_ROWS)))
        )
}

/// Whether the function may wait for the end of a partition, and then compute each row's result by itself.
fn lists_results(function: &dyn WindowExpr) -> bool {
    let (frame, any) = (function.get_window_frame(), function.as_any());
    let has_one_result = any.is::<PlainAggregateWindowExpr>() && frame.end_bound.is_unbounded();
    let evaluator =
        any.downcast_ref::<StandardWindowExpr>().map(|call| call.get_standard_func_expr().create_evaluator());
    match evaluator {
        // Only `lead` looks ahead without a frame.
        Some(Ok(evaluator)) if !evaluator.uses_window_frame() => {
            evaluator.get_range(0, usize::MAX).is_ok_and(|rows| rows.end as u64 > NEAR_ROWS)
        }
        _ => !has_one_result && !is_near(frame, &frame.end_bound),
    }
}

/// Whether the function keeps the values of a frame that may be as long as a partition.
fn lists_frame(function: &dyn WindowExpr) -> bool {
    let frame = function.get_window_frame();
    let call = function.as_any().downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr);
    call.is_some_and(|call| call.is_distinct() || !matches!(call.fun().name(), "sum" | "count" | "avg"))
        && !(is_near(frame, &frame.start_bound) && is_near(frame, &frame.end_bound))
}
