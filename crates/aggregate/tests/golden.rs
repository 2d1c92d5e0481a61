//! Fixed rows give the same pieces and the same rollup counters as in commit f03f0682, whose code made these digests.
//!
//! Neither is a stored type, and both are formats: what two versions made of rows is decoded and added up together.

use std::sync::Arc;

use arrow::array::*;
use expr::Expr;
use format::carry;
use layout::{ColumnId, Labels, Schema, Table, TableId, Type, Values};
use shardcount_aggregate::{Accumulator, Batch, Input, Kind, Measure};
use xxhash_rust::xxh3::xxh3_64;

/// A column of every type, each with NULLs. The strings are labels, short and long.
fn fixed_rows(rows: u64) -> (Arc<Table>, RecordBatch) {
    let numbers = |column: u64| {
        let number = move |row: u64| xxh3_64(&(row << 8 | column).to_le_bytes()) as i64;
        (0..rows).map(move |row| Some(number(row)).filter(|number| number % 11 != 0))
    };
    let below = |column, limit: i64| numbers(column).map(move |number| Some(number? % limit));
    let text = |number: i64| {
        if number % 3 == 0 { format!("the link {number} went down") } else { number.to_string() }
    };
    let decimals = Decimal128Array::from_iter(below(5, 1_000_000).map(|it| it.map(i128::from)));
    let columns: [(Type, ArrayRef); 9] = [
        (Type::Timestamp, Arc::new(TimestampMicrosecondArray::from_iter(below(0, 2 * layout::HOUR)))),
        (Type::Boolean, Arc::new(BooleanArray::from_iter(numbers(1).map(|it| Some(it? > 0))))),
        (Type::SmallInt, Arc::new(Int16Array::from_iter(below(2, 9).map(|it| Some(it? as i16))))),
        (Type::Int, Arc::new(Int32Array::from_iter(numbers(3).map(|it| Some(it? as i32))))),
        (Type::BigInt, Arc::new(Int64Array::from_iter(numbers(4)))),
        (
            Type::Decimal { precision: 9, scale: 2 },
            Arc::new(decimals.with_precision_and_scale(9, 2).unwrap()),
        ),
        (Type::Double, Arc::new(Float64Array::from_iter(below(6, 1 << 40).map(|it| Some(it? as f64 / 7e6))))),
        (Type::Varchar, Arc::new(StringArray::from_iter(below(7, 200).map(|it| it.map(text))))),
        (Type::Date, Arc::new(Date32Array::from_iter(below(8, 30_000).map(|it| Some(it? as i32))))),
    ];
    let named = (0..).zip(&columns).map(|(place, (ty, _))| (format!("c{place}"), *ty, true));
    let families = (0..3).map(|family| (0..3).map(|place| format!("c{}", 3 * family + place)).collect());
    let schema = Schema::new(named.collect(), Some(families.collect()), vec!["c2".into()]).unwrap();
    let mut labels = Labels::default();
    labels.admit(ColumnId(7), &text(3));
    let batch = RecordBatch::try_new(schema.arrow(), columns.map(|(_, array)| array).into()).unwrap();
    (Arc::new(Table { id: TableId(1), name: "t".into(), schema, labels }), batch)
}

fn digest(numbers: impl IntoIterator<Item = i128>) -> u64 {
    xxh3_64(&Vec::from_iter(numbers.into_iter().flat_map(i128::to_le_bytes)))
}

/// The same table, had f03f0682 made it, as an upgrade converts it.
fn upgraded(table: &Table) -> Table {
    let schema = &table.schema;
    let stored = format::v22::Schema {
        columns: carry(schema.columns().to_vec()).unwrap(),
        families: schema.diagonal().families() as u8,
        time: carry(schema.time()).unwrap(),
        index: carry(schema.index().to_vec()).unwrap(),
        is_lookup: schema.is_lookup(),
        altered: carry(schema.altered()).unwrap(),
    };
    Table { schema: carry(stored).unwrap(), ..table.clone() }
}

/// A piece's digest covers its directory and its symbols, however they are compressed.
fn digest_of_pieces(table: &Table, batch: RecordBatch) -> u64 {
    digest(layout::encode(table, batch).unwrap().pieces[0].digests.map(|slot| slot.0.into()))
}

#[test]
fn a_new_table_differs_only_in_cutting_full_hours() {
    let pieces = |(table, batch): (Arc<Table>, _)| digest_of_pieces(&table, batch);
    assert_eq!(
        [1, 13, 65, 30_000].map(fixed_rows).map(pieces),
        [5437501137610365555, 12074666343804461886, 5510449147662163690, 11382022798544485384],
        "How a table's rows are dealt never changes. Undo the change, or keep this way for the tables that exist."
    );
}

#[test]
fn rows_are_dealt_and_coded_as_they_always_were() {
    let pieces = |rows| {
        let (table, batch) = fixed_rows(rows);
        digest_of_pieces(&upgraded(&table), batch)
    };
    assert_eq!(
        [1, 13, 65, 30_000].map(pieces),
        [5437501137610365555, 12074666343804461886, 5510449147662163690, 11586288555421748549],
        "A retry that another version deals differently can give a peer a complete record, and repair must reproduce the \
         stored digests. Undo the change, or keep the old way for the tables that exist."
    );
}

#[test]
fn sums_and_sketches_have_the_counters_that_they_always_had() {
    let (table, rows) = fixed_rows(5000);
    let counters = |(kind, place): (Kind, u16)| {
        let column = ColumnId(place);
        let values = Values::from_arrow(&table, column, rows.column(place.into())).unwrap();
        let batch = Batch { rows: rows.num_rows(), columns: vec![(column, Input::Values(values))] };
        let measure = Measure { kind, argument: Some(Expr::column(&table, column)), filter: None };
        let mut accumulator = Accumulator::new(&measure, &table).unwrap();
        accumulator.update(&batch, None, 1).unwrap();
        let mut counters = accumulator.finish(1).counters().unwrap();
        counters.sort_by_key(|it| (it.component, it.value));
        digest(counters.iter().flat_map(|it| [it.component.into(), it.value]))
    };
    use Kind::*;
    let measures = [
        (Count, 7),
        (Sum, 4),
        (Sum, 5),
        (Sum, 6),
        (Squares, 4),
        (Squares, 6),
        (LogBuckets, 3),
        (LogBuckets, 6),
        (Frequent, 3),
        (Frequent, 7),
    ];
    assert_eq!(
        measures.map(counters),
        [
            17200502778510127859,
            55889700333520681,
            11358919051590651698,
            2097541168373717797,
            8699475182284307530,
            16690072590175034771,
            17842208873117045951,
            16261406744844661141,
            12422674303231859528,
            10532331515982589139
        ],
        "Stored sheets of rollups have the old counters, and new ones are added to them. Undo the change, or make it a new \
         kind of measure."
    );
}
