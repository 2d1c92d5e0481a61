//! A stand-in's fold without the column: counts and sums of plain columns are linear under group numbers too.
//!
//! It pays only for few rows in few groups, which [`rebuild::Reader::sums`] judges.

use aggregate::{Kind, Measure, States};
use host::Priority;
use layout::{ColumnId, Lane, Part, Table, join_sums};
use net::Meter;
use pack::Packed;
use rebuild::Sums;

use crate::Node;
use crate::error::Failure;
use crate::step::{self, Done, Effort, Fold, Portion};

/// The lanes to sum, if `measures` are linear and this peer is a stand-in for their family.
pub(crate) fn lanes(
    node: &Node,
    portion: &Portion,
    table: &Table,
    measures: &[Measure],
) -> Option<Vec<Lane>> {
    let me = portion.share.scan.slot_of(node.net.me())?;
    let family = table.schema.column(column_of(measures.first()?)?).family;
    table.schema.diagonal().may_decode(me, family).then_some(())?;
    let mut lanes = Vec::new();
    for measure in measures {
        let column = column_of(measure).filter(|&column| table.schema.column(column).family == family)?;
        match measure.kind {
            Kind::Count => lanes.push(Lane { column, part: Part::Null }),
            _ if measure.is_integer_sum() => lanes.extend(Lane::of(column)),
            _ => return None,
        }
    }
    lanes.sort_unstable();
    lanes.dedup();
    Some(lanes)
}

fn column_of(measure: &Measure) -> Option<ColumnId> {
    measure.argument.as_ref()?.as_column()
}

/// `None` if the columns must be read or rebuilt after all.
pub(crate) async fn fold(
    node: &Node,
    table: &Table,
    fold: &Fold,
) -> Result<Option<Done<Vec<States>>>, Failure> {
    let Fold { portion, rows, numbers, groups, measures } = fold;
    let Some(lanes) = lanes(node, portion, table, measures) else { return Ok(None) };
    let (scan, meter) = (portion.share.scan.clone(), Meter::default());
    let request = Sums { scan, lanes, rows: rows.clone(), numbers: numbers.clone(), groups: *groups };
    let sums = node.reader.sums(request.clone(), portion.slice, portion.avoid, &meter).await;
    let Some(sums) = sums.map_err(|error| portion.failure(node, error))? else { return Ok(None) };
    let measures = measures.clone();
    let value = node.host.compute(Priority::Urgent, move || states(&request, &sums, &measures)).await;
    let effort = Effort { rows: 0, network_bytes: meter.total(), rebuilt: true };
    Ok(Some(Done { value: value.ok_or(Failure::Unable)?, effort }))
}

fn states(request: &Sums, sums: &[Vec<i128>], measures: &[Measure]) -> Option<Vec<States>> {
    let mut sizes = vec![0u64; request.groups];
    match &request.numbers {
        None => sizes[0] = step::count(&request.rows) as u64,
        Some(numbers) => {
            for group in numbers.iter().flat_map(Packed::to_vec) {
                *sizes.get_mut(group as usize)? += 1;
            }
        }
    }
    let state = |measure: &Measure| {
        let column = column_of(measure)?;
        let of = |part| sums.get(request.lanes.binary_search(&Lane { column, part }).ok()?);
        let counts = sizes.iter().zip(of(Part::Null)?).map(|(size, &nulls)| size.checked_sub(nulls as u64));
        let counts = counts.collect::<Option<_>>()?;
        if measure.kind == Kind::Count {
            return Some(States::counts(counts));
        }
        let totals = of(Part::Low)?.iter().zip(of(Part::High)?).map(|(&low, &high)| join_sums(low, high));
        Some(States::sums(totals.collect::<Option<_>>()?, counts))
    };
    measures.iter().map(state).collect()
}
