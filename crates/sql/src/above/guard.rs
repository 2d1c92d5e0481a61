//! Stands between every two of DataFusion's operators, and bounds what each can make in one go.
//!
//! DataFusion accounts for what an operator keeps, but not for the batch that it is making, and it counts batches in
//! rows. A join or a constant can repeat one long string in every row. An operator's rows are no wider than its inputs'
//! and its constants together, though, and those pass a guard first. So the guards add up the widest row that each has
//! seen, and stop the plan before one batch of such rows would be too large. It is then run with shorter batches.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Poll, ready};

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties,
    ReplaceChildrenOptions,
};
use expr::checkpoint;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use super::ties;
use super::window::Window;
use crate::SqlError;

/// For one batch of each operator of a plan, all together.
pub(super) const BATCHES_BYTES: usize = 32 << 20;
/// What an array takes when it is empty.
const ARRAY_BYTES: usize = 512;
/// What an aggregate may take for a new group. DataFusion accounts for it only after the batch.
const STATE_BYTES: usize = 512;
/// After so many batches the plan gives up its thread.
const BATCHES_PER_TURN: usize = 256;

type Operator = Arc<dyn ExecutionPlan>;

/// The error that shorter batches may cure. Expressions give it too.
pub(super) fn oversized() -> SqlError {
    expr::Error::TooLarge.into()
}

/// What the guards of one run of a plan share.
#[derive(Debug)]
pub(super) struct Limits {
    batch_rows: usize,
    /// The plan's constant strings, and the widest row at each guard.
    width: AtomicUsize,
    batches: AtomicUsize,
}

impl Limits {
    pub fn new(batch_rows: usize, constants: usize) -> Arc<Self> {
        Arc::new(Self { batch_rows, width: constants.into(), batches: 0.into() })
    }

    /// Fails with [`oversized`] if batches are too long for rows so much wider.
    fn widen(&self, bytes: usize) -> Result<(), SqlError> {
        let width = self.width.fetch_add(bytes, Relaxed) + bytes;
        if width.saturating_mul(self.batch_rows) > BATCHES_BYTES { Err(oversized()) } else { Ok(()) }
    }

    /// Puts a guard over every operator.
    pub fn guard(self: &Arc<Self>, plan: Operator) -> Result<Operator> {
        self.guard_below(plan, None)
    }

    fn guard_below(self: &Arc<Self>, mut operator: Operator, window: Option<Window>) -> Result<Operator> {
        self.widen(size_of::<i128>() * operator.schema().fields().len())?;
        self.widen(
            operator.downcast_ref().map_or(0, |node| STATE_BYTES * AggregateExec::aggr_expr(node).len()),
        )?;
        let own = Window::of(&operator);
        let inputs =
            operator.children().into_iter().map(|input| self.guard_below(input.clone(), own.clone()));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        if !inputs.is_empty() {
            operator = operator
                .replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))?;
        }
        Ok(Arc::new(Guard { input: operator, limits: self.clone(), window, own }))
    }
}

#[derive(Clone, Debug)]
struct Guard {
    input: Operator,
    limits: Arc<Limits>,
    /// Of the operator that reads from this guard.
    window: Option<Window>,
    /// Of its input.
    own: Option<Window>,
}

impl Guard {
    /// Checks each batch before the operator above sees it.
    fn inspect(mut self) -> impl FnMut(RecordBatch) -> Result<RecordBatch, SqlError> {
        let mut widest = 0;
        move |batch| {
            self.own.iter().for_each(Window::release);
            let width = batch.columns().iter().map(|column| longest_text(column)).sum::<usize>();
            self.limits.widen(width.saturating_sub(widest))?;
            widest = widest.max(width);
            self.window.iter_mut().try_for_each(|window| window.admit(&batch))?;
            let bytes = used_bytes(&batch)? + ARRAY_BYTES * batch.num_columns();
            checkpoint(bytes)?;
            // DataFusion charges an operator for the whole of every buffer that a slice points into.
            if batch.get_array_memory_size() <= 4 * bytes {
                return Ok(batch);
            }
            Ok(take_record_batch(&batch, &UInt32Array::from_iter_values(0..batch.num_rows() as u32))?)
        }
    }
}

impl ExecutionPlan for Guard {
    fn name(&self) -> &str {
        "Guard"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Operator>) -> Result<Operator> {
        Ok(Arc::new(Self { input: children.swap_remove(0), ..Self::clone(&self) }))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (most, mut inspect) = (self.limits.batch_rows, self.clone().inspect());
        let batches = self
            .input
            .execute(partition, context)?
            .map_ok(move |batch| stream::iter(slices(batch, most)).map(Result::Ok))
            .try_flatten()
            .map(move |batch: Result<_>| Ok(inspect(batch?)?));
        let batches = in_turns(batches, self.limits.clone());
        let batches = match self.window.as_ref().and_then(Window::keys_of_ties) {
            Some(keys) => ties::keep_together(batches, keys).boxed(),
            None => batches.boxed(),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for Guard {
    fn fmt_as(&self, _: DisplayFormatType, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self.name())
    }
}

/// A join can produce rows for minutes without reading any, and would keep its thread for as long.
fn in_turns<S: Stream + Unpin>(mut batches: S, limits: Arc<Limits>) -> impl Stream<Item = S::Item> {
    let mut pause = false;
    stream::poll_fn(move |context| {
        if std::mem::take(&mut pause) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let batch = ready!(batches.poll_next_unpin(context));
        pause = (limits.batches.fetch_add(1, Relaxed) + 1).is_multiple_of(BATCHES_PER_TURN);
        Poll::Ready(batch)
    })
}

/// An empty batch gives one too, so that it passes a checkpoint.
fn slices(batch: RecordBatch, most: usize) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    (0..rows.max(1)).step_by(most).map(move |start| compact(batch.slice(start, most.min(rows - start))))
}

/// A slice of long numerics shares the buffer of the whole, and a sort would count all of that for each slice.
fn compact(batch: RecordBatch) -> RecordBatch {
    if batch.columns().iter().all(|column| column.as_binary_view_opt().is_none()) {
        return batch;
    }
    RecordBatch::try_new(batch.schema(), batch.columns().iter().map(expr::compact).collect())
        .expect("the types are the same")
}

pub(super) fn is_text(ty: &DataType) -> bool {
    matches!(ty, DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View)
}

pub(super) fn longest_text(array: &dyn Array) -> usize {
    let longest = match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().offsets().lengths().max(),
        DataType::LargeUtf8 => array.as_string::<i64>().offsets().lengths().max(),
        DataType::Utf8View => array.as_string_view().lengths().max().map(|length| length as usize),
        _ => None,
    };
    longest.unwrap_or(0)
}

pub(crate) fn used_bytes(batch: &RecordBatch) -> Result<usize> {
    batch.columns().iter().map(|column| Ok(column.to_data().get_slice_memory_size()?)).sum()
}
