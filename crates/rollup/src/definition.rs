//! What a rollup keeps, and how that falls into sheets.

use aggregate::{Job, Kind, Measure};
use expr::{Clock, Expr, Node, Op, ValueType, aligned_since};
use format::{Undecodable, rollup1};
use layout::{ColumnId, FamilySet, HOUR, MINUTE, Table};
use serde::{Deserialize, Serialize};

pub(crate) const DAY: i64 = 24 * HOUR;
const STORED: format::Kind<Definition> =
    format::Kind { name: "rollup", version: 2, upgrade: Definition::upgrade };
const MAX_MEASURES: usize = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// The width of a time bucket, in microseconds.
    pub width: i64,
    /// The keys besides the bucket.
    pub keys: Vec<Expr>,
    /// The first counts the rows, so that a group exists even if all its values are NULL.
    pub measures: Vec<Measure>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("a rollup takes no WHERE: make the column a key, or give the aggregates a FILTER")]
    Filtered,
    #[error(
        "a rollup keeps only aggregates that add up: count, sum, avg, variances, standard deviations, corr, covar, regr, approx_quantile and approx_top_k"
    )]
    NotLinear,
    #[error(
        "a rollup's only key on the time column is date_trunc by 'minute', 'hour' or 'day', or date_bin by minutes that divide an hour"
    )]
    TimeKey,
    #[error(
        "a short bucket often has only one row, so a peer could see complete records: leave out a column of every family, or go by 'hour' in a time zone that is whole hours from UTC"
    )]
    ShortBuckets,
    #[error("these keys name every family, so a peer could see complete records: leave one family out")]
    CompleteRecords,
    #[error(
        "these keys and aggregates name every column, so groups of one row would be complete records: leave a column out"
    )]
    EveryColumn,
    #[error("a rollup keeps at most {MAX_MEASURES} measures: declare two")]
    TooManyMeasures,
}

/// Where a measure's counters are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Home {
    /// A few counters for every key, side by side on sheet 0 from this one on.
    Dense { first: usize, counters: usize },
    /// Some of very many counters, as of a histogram. They get a sheet of their own, on which the
    /// counter's number is one more key.
    Sparse { sheet: usize },
}

impl Definition {
    /// From the job of a `SELECT ... GROUP BY`. With no key on the time, the buckets are hours.
    pub fn new(job: &Job, table: &Table) -> Result<Definition, Refusal> {
        if !job.ranges.is_empty() || !job.filters.is_empty() {
            return Err(Refusal::Filtered);
        }
        let time = table.schema.time();
        let (timed, keys): (Vec<Expr>, Vec<Expr>) =
            job.keys.iter().cloned().partition(|key| time.is_some_and(|time| key.columns().contains(&time)));
        let width = match &timed[..] {
            [] => HOUR,
            [key] => width_for(key, table).ok_or(Refusal::TimeKey)?,
            _ => return Err(Refusal::TimeKey),
        };
        // A directory tells a row's hour, so only shorter buckets bring the time column to the other keys.
        let exact_time = time.filter(|_| width < HOUR);
        let keyed = || keys.iter().flat_map(Expr::columns).chain(exact_time);
        let families: FamilySet = keyed().map(|column| table.schema.column(column).family).collect();
        if families == table.schema.diagonal().all() {
            return Err(Refusal::CompleteRecords);
        }

        let mut measures = vec![Measure { kind: Kind::Count, argument: None, filter: None }];
        for measure in &job.measures {
            if !measure.kind.is_linear() {
                return Err(Refusal::NotLinear);
            }
            if !measures.contains(measure) {
                measures.push(measure.clone());
            }
        }
        if measures.len() > MAX_MEASURES {
            return Err(Refusal::TooManyMeasures);
        }
        let measured = measures.iter().flat_map(|measure| measure.argument.iter().chain(&measure.filter));
        let read = || keys.iter().chain(measured.clone());
        let named = read().flat_map(Expr::columns).chain(exact_time).collect();
        if width < HOUR && families_in_part_hidden(table, named) != table.schema.diagonal().all() {
            return Err(Refusal::ShortBuckets);
        }
        // A test of a column does not show its value.
        let values = read().filter(|expr| expr.ty != ValueType::Boolean || expr.as_column().is_some());
        if families_in_part_hidden(table, values.flat_map(Expr::columns).chain(exact_time).collect())
            .is_empty()
        {
            return Err(Refusal::EveryColumn);
        }
        Ok(Definition { width, keys, measures })
    }

    /// The job that computes it. Its first key is the bucket, if the table has a time column.
    pub fn job(&self, table: &Table) -> Job {
        let keys = bucket(table, self.width).into_iter().chain(self.keys.iter().cloned()).collect();
        Job::new(table.id, &[], keys, self.measures.clone())
    }

    /// Estimates in how many buckets there are rows, which takes no memory for each.
    pub fn counting_job(&self, table: &Table) -> Job {
        let buckets = Measure { kind: Kind::HyperLogLog, argument: bucket(table, self.width), filter: None };
        Job::new(table.id, &[], Vec::new(), vec![buckets])
    }

    /// The whole buckets within a span of time, ends included.
    pub fn buckets_within(&self, (lo, hi): (i64, i64)) -> Option<(i64, i64)> {
        let width = i128::from(self.width);
        let first = (i128::from(lo) + width - 1).div_euclid(width) * width;
        let last = (i128::from(hi) + 1).div_euclid(width) * width - 1;
        (first <= last).then_some((first as i64, last as i64))
    }

    pub fn sheets(&self) -> usize {
        1 + self.homes().iter().filter(|home| matches!(home, Home::Sparse { .. })).count()
    }

    pub(crate) fn homes(&self) -> Vec<Home> {
        let (mut counter, mut sheet) = (0, 0);
        let home = |measure: &Measure| {
            let counters = match measure.kind {
                Kind::Count => 1,
                Kind::Sum if measure.is_integer_sum() => 2,
                _ => {
                    sheet += 1;
                    return Home::Sparse { sheet };
                }
            };
            counter += counters;
            Home::Dense { first: counter - counters, counters }
        };
        self.measures.iter().map(home).collect()
    }

    /// The types of a sheet's keys.
    pub(crate) fn key_types(&self, sheet: usize) -> Vec<ValueType> {
        self.keys.iter().map(|key| key.ty).chain((sheet > 0).then_some(ValueType::Int)).collect()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        format::encode_after(vec![STORED.version as u8], self)
    }

    /// `None` for a later version's. A peer that cannot read a rollup does without it.
    pub fn from_bytes(bytes: &[u8]) -> Option<Definition> {
        let (&version, payload) = bytes.split_first()?;
        STORED.decode(version.into(), payload).ok()
    }

    /// The catalog keeps a definition's bytes as they were made, so this runs each time that an old one is read. Its sheets
    /// were built by the old definition, and are added to new ones: the converted definition must compute the same wherever it serves.
    fn upgrade(version: u32, payload: &[u8]) -> Result<Definition, Undecodable> {
        match version {
            rollup1::VERSION => {
                format::carry(format::decode::<rollup1::Definition>(payload)?).map(crate::retired::retire_all)
            }
            other => Err(Undecodable::Version(other)),
        }
    }
}

/// The buckets that a key on the time asks for. Buckets are UTC's, so for a zone's they are the widest that make those up.
fn width_for(key: &Expr, table: &Table) -> Option<i64> {
    let minutes = (1..=60).rev().filter(|minutes| 60 % minutes == 0).map(|minutes| minutes * MINUTE);
    let is_local_bucket = |width| match table.schema.time().and_then(|time| key.steady_by(time, width)) {
        Some(Clock::Zone(zone)) => aligned_since(zone, width).is_some(),
        _ => false,
    };
    [DAY]
        .into_iter()
        .chain(minutes)
        .find(|&width| bucket(table, width).as_ref() == Some(key) || is_local_bucket(width))
}

/// If these are none, a cell of one row is a complete record. If they are all, it completes no record, whichever family
/// its reader is blind to. Directories show the index, and everyone knows that an added column is NULL in older rows.
fn families_in_part_hidden(table: &Table, shown: Vec<ColumnId>) -> FamilySet {
    let is_known = |id| table.schema.index().contains(&id) || table.schema.column(id).added;
    let hidden = table.schema.ids().filter(|id| !shown.contains(id) && !is_known(*id));
    hidden.map(|id| table.schema.column(id).family).collect()
}

/// The start of a row's bucket.
pub fn bucket(table: &Table, width: i64) -> Option<Expr> {
    let time = Expr::column(table, table.schema.time()?);
    Some(Expr { ty: time.ty, node: Node::Apply(Op::Floor { width, origin: 0 }, vec![time]) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(STORED);
        format::shape::check_upgrade::<rollup1::Definition, _>(rollup1::VERSION, STORED);
    }
}
