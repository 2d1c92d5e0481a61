//! Holds an answer against the right one, allowing what the interface allows and no more.

use chrono::DateTime;
use client::{Answer, Bound};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::logs::Millis;

const DOUBLE_ERROR: f64 = 1e-9;
/// A bound with a confidence of 0.999 is 3.3 standard deviations wide, and an honest sketch will sometimes
/// miss it. It will hardly ever miss by half as much again, which is 5.
const UNLUCKY: f64 = 1.5;

#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Cell {
    Null,
    Int(i64),
    Text(String),
    Time(Millis),
    Double(f64),
    /// An approximate column's truth, and the loosest relative bound that it may state.
    Near {
        truth: i64,
        loosest: f64,
    },
}

impl Cell {
    pub fn text(text: &str) -> Cell {
        Cell::Text(text.to_owned())
    }

    /// NULL for a mean of nothing.
    pub fn ratio(sum: i64, count: i64) -> Cell {
        if count == 0 { Cell::Null } else { Cell::Double(sum as f64 / count as f64) }
    }

    pub fn near(truth: Option<i64>, loosest: f64) -> Cell {
        truth.map_or(Cell::Null, |truth| Cell::Near { truth, loosest })
    }

    fn judge(&self, value: &Value, bound: Option<&Bound>) -> Fit {
        let within = |truth: f64, error: f64| value.as_f64().is_some_and(|got| (got - truth).abs() <= error);
        let right = match (self, bound) {
            (Cell::Null, _) => value.is_null(),
            (Cell::Int(truth), _) => value.as_i64() == Some(*truth),
            (Cell::Text(truth), _) => value.as_str() == Some(truth),
            (Cell::Time(truth), _) => {
                let time = value.as_str().and_then(|text| DateTime::parse_from_rfc3339(text).ok());
                time.is_some_and(|time| time.timestamp_micros() == truth * 1_000)
            }
            (Cell::Double(truth), _) => within(*truth, truth.abs() * DOUBLE_ERROR),
            (Cell::Near { truth, .. }, None) => within(*truth as f64, 0.0),
            (Cell::Near { truth, loosest }, Some(bound)) => {
                let truth = *truth as f64;
                let error = if bound.kind == "relative" { bound.error * truth } else { bound.error };
                let allowed = error <= loosest * truth && bound.confidence >= 0.999;
                let holds = within(truth, error * (1.0 + DOUBLE_ERROR));
                if allowed && !holds && bound.confidence < 1.0 && within(truth, error * UNLUCKY) {
                    return Fit::Unlucky;
                }
                allowed && holds
            }
        };
        if right { Fit::Right } else { Fit::Wrong }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    Right,
    Unlucky,
    Wrong,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Shape {
    /// Exactly these rows.
    Ordered(Vec<Vec<Cell>>),
    /// The first `limit` rows by their last cell, the largest first. Rows that tie may come in any order, and
    /// `candidates` goes on past `limit` for as long as they tie with the last.
    Top { candidates: Vec<Vec<Cell>>, limit: usize },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expected {
    pub(super) shape: Shape,
    /// The table's rows within the question's time range, before any other filter.
    pub rows_in_range: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Right,
    /// Right, but a value lies a little outside a bound that holds only with some confidence.
    Unlucky,
    Wrong(String),
    /// The cluster said `overloaded`.
    Refused,
    /// There was no answer, for any other reason.
    Failed(String),
    /// There was an answer, and nothing to hold it against.
    Unchecked,
}

impl Expected {
    pub fn judge(&self, answer: &Answer) -> Verdict {
        let (rows, count) = match &self.shape {
            Shape::Ordered(rows) => (rows, rows.len()),
            Shape::Top { candidates, limit } => (candidates, candidates.len().min(*limit)),
        };
        if answer.rows.len() != count {
            return Verdict::Wrong(format!("{} rows, expected {count}", answer.rows.len()));
        }
        let fit = |row: &[Cell], values: &[Value]| {
            let cells = row.iter().zip(values).zip(&answer.columns);
            let fits = cells.map(|((cell, value), column)| cell.judge(value, column.bound.as_ref()));
            let whole = row.len() == values.len() && row.len() == answer.columns.len();
            fits.max().filter(|_| whole).unwrap_or(Fit::Wrong)
        };
        let mut verdict = Verdict::Right;
        for (place, (row, values)) in rows.iter().zip(&answer.rows).enumerate() {
            let best = match &self.shape {
                Shape::Ordered(_) => fit(row, values),
                Shape::Top { .. } if answer.rows[..place].contains(values) => Fit::Wrong,
                Shape::Top { .. } => {
                    let tied = rows.iter().filter(|other| other.last() == row.last());
                    tied.map(|row| fit(row, values)).min().unwrap_or(Fit::Wrong)
                }
            };
            match best {
                Fit::Right => {}
                Fit::Unlucky => verdict = Verdict::Unlucky,
                Fit::Wrong => {
                    let values = Value::from(values.clone());
                    return Verdict::Wrong(format!("row {} is {values}, expected {row:?}", place + 1));
                }
            }
        }
        verdict
    }
}
