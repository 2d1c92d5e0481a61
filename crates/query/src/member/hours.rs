//! Judges a test of the hour by a stripe's directory, so that only the zones which it leaves in doubt are read.

use aggregate::{Batch, Input, Predicate};
use layout::{ColumnId, Directory, HOUR, Slice, Values};
use pack::Selection;

/// So many hours on each side of a stripe's middle zone are tested. They hold its late rows, but not those of wrong clocks.
const NEAR_HOURS: i64 = 48;
/// Each run of hours with one verdict costs a pass over the zones.
const MOST_RUNS: usize = 12;

/// Takes out of `rows` those whose zones settle `test`, and returns the ones that pass. The test must read only the `time`,
/// and have one value in each hour. It is tried on hours that no row may have, so its error only leaves all in doubt.
pub(super) fn settle(
    test: &Predicate,
    time: ColumnId,
    directory: &Directory,
    rows: &mut Selection,
) -> Option<Selection> {
    let (middle, _) = (!directory.is_empty()).then(|| directory.time(directory.len() / 2))??;
    let start = |hour: i64| (middle.div_euclid(HOUR) + hour).checked_mul(HOUR);
    let starts: Vec<i64> = (-NEAR_HOURS..=NEAR_HOURS).map(start).collect::<Option<_>>()?;
    start(NEAR_HOURS + 1)?;
    let hours = Input::Values(Values::Words { values: starts.clone(), nulls: None });
    let bits = test.test(&Batch { rows: starts.len(), columns: vec![(time, hours)] }).ok()?;

    let verdicts = starts.iter().enumerate().map(|(at, &start)| (start, bits[at / 64] >> (at % 64) & 1 == 1));
    let verdicts = Vec::from_iter(verdicts.filter(|&(start, _)| directory.spans((start, start + HOUR - 1))));
    let runs = Vec::from_iter(verdicts.chunk_by(|hour, next| hour.1 == next.1));
    (runs.len() <= MOST_RUNS).then_some(())?;
    let (mut settled, mut passing) = (Selection::none(directory.len()), Selection::none(directory.len()));
    for run in runs {
        let zones = directory.zones_within((run[0].0, run[run.len() - 1].0 + HOUR - 1));
        settled.or(&zones);
        if run[0].1 {
            passing.or(&zones);
        }
    }
    // Every line has a row in the first slice.
    let [settled, mut passed] =
        [settled, passing].map(|it| directory.lines_of(&it, Slice(0)).resized(rows.len()));
    passed.and(rows);
    rows.and_not(&settled);
    Some(passed)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
    use expr::{Comparison, Expr, Literal, Node, Op, ValueType};
    use layout::{Labels, MINUTE, Schema, Snapshot, Table, TableId, Type};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_row_is_settled_only_as_both_ends_of_its_zone_would_be() {
        let random = &mut StdRng::seed_from_u64(1);
        let columns = [("at", Type::Timestamp), ("x", Type::BigInt), ("y", Type::BigInt)];
        let schema = Schema::new(columns.map(|(name, ty)| (name.into(), ty, true)).into(), None, Vec::new());
        let (schema, labels) = (schema.unwrap(), Labels::default());
        let (table, time) =
            (Arc::new(Table { id: TableId(1), name: "t".into(), schema, labels }), ColumnId(0));
        let mut directory = Directory::default();
        for append in 0..201 {
            let (rows, late) = (random.random_range(1..70), if append % 9 == 0 { 0.9 } else { 0.0 });
            // The first append has a wrong clock.
            let hours_late = if append == 0 { 200 } else { 24 };
            let at = |_| match random.random_bool(late) {
                true => random.random_bool(0.9).then(|| random.random_range(-hours_late * HOUR..HOUR)),
                false => Some((append - 100) * MINUTE),
            };
            let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..rows));
            let times = Arc::new(TimestampMicrosecondArray::from_iter((0..rows).map(at)));
            let batch = RecordBatch::try_new(table.schema.arrow(), vec![times, numbers.clone(), numbers]);
            directory
                .append(&layout::encode(&table, batch.unwrap()).unwrap().pieces[0].directory, Snapshot(1));
        }
        for edge in [-60, -20, -1, 0, 1, 5].map(|hours| hours * HOUR) {
            let literal =
                Expr { ty: ValueType::Timestamp, node: Node::Literal(Literal::Number(edge.into())) };
            let operands = vec![Expr::column(&table, time), literal];
            let test = Expr::apply(ValueType::Boolean, Op::Compare(Comparison::Less), operands);
            let asked = directory.filled(Slice(1)).clone().resized(directory.lines() - 9);
            let mut left = asked.clone();
            let passed =
                settle(&Predicate::new(&test, &table).unwrap(), time, &directory, &mut left).unwrap();
            assert!(asked.covers(&passed) && !passed.meets(&left));
            assert!(left.count() < asked.count() / 4, "{} of {} are left", left.count(), asked.count());
            for zone in directory.zones() {
                for line in zone.lines.filter(|&line| asked.contains(line) && !left.contains(line)) {
                    let (first, last) = zone.time.unwrap();
                    assert_eq!([first < edge, last < edge], [passed.contains(line); 2]);
                }
            }
        }
    }
}
