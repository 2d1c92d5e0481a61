//! The operator behind `generate_series`. It makes one batch at a time, so a series of any length takes little memory.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, RecordBatch, UInt32Array};
use arrow::compute::{cast, take_record_batch};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type, IntervalMonthDayNanoType};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchemaRef, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use expr::{Interval, TimeZone};
use futures::{TryStreamExt, stream};
use itertools::Itertools;

use crate::SqlError;

/// Its input's first columns are a start, a stop and a step. It repeats each row, with each value in place of the start.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub(crate) struct Series {
    input: LogicalPlan,
    /// The time zone whose days and months a step counts, unless that is UTC.
    pub zone: Option<String>,
}

impl Series {
    pub fn over(input: LogicalPlan, zone: Option<String>) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(Self { input, zone }) })
    }

    pub fn of(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    pub fn is(plan: &LogicalPlan) -> bool {
        Self::of(plan).is_some()
    }
}

impl UserDefinedLogicalNodeCore for Series {
    fn name(&self) -> &str {
        "Series"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Series{}", self.zone.iter().map(|zone| format!(" in {zone}")).format(""))
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { input: inputs.swap_remove(0), zone: self.zone.clone() })
    }
}

#[derive(Debug)]
pub(super) struct SeriesExec {
    input: Arc<dyn ExecutionPlan>,
    zone: Option<TimeZone>,
    properties: Arc<PlanProperties>,
}

impl SeriesExec {
    pub fn over(input: Arc<dyn ExecutionPlan>, zone: Option<TimeZone>) -> Arc<dyn ExecutionPlan> {
        let unknown = EquivalenceProperties::new(input.schema());
        let properties = Arc::new(PlanProperties::clone(input.properties()).with_eq_properties(unknown));
        Arc::new(Self { input, zone, properties })
    }
}

impl DisplayAs for SeriesExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for SeriesExec {
    fn name(&self) -> &str {
        "SeriesExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.swap_remove(0), self.zone.clone()))
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (most, zone) = (task.session_config().batch_size(), self.zone.clone().map(Arc::new));
        let expand = move |rows| std::future::ready(expand(rows, zone.clone(), most).map(stream::iter));
        let batches = self.input.execute(partition, task)?.and_then(expand).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

#[derive(Clone, Copy)]
enum Step {
    Number(i128),
    Time(Interval),
}

impl Step {
    fn all_of(steps: &ArrayRef) -> Result<Vec<Option<Self>>> {
        Ok(match steps.as_primitive_opt::<IntervalMonthDayNanoType>() {
            Some(spans) => spans.iter().map(|span| span.map(|span| Self::Time(span.into()))).collect(),
            None => numbers(steps)?.iter().map(|number| number.map(Self::Number)).collect(),
        })
    }

    fn sign(self) -> Ordering {
        match self {
            Self::Number(number) => number.cmp(&0),
            Self::Time(span) => span.length().cmp(&0),
        }
    }

    /// Each step starts from the last value, so after the end of February the months of a series end on the 28th.
    fn series(self, start: i128, stop: i128, zone: Option<Arc<TimeZone>>) -> impl Iterator<Item = i128> {
        let next = move |&value: &i128| match (self, &zone) {
            (Self::Number(number), _) => value.checked_add(number),
            (Self::Time(span), None) => span.after(value as i64).ok().map(i128::from),
            (Self::Time(span), Some(zone)) => zone.after(value as i64, span).ok().map(i128::from),
        };
        let beyond = self.sign();
        std::iter::successors(Some(start), next).take_while(move |value| value.cmp(&stop) != beyond)
    }
}

/// Integers, microseconds, or the digits of decimals.
fn numbers(values: &ArrayRef) -> Result<Decimal128Array> {
    Ok(match values.as_primitive_opt::<Decimal128Type>() {
        Some(decimals) => decimals.clone(),
        None => cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().unary(i128::from),
    })
}

/// The series of all these rows, in batches of at `most` so many.
fn expand(
    rows: RecordBatch,
    zone: Option<Arc<TimeZone>>,
    most: usize,
) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
    let (starts, stops, mut series) = (numbers(rows.column(0))?, numbers(rows.column(1))?, Vec::new());
    for (row, bounds) in (0u32..).zip(itertools::izip!(&starts, &stops, Step::all_of(rows.column(2))?)) {
        let (Some(start), Some(stop), Some(step)) = bounds else { continue };
        if step.sign().is_eq() {
            return Err(SqlError::BadSql("the step of generate_series cannot be 0".into()).into());
        }
        series.push(step.series(start, stop, zone.clone()).map(move |value| (row, value)));
    }
    Ok(series.into_iter().flatten().batching(move |values| {
        let (places, values): (Vec<_>, Vec<_>) = values.take(most).unzip();
        (!places.is_empty()).then(|| repeat(&rows, places.into(), values.into()))
    }))
}

fn repeat(rows: &RecordBatch, places: UInt32Array, values: Decimal128Array) -> Result<RecordBatch> {
    let mut columns = take_record_batch(rows, &places)?.columns().to_vec();
    columns[0] = match columns[0].data_type() {
        ty @ DataType::Decimal128(..) => Arc::new(values.with_data_type(ty.clone())),
        ty => cast(&values.unary::<_, Int64Type>(|value| value as i64), ty)?,
    };
    Ok(RecordBatch::try_new(rows.schema(), columns)?)
}
