//! The operator behind `time_bucket_gapfill`: it adds a row for each bucket that a series of groups lacks.
//!
//! It reads its groups in the order of their keys, and makes one batch at a time. It also keeps that order, so an aggregate
//! over it by those keys holds one series at a time, however many buckets were empty.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::{cast, concat_batches, partition, take};
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano, SchemaRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, DFSchemaRef, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{
    EquivalenceProperties, LexOrdering, OrderingRequirements, PhysicalExpr, PhysicalSortExpr,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use expr::Interval;
use futures::{TryStreamExt, stream};

use crate::SqlError;

/// The buckets that every series is to have. Times are in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Buckets {
    pub first: i64,
    /// No bucket starts at or after it.
    pub end: i64,
    pub width: IntervalMonthDayNano,
}

/// Its input's columns are the keys that tell the series apart, then the bucket, and then the aggregates.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Gaps {
    input: LogicalPlan,
    /// How many there are.
    pub keys: usize,
    buckets: Buckets,
    schema: DFSchemaRef,
}

impl Gaps {
    pub fn filled(input: LogicalPlan, keys: usize, buckets: Buckets) -> Result<LogicalPlan> {
        Ok(LogicalPlan::Extension(Extension { node: Arc::new(Self::new(input, keys, buckets)?) }))
    }

    fn new(input: LogicalPlan, keys: usize, buckets: Buckets) -> Result<Self> {
        let fields = input.schema().iter();
        let fields = fields.map(|(table, it)| (table.cloned(), Arc::new((**it).clone().with_nullable(true))));
        let schema = Arc::new(DFSchema::new_with_metadata(fields.collect(), Default::default())?);
        Ok(Self { input, keys, buckets, schema })
    }

    pub fn of(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    pub(super) fn operator(&self, input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        let schema = self.schema.inner().clone();
        let order = EquivalenceProperties::new_with_orderings(schema.clone(), [by_first(self.keys, &schema)]);
        let (one, behaviour) = (Partitioning::UnknownPartitioning(1), input.properties());
        let properties = PlanProperties::new(order, one, behaviour.emission_type, behaviour.boundedness);
        Arc::new(GapsExec { input, keys: self.keys, buckets: self.buckets, properties: properties.into() })
    }
}

fn by_first(columns: usize, schema: &SchemaRef) -> Vec<PhysicalSortExpr> {
    let column = |place| Arc::new(Column::new(schema.field(place).name(), place));
    (0..columns).map(|place| PhysicalSortExpr::new_default(column(place)).nulls_last()).collect()
}

impl PartialOrd for Gaps {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl UserDefinedLogicalNodeCore for Gaps {
    fn name(&self) -> &str {
        "Gaps"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Gaps of {} keys in {:?}", self.keys, self.buckets)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Self::new(inputs.swap_remove(0), self.keys, self.buckets)
    }
}

#[derive(Clone, Debug)]
pub(super) struct GapsExec {
    input: Arc<dyn ExecutionPlan>,
    keys: usize,
    buckets: Buckets,
    properties: Arc<PlanProperties>,
}

impl DisplayAs for GapsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for GapsExec {
    fn name(&self) -> &str {
        "GapsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn required_input_ordering(&self) -> Vec<Option<OrderingRequirements>> {
        vec![LexOrdering::new(by_first(self.keys + 1, &self.input.schema())).map(Into::into)]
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
        Ok(Arc::new(Self { input: children.swap_remove(0), ..(*self).clone() }))
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let most = task.session_config().batch_size();
        let filler = Filler::new(self.schema(), self.keys, self.buckets);
        let batches =
            stream::try_unfold((self.input.execute(partition, task)?, filler), move |state| async move {
                let (mut input, mut filler) = state;
                loop {
                    match filler.next_batch(most)? {
                        Some(batch) => return Ok(Some((batch, (input, filler)))),
                        None if filler.has_all => return Ok(None),
                        None => filler.take_in(input.try_next().await?)?,
                    }
                }
            });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

/// Walks the sorted groups. A group's turn comes once the next is known, which tells whether its series has ended.
struct Filler {
    keys: usize,
    buckets: Buckets,
    groups: RecordBatch,
    times: Int64Array,
    /// For each group whose turn may come, whether it is the last of its series.
    ends_series: Vec<bool>,
    has_all: bool,
    /// The group whose turn it is, whether it has been given, and the next bucket that its series may lack.
    place: usize,
    is_given: bool,
    next: i64,
}

impl Filler {
    fn new(schema: SchemaRef, keys: usize, buckets: Buckets) -> Self {
        let (groups, times, ends_series) =
            (RecordBatch::new_empty(schema), Int64Array::new_null(0), Vec::new());
        Self {
            keys,
            buckets,
            groups,
            times,
            ends_series,
            has_all: false,
            place: 0,
            is_given: false,
            next: buckets.first,
        }
    }

    /// `None` is the end of the groups.
    fn take_in(&mut self, more: Option<RecordBatch>) -> Result<()> {
        let (schema, waiting) = (self.groups.schema(), self.groups.num_rows() - self.place);
        self.has_all = more.is_none();
        self.groups =
            concat_batches(&schema, [&self.groups.slice(self.place, waiting)].into_iter().chain(&more))?;
        // Without keys there is one series, even if it has no group.
        if self.has_all && waiting == 0 && self.keys == 0 {
            let nulls = schema.fields().iter().map(|field| new_null_array(field.data_type(), 1));
            (self.groups, self.is_given) = (RecordBatch::try_new(schema.clone(), nulls.collect())?, true);
        }
        let count = self.groups.num_rows();
        (self.place, self.ends_series) = (0, vec![false; count]);
        match self.keys {
            0 => self.ends_series.last_mut().into_iter().for_each(|last| *last = true),
            keys => {
                let series = partition(&self.groups.columns()[..keys])?.ranges();
                series
                    .into_iter()
                    .filter(|it| !it.is_empty())
                    .for_each(|it| self.ends_series[it.end - 1] = true)
            }
        }
        self.ends_series.truncate(count.saturating_sub(usize::from(!self.has_all)));
        self.times =
            cast(self.groups.column(self.keys), &DataType::Int64)?.as_primitive::<Int64Type>().clone();
        Ok(())
    }

    /// The group whose keys the next row has, and the row's bucket if it fills a gap.
    fn next_row(&mut self) -> Result<Option<(usize, Option<i64>)>, SqlError> {
        let (Buckets { first, end, .. }, width) = (self.buckets, Interval::from(self.buckets.width));
        while let Some(&ends_series) = self.ends_series.get(self.place) {
            let time = self.times.is_valid(self.place).then(|| self.times.value(self.place));
            let gaps_end = match (self.is_given, ends_series) {
                (false, _) => time.map_or(end, |time| time.min(end)),
                (true, true) => end,
                (true, false) => i64::MIN,
            };
            let bucket = self.next;
            if bucket < gaps_end {
                self.next = width.after(bucket)?;
                return Ok(Some((self.place, Some(bucket))));
            }
            if !self.is_given {
                self.is_given = true;
                if time == Some(bucket) {
                    self.next = width.after(bucket)?;
                }
                return Ok(Some((self.place, None)));
            }
            (self.place, self.is_given) = (self.place + 1, false);
            if ends_series {
                self.next = first;
            }
        }
        Ok(None)
    }

    fn next_batch(&mut self, most: usize) -> Result<Option<RecordBatch>> {
        let rows =
            std::iter::from_fn(|| self.next_row().transpose()).take(most).collect::<Result<Vec<_>, _>>()?;
        if rows.is_empty() {
            return Ok(None);
        }
        let all = UInt32Array::from_iter_values(rows.iter().map(|&(place, _)| place as u32));
        let real =
            UInt32Array::from_iter(rows.iter().map(|&(place, gap)| gap.is_none().then_some(place as u32)));
        let own_time = |place| self.times.is_valid(place).then(|| self.times.value(place));
        let times = Int64Array::from_iter(rows.iter().map(|&(place, gap)| gap.or_else(|| own_time(place))));
        let column = |(place, values): (usize, &ArrayRef)| match place.cmp(&self.keys) {
            Ordering::Less => take(values, &all, None),
            Ordering::Equal => cast(&times, values.data_type()),
            Ordering::Greater => take(values, &real, None),
        };
        let columns = self.groups.columns().iter().enumerate().map(column).collect::<Result<_, _>>()?;
        Ok(Some(RecordBatch::try_new(self.groups.schema(), columns)?))
    }
}
