//! The counts that a table has no place for, taken out of their flows.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use layout::Table;
use serde::{Deserialize, Serialize};

use super::Name;
use crate::own_host::OwnHost;
use crate::record::{Content, Flow, Record};

/// Each count's column, with its place in [`Flow::homeless`].
const COUNTS: [(&str, usize); 4] =
    [("reported_bytes", 0), ("reported_packets", 1), ("reported_out_bytes", 2), ("reported_out_packets", 2)];

/// What some counts were taken out of. They count only if that very attempt is committed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// See [`super::file::Header::batch`].
    pub batch: u64,
    /// The series and the sequence of its append.
    pub attempt: Name,
}

/// One batch's rows for a companion. Columns go by name, so they still fit if that table is made otherwise.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Reports {
    pub origin: Origin,
    pub rows: u32,
    columns: Vec<(String, Values)>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Values {
    Numbers(Vec<Option<i64>>),
    Texts(Vec<Option<String>>),
}

fn counts_of(flow: &mut Flow) -> [&mut Option<i64>; 4] {
    let Flow { reported_bytes, reported_packets, reported_out_bytes, reported_out_packets, .. } = flow;
    [reported_bytes, reported_packets, reported_out_bytes, reported_out_packets]
}

/// They are in the order of [`COUNTS`].
fn take_homeless(record: &mut Record, schema: &Schema) -> Option<Vec<Option<i64>>> {
    let Content::Flow(flow) = &mut record.content else { return None };
    let homeless = Some(flow.homeless(schema)).filter(|it| it.contains(&true))?;
    let counts = counts_of(flow).into_iter().zip(COUNTS);
    Some(counts.map(|(count, (_, at))| count.take_if(|_| homeless[at])).collect())
}

impl Reports {
    /// The flows lose these counts, so no count is in both tables, even if `table` gets its columns before the batch is stored.
    pub fn take(batch: &mut [Record], origin: Origin, table: &Table, own_host: &OwnHost) -> Option<Self> {
        let (schema, mut taken) = (table.schema.arrow(), Vec::new());
        let companion = peer::companion_schema(table)?;
        for record in batch {
            if let Some(counts) = take_homeless(record, &schema) {
                taken.push((&*record, counts));
            }
        }
        let values = |name: &str| {
            let count = COUNTS.iter().position(|it| it.0 == name);
            let numbers =
                taken.iter().map(|(it, counts)| count.map_or_else(|| it.number(name), |at| counts[at]));
            if numbers.clone().any(|number| number.is_some()) {
                return Some(Values::Numbers(numbers.collect()));
            }
            let texts = Vec::from_iter(taken.iter().map(|(record, _)| record.text(name, own_host)));
            texts.iter().any(Option::is_some).then_some(Values::Texts(texts))
        };
        let columns = companion.columns().iter().filter_map(|it| Some((it.name.clone(), values(&it.name)?)));
        (!taken.is_empty()).then(|| Self { origin, rows: taken.len() as u32, columns: columns.collect() })
    }

    /// A key that its column cannot hold is NULL.
    pub fn into_rows(self, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
        let arrays = Vec::from_iter(self.columns.into_iter().map(|(name, values)| match values {
            Values::Numbers(numbers) => (name, Arc::new(Int64Array::from(numbers)) as ArrayRef),
            Values::Texts(texts) => (name, Arc::new(StringArray::from(texts)) as ArrayRef),
        }));
        let column = |field: &Arc<Field>| {
            let array = arrays.iter().find(|(name, _)| name == field.name());
            let array = array.and_then(|(_, array)| cast(array, field.data_type()).ok());
            array.unwrap_or_else(|| new_null_array(field.data_type(), self.rows as usize))
        };
        RecordBatch::try_new(schema.clone(), schema.fields().iter().map(column).collect())
    }
}
