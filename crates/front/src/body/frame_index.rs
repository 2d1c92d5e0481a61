//! A data frame's index of evenly spaced integers, which pandas keeps in a schema's metadata and not in a column.
//!
//! One that has a name is a column like any other. One without a name only numbers the rows.

use arrow::array::Int64Array;
use arrow::datatypes::Schema;
use serde::Deserialize;
use serde_json::Value;

use super::{BodyError, Flaw, Place};

/// Of the metadata.
const KEY: &str = "pandas";

#[derive(Deserialize)]
struct Frame {
    /// Each is a column's name, or describes a range.
    index_columns: Vec<Value>,
}

#[derive(Deserialize)]
struct Range {
    name: Value,
    start: i64,
    stop: i64,
    step: i64,
}

pub struct FrameIndex {
    pub name: String,
    range: Range,
}

impl FrameIndex {
    /// Those that have names, and no columns.
    pub fn all_of(schema: &Schema) -> Vec<Self> {
        let frame = schema.metadata().get(KEY).and_then(|json| serde_json::from_str::<Frame>(json).ok());
        let named = |level| {
            let range: Range = serde_json::from_value(level).ok()?;
            let name = match &range.name {
                Value::Null => return None,
                Value::String(name) => name.clone(),
                other => other.to_string(),
            };
            schema.column_with_name(&name).is_none().then_some(Self { name, range })
        };
        frame.into_iter().flat_map(|frame| frame.index_columns).filter_map(named).collect()
    }

    /// A part of a frame keeps the metadata of the whole, which then does not tell its rows' values.
    pub fn check(&self, rows: usize) -> Result<(), BodyError> {
        let [start, stop, step] = [self.range.start, self.range.stop, self.range.step].map(i128::from);
        let length = (stop - start + step - step.signum()).checked_div(step);
        if rows == 0 || length == Some(rows as i128) {
            return Ok(());
        }
        Err(BodyError::Value {
            place: Place::Schema,
            column: self.name.clone(),
            flaw: Flaw::IndexOfOtherRows,
        })
    }

    /// Of so many `rows` after those `before`, which must be among those that were [checked](Self::check).
    pub fn values(&self, before: usize, rows: usize) -> Int64Array {
        let Range { start, step, .. } = self.range;
        (before..before + rows).map(|row| start.wrapping_add(step.wrapping_mul(row as i64))).collect()
    }
}
