//! A stand-in's fold without the column: counts and sums of plain columns are linear under the group numbers too.

use std::sync::Arc;

use aggregate::{Kind, Measure, States};
use host::Priority;
use layout::{ColumnId, Lane, Part, Table, Type, join_sums};
use net::Meter;
use pack::Packed;
use rebuild::Sums;

use crate::Node;
use crate::error::Failure;
use crate::step::{self, Done, Effort, Portion, Rows};

/// The lanes to sum, if this peer would stand in for `measures` in this way.
pub(crate) fn lanes(
    node: &Node,
    portion: &Portion,
    table: &Table,
    measures: &[Measure],
) -> Option<Vec<Lane>> {
    let me = portion.share.scan.slot_of(node.net.me()).filter(|_| portion.options.second_phase)?;
    let mut lanes = Vec::new();
    for measure in measures {
        let id = column_of(measure)?;
        let column = table.schema.column(id);
        let summable = matches!(column.ty, Type::SmallInt | Type::Int | Type::BigInt | Type::Decimal { .. });
        match measure.kind {
            _ if !table.schema.diagonal().may_decode(me, column.family) => return None,
            Kind::Count => lanes.push(Lane { column: id, part: Part::Null }),
            Kind::Sum if summable => lanes.extend(Lane::of(id)),
            _ => return None,
        }
    }
    lanes.sort_unstable();
    lanes.dedup();
    (table.schema.families_of(&lanes.iter().map(|lane| lane.column).collect::<Vec<_>>()).len() == 1)
        .then_some(lanes)
}

fn column_of(measure: &Measure) -> Option<ColumnId> {
    measure.argument.as_ref()?.as_column()
}

/// `None` if the column must be rebuilt after all, which can take each stripe from another ten.
pub(crate) async fn fold(
    node: &Node,
    portion: &Portion,
    table: &Table,
    (rows, numbers, groups): (&Rows, &Option<Arc<Vec<Packed>>>, usize),
    measures: &[Measure],
) -> Option<Result<Done<Vec<States>>, Failure>> {
    let lanes = lanes(node, portion, table, measures)?;
    let (scan, meter) = (portion.share.scan.clone(), Meter::default());
    let request = Sums { scan, lanes: lanes.clone(), rows: rows.clone(), numbers: numbers.clone(), groups };
    let sums = node.reader.sums(request, portion.slice, portion.avoid, &meter).await.ok()?;

    let (rows, numbers, measures) = (rows.clone(), numbers.clone(), measures.to_vec());
    let states = move || {
        let mut sizes = vec![0; groups];
        match numbers {
            None => sizes[0] = step::count(&rows) as u64,
            // The members have checked their range.
            Some(numbers) => {
                numbers.iter().flat_map(Packed::to_vec).for_each(|group| sizes[group as usize] += 1)
            }
        }
        let state = |measure: &Measure| {
            let column = column_of(measure)?;
            let of = |part| Some(&sums[lanes.binary_search(&Lane { column, part }).ok()?]);
            let counts =
                sizes.iter().zip(of(Part::Null)?).map(|(size, &nulls)| size.checked_sub(nulls as u64));
            let counts = counts.collect::<Option<_>>()?;
            if measure.kind == Kind::Count {
                return Some(States::counts(counts));
            }
            let totals = of(Part::Low)?.iter().zip(of(Part::High)?).map(|(&low, &high)| join_sums(low, high));
            Some(States::sums(totals.collect::<Option<_>>()?, counts))
        };
        measures.iter().map(state).collect::<Option<Vec<_>>>().ok_or(Failure::Unable)
    };
    let effort = Effort { rows: 0, network_bytes: meter.total(), rebuilt: true };
    Some(node.host.compute(Priority::Urgent, states).await.map(|value| Done { value, effort }))
}
