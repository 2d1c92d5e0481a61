//! The coded route: every member sums its symbols, data or parity alike, and any ten sums decode.
//!
//! It takes the zones whose bounds settle the filter, when the measures are counts and sums of plain
//! columns and the keys depend only on the hour. Members know nothing of the job: they sum by hour,
//! and the relay makes groups of the hours.
//!
//! The same question with nothing to sum is the *roll call*. An answer must not be given from a
//! stripe with fewer than ten fragments within reach, even if those few would do. It is spared where
//! the tasks have found ten members with every stripe.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use aggregate::{Batch, Grouper, Input, Job, Kind, Partial, Predicate, States};
use host::Priority;
use layout::{ColumnId, Lane, Part, Schema, Table, Type, join_sums};
use net::{PeerId, Request};
use pack::{Packed, Selection};
use serde::{Deserialize, Serialize};
use store::Fragment;

use crate::Node;
use crate::ballot::{Question, Vote, Votes, digest_of};
use crate::error::{Failure, unable};
use crate::share::{Grain, Reach, Share, hour_of};
use crate::steps::Needs;

/// Late rows cut small appends into runs of a few lines. Below this many, unpacking all beats seeking each.
const LONG_RUN: usize = 128;

const PARTS: [Part; 3] = [Part::Low, Part::High, Part::Null];

/// What the coded route needs to know of a job that it can serve.
pub(crate) struct Linear {
    pub grain: Grain,
    pub columns: Vec<ColumnId>,
}

impl Linear {
    pub fn of(job: &Job, schema: &Schema) -> Option<Linear> {
        let bounded = |column| Some(column) == schema.time() || schema.index().contains(&column);
        let tests =
            job.filters.iter().chain(job.measures.iter().filter_map(|measure| measure.filter.as_ref()));
        let by_hour: Vec<_> = tests.chain(&job.keys).collect();
        if !job.ranges.iter().all(|range| bounded(range.column))
            || !(Needs { schema, hourly: true }).columns(by_hour.iter().copied()).is_empty()
        {
            return None;
        }
        let mut columns = Vec::new();
        for measure in &job.measures {
            let Some(argument) = &measure.argument else { continue };
            let column = argument.as_column()?;
            let summable = matches!(
                schema.column(column).ty,
                Type::SmallInt | Type::Int | Type::BigInt | Type::Decimal { .. }
            );
            if !(measure.kind == Kind::Count || measure.kind == Kind::Sum && summable) {
                return None;
            }
            if !columns.contains(&column) {
                columns.push(column);
            }
        }
        let timeless = by_hour.iter().all(|expression| expression.columns().is_empty());
        Some(Linear { grain: if timeless { Grain::Whole } else { Grain::Hour }, columns })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sum {
    pub share: Arc<Share>,
    pub lanes: Vec<Lane>,
}

/// One hour's rows, as the directory counts them, and the sum of each lane's symbols.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HourSums {
    hour: Option<i64>,
    rows: u64,
    lanes: Vec<i128>,
}

impl Request for Sum {
    type Reply = Result<Vote<Vec<HourSums>>, Failure>;
    const NAME: &'static str = "query.sum";
}

impl Question for Sum {
    const DISPENSABLE: bool = false;
}

impl Sum {
    pub fn new(share: Share, job: &Job, linear: Option<&Linear>) -> Sum {
        let summed = |column| {
            let sums = job.measures.iter().filter(|measure| measure.kind == Kind::Sum);
            sums.filter_map(|measure| measure.argument.as_ref()?.as_column()).any(|other| other == column)
        };
        let columns = linear.into_iter().flat_map(|linear| &linear.columns);
        let lanes = columns.flat_map(|&column| PARTS.map(|part| Lane { column, part }));
        let lanes = lanes.filter(|lane| lane.part == Part::Null || summed(lane.column)).collect();
        Sum { share: Arc::new(share), lanes }
    }

    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let local = node.reader.local(&self.share.scan, relay).await?;
        self.share.check(&local.table)?;
        let (group, slot, digest) = (self.share.scan.group, local.slot, digest_of(&self));
        let body = match self.share.coded {
            Some(grain) => {
                node.host.compute(Priority::Urgent, move || self.sum(&local.fragments, grain)).await?
            }
            None => Vec::new(),
        };
        Ok(Vote { group, slot, digest, body })
    }

    fn sum(&self, fragments: &[Fragment], grain: Grain) -> Result<Vec<HourSums>, Failure> {
        let mut hours = BTreeMap::new();
        let mut runs: Vec<Run> = Vec::new();
        for (stripe, fragment) in
            fragments.iter().enumerate().filter(|&(stripe, _)| self.share.cuts[stripe].hole.is_none())
        {
            let lacking = |_| Failure::Missing(vec![self.share.scan.stripes[stripe].id]);
            let directory = fragment.directory().map_err(lacking)?;
            runs.clear();
            for zone in self.share.zones(stripe, &directory, fragment.zones(), &[Reach::Coded]) {
                let hour = zone.time.filter(|_| grain == Grain::Hour).map(|(lo, _)| hour_of(lo));
                match runs.last_mut() {
                    Some((last, lines, rows)) if *last == hour && lines.end == zone.lines.start => {
                        lines.end = zone.lines.end;
                        *rows += u64::from(zone.rows);
                    }
                    _ => runs.push((hour, zone.lines, zone.rows.into())),
                }
            }
            if runs.is_empty() {
                continue;
            }
            let mut summed = Selection::none(fragment.lines());
            runs.iter().for_each(|(_, lines, _)| summed.set_range(lines.clone()));
            let lanes = fragment.excerpts(&self.lanes, &summed).map_err(lacking)?;
            let lanes: Vec<Vec<i128>> = lanes.iter().map(|lane| sum_runs(lane, &runs, &summed)).collect();
            for (run, &(hour, _, rows)) in runs.iter().enumerate() {
                let blank = || HourSums { hour, rows: 0, lanes: vec![0; lanes.len()] };
                let sums = hours.entry(hour).or_insert_with(blank);
                sums.rows += rows;
                sums.lanes.iter_mut().zip(&lanes).for_each(|(sum, lane)| *sum += lane.get(run).unwrap_or(&0));
            }
        }
        Ok(hours.into_values().collect())
    }

    /// Decodes the members' sums into the job's groups. Also returns how many rows they cover.
    pub fn decode(
        &self,
        votes: &Votes<Vec<HourSums>>,
        job: &Job,
        table: &Arc<Table>,
    ) -> Result<(Partial, u64), Failure> {
        let hours = &votes.0[0].1;
        let shape = |sums: &HourSums| (sums.hour, sums.rows, sums.lanes.len());
        if !votes.0.iter().all(|(_, other)| other.iter().map(shape).eq(hours.iter().map(shape))) {
            return Err(unable("members disagree about a directory"));
        }
        let mut totals = BTreeMap::new();
        for (place, &lane) in self.lanes.iter().enumerate() {
            let family = table.schema.column(lane.column).family;
            let decoder = votes.decoder(|slot| table.schema.diagonal().position(family, slot));
            let total = |hour: usize| decoder.total(|sums| sums[hour].lanes[place]);
            totals.insert(lane, (0..hours.len()).map(total).collect::<Result<Vec<_>, _>>()?);
        }
        let partial = group_hours(hours, &totals, job, table)?;
        Ok((partial, hours.iter().map(|sums| sums.rows).sum()))
    }
}

/// Lines of one hour, and their rows.
type Run = (Option<i64>, Range<usize>, u64);

/// Each run's sum, or nothing for a lane of zeros. `lines` are the lines of all the runs.
fn sum_runs(lane: &Packed, runs: &[Run], lines: &Selection) -> Vec<i128> {
    if lane.is_zero() {
        return Vec::new();
    } else if lines.count() >= runs.len() * LONG_RUN {
        return runs.iter().map(|(_, run, _)| lane.sum(run.clone())).collect();
    }
    let mut symbols = Vec::new();
    lane.select(lines, &mut symbols);
    let mut symbols = symbols.into_iter().map(i128::from);
    runs.iter().map(|(_, run, _)| symbols.by_ref().take(run.len()).sum()).collect()
}

/// Treats each hour as one heavy row, and filters and groups those.
fn group_hours(
    hours: &[HourSums],
    totals: &BTreeMap<Lane, Vec<i128>>,
    job: &Job,
    table: &Arc<Table>,
) -> aggregate::Result<Partial> {
    let batch = |places: &[usize]| {
        let values = places.iter().map(|&place| hours[place].hour).collect();
        let runs = Input::Runs { values, ends: (1..=places.len() as u32).collect() };
        Batch {
            rows: places.len(),
            columns: table.schema.time().map(|time| (time, runs)).into_iter().collect(),
        }
    };
    let passing = |filter, places: &[usize]| -> aggregate::Result<Vec<usize>> {
        let bits = Predicate::new(filter, table)?.test(&batch(places))?;
        Ok(Selection::from_words(bits, places.len()).ones().collect())
    };
    let mut places: Vec<usize> = (0..hours.len()).collect();
    for filter in &job.filters {
        places = passing(filter, &places)?.into_iter().map(|row| places[row]).collect();
    }
    let mut grouper = Grouper::new(&job.keys, table)?;
    let mut numbers = Vec::new();
    grouper.number(&batch(&places), &mut numbers)?;

    let mut states = Vec::new();
    for measure in &job.measures {
        let column = measure.argument.as_ref().and_then(|argument| argument.as_column());
        let total = |part, place: usize| {
            column.and_then(|column| totals.get(&Lane { column, part })).map_or(0, |totals| totals[place])
        };
        let rows = match &measure.filter {
            Some(filter) => passing(filter, &places)?,
            None => (0..places.len()).collect(),
        };
        let (mut sums, mut counts) = (vec![0; grouper.len()], vec![0; grouper.len()]);
        for (group, place) in rows.into_iter().map(|row| (numbers[row] as usize, places[row])) {
            sums[group] += join_sums(total(Part::Low, place), total(Part::High, place))
                .ok_or(aggregate::Error::Overflow)?;
            counts[group] += hours[place].rows - total(Part::Null, place) as u64;
        }
        states.push(if measure.kind == Kind::Sum {
            States::sums(sums, counts)
        } else {
            States::counts(counts)
        });
    }
    Ok(Partial::new(grouper.finish()?, states))
}
