//! The coded route: every member sums its symbols, data or parity alike, and any ten sums decode.
//!
//! It takes the zones whose bounds settle the filter, when the measures are counts and sums of plain
//! columns and the keys depend only on the hour. Members know nothing of the job: they sum by hour,
//! and the relay makes groups of the hours.
//!
//! The same question with nothing to sum finds out which stripes have fewer than ten fragments within reach.

use std::collections::BTreeMap;
use std::sync::Arc;

use aggregate::{Batch, Grouper, Input, Job, Kind, Partial, Predicate, States};
use catalog::{Group, Stripe};
use code::DATA;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use layout::{ColumnId, GroupId, Lane, Part, Schema, SlotSet, Table, Type, join_sums};
use net::PeerId;
use pack::Selection;
use rebuild::Encoded;

use super::{Relay, Wanted, back_off};
use crate::error::{Failure, LostRange, unable};
use crate::merge::Gathered;
use crate::plan::{Grain, Needs, Share};
use crate::protocol::{HourSums, Sum};
use crate::quorum::{Question, Quorum, Shortfall, first_ten};
use crate::report::{Decoding, Report, Route};

/// How often a group is asked again when ten members are there and the work fails all the same.
const RETRIES: u32 = 4;

const PARTS: [Part; 3] = [Part::Low, Part::High, Part::Null];

/// What the coded route needs to know of a job that it can serve.
pub(super) struct Linear {
    pub grain: Grain,
    pub columns: Vec<ColumnId>,
}

/// Whether the coded route can serve a job with no rollup, if its rows are not older than its zones' whole hours.
pub fn is_linear(job: &Job, schema: &Schema) -> bool {
    Linear::of(super::buckets::by_buckets(job, schema, &|_| false).as_ref().unwrap_or(job), schema).is_some()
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

impl Relay<'_> {
    /// The coded route's part of `wanted`, which is nothing unless the job is `linear`, or else the ranges that are lost.
    pub(super) fn sum<'s>(
        &'s self,
        group: &'s Group,
        wanted: Vec<Wanted>,
        linear: Option<&'s Linear>,
        tries: u32,
    ) -> BoxFuture<'s, Result<Gathered, Failure>> {
        let Relay { node, round, .. } = *self;
        let sum = async move {
            let question = Sum::new(self.share(group, &Vec::from_iter(&wanted), linear), &round.job, linear);
            let down = Vec::from_iter(group.members.into_iter().filter(|&peer| node.net.is_down(peer)));
            let shortfall = match first_ten(node, group, &question).await {
                Ok(_) if linear.is_none() => return Ok(Gathered::default()),
                Ok(quorum) => match self.decode(&question, &quorum) {
                    Err(failure) if !failure.is_final() && tries < RETRIES => {
                        back_off(tries).await;
                        None
                    }
                    decoded => return decoded,
                },
                Err(shortfall) => {
                    let is_loss = wanted.iter().any(|stripe| shortfall.holders(stripe.name.id).len() < DATA);
                    let is_stale =
                        shortfall.outdated || is_loss && tries < RETRIES && self.is_any_back(&down).await;
                    (!is_stale).then_some(shortfall)
                }
            };
            self.sum_again(group.id, wanted, linear, shortfall, tries).await
        };
        sum.boxed()
    }

    /// Calls to a peer that is Down fail at once, though the network may have healed before the query began.
    async fn is_any_back(&self, down: &[PeerId]) -> bool {
        join_all(down.iter().map(|&peer| self.node.net.is_back(peer, self.began))).await.contains(&true)
    }

    /// Follows the stripes that have moved meanwhile. If members lack different stripes, each stripe
    /// may still have its ten, so those with the same holders are asked for by themselves.
    async fn sum_again(
        &self,
        group: GroupId,
        wanted: Vec<Wanted>,
        linear: Option<&Linear>,
        shortfall: Option<Shortfall>,
        tries: u32,
    ) -> Result<Gathered, Failure> {
        let view = self.latest_view().await?;
        let mut shares: BTreeMap<(GroupId, Option<SlotSet>), Vec<Wanted>> = BTreeMap::new();
        let mut unread = Gathered::default();
        for mut stripe in wanted {
            let Stripe { group: now_in, moves, .. } = *view.stripe(stripe.name.id).ok_or(Failure::Dropped)?;
            // It may have left and come back while silent members were waited for. What the others said is then stale.
            let has_stayed = std::mem::replace(&mut stripe.moves, moves) == moves || tries >= RETRIES;
            let shortfall = shortfall.as_ref().filter(|_| now_in == group && has_stayed);
            let holders = shortfall.map(|shortfall| shortfall.holders(stripe.name.id));
            match holders {
                Some(holders) if holders.len() < DATA => {
                    unread.lost.extend(self.ranges(&stripe, holders));
                    unread.lost_stripes.push(stripe.name.id);
                }
                _ if tries > RETRIES => return Err(Failure::Unable),
                _ => shares.entry((now_in, holders)).or_default().push(stripe),
            }
        }
        let sums = shares.into_iter().map(|((group, _), wanted)| {
            self.sum(
                view.group(group).expect("a stripe's group is in the same view"),
                wanted,
                linear,
                tries + 1,
            )
        });
        let mut gathered = Gathered::all(sums.collect(), self.node).await?;
        gathered.add(unread, self.node).await?;
        Ok(gathered)
    }

    fn decode(&self, question: &Sum, quorum: &Quorum<Vec<HourSums>>) -> Result<Gathered, Failure> {
        let Relay { round, table, .. } = self;
        let (partial, rows) = question.decode(quorum, &round.job, table)?;
        let families = question.lanes.iter().map(|lane| table.schema.column(lane.column).family);
        let parity: SlotSet =
            families.flat_map(|family| table.schema.diagonal().parity_slots(family)).collect();
        let mut report = Report::default();
        report.count(Route::Coded, rows);
        report.note(Decoding {
            group: question.share.scan.group,
            rollup: None,
            stripes: question.share.cuts.len(),
            decoded: quorum.decoded(),
            parity: quorum.decoded().iter().filter(|&slot| parity.contains(slot)).collect(),
            checked: quorum.checked(),
        });
        Ok(Gathered::of(partial.answer(&round.job, &round.ask)?, report))
    }

    pub(super) fn ranges(&self, stripe: &Wanted, holders: SlotSet) -> impl Iterator<Item = LostRange> {
        let spans =
            self.ruled_out.spans_left(stripe).filter(|span| span.is_some() || self.bounds.time.is_none());
        spans.map(move |time| LostRange {
            table: self.table.name.clone(),
            time,
            reachable: holders.len() as u8,
        })
    }
}

impl Question for Sum {
    const DISPENSABLE: bool = false;
}

impl Sum {
    fn new(share: Share, job: &Job, linear: Option<&Linear>) -> Sum {
        let summed = |column| {
            let sums = job.measures.iter().filter(|measure| measure.kind == Kind::Sum);
            sums.filter_map(|measure| measure.argument.as_ref()?.as_column()).any(|other| other == column)
        };
        let columns = linear.into_iter().flat_map(|linear| &linear.columns);
        let lanes = columns.flat_map(|&column| PARTS.map(|part| Lane { column, part }));
        let lanes = lanes.filter(|lane| lane.part == Part::Null || summed(lane.column)).collect();
        Sum { share: Encoded::new(share), lanes }
    }

    /// Decodes the members' sums into the job's groups. Also returns how many rows they cover.
    fn decode(
        &self,
        quorum: &Quorum<Vec<HourSums>>,
        job: &Job,
        table: &Arc<Table>,
    ) -> Result<(Partial, u64), Failure> {
        let hours = &quorum.0[0].1;
        let shape = |sums: &HourSums| (sums.hour, sums.rows, sums.lanes.len());
        if !quorum.0.iter().all(|(_, other)| other.iter().map(shape).eq(hours.iter().map(shape))) {
            return Err(unable("members disagree about a directory"));
        }
        let mut totals = BTreeMap::new();
        for (place, &lane) in self.lanes.iter().enumerate() {
            let family = table.schema.column(lane.column).family;
            let decoder = quorum.decoder(|slot| table.schema.diagonal().position(family, slot));
            let total = |hour: usize| decoder.total(|sums| sums[hour].lanes[place]);
            totals.insert(lane, (0..hours.len()).map(total).collect::<Result<Vec<_>, _>>()?);
        }
        let partial = group_hours(hours, &totals, job, table)?;
        Ok((partial, hours.iter().map(|sums| sums.rows).sum()))
    }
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
    // In a scan's order, so that an error does not depend on the route.
    let (risky, safe): (Vec<_>, Vec<_>) = job.filters.iter().partition(|filter| filter.can_fail());
    for filter in safe.into_iter().chain(risky) {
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
            let (rows, flags) = (hours[place].rows, total(Part::Null, place) as u64);
            counts[group] +=
                column.map_or(rows, |column| table.schema.column(column).count_values(rows, flags));
        }
        states.push(if measure.kind == Kind::Sum {
            States::sums(sums, counts)
        } else {
            States::counts(counts)
        });
    }
    Ok(Partial::new(grouper.finish()?, states))
}
