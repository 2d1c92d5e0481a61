//! Times encoding, reading and rebuilding Larchmont's traffic on one core: `coding [SEED]`.
#![allow(clippy::disallowed_methods, reason = "a benchmark")]

use std::hint::black_box;
use std::time::Instant;

use arrow::array::RecordBatch;
use bench::logs::{Append, World};
use code::Decoder;
use pack::{Packed, Selection};
use shardcount_layout::*;

/// The median of nine runs, in nanoseconds for each of `items`.
fn time<T>(items: usize, mut work: impl FnMut() -> T) -> f64 {
    let repeats = (1_000_000 / items).max(1);
    let mut run = |_| {
        let started = Instant::now();
        (0..repeats).for_each(|_| drop(black_box(work())));
        started.elapsed().as_nanos() as f64 / (items * repeats) as f64
    };
    let mut runs: [f64; 9] = std::array::from_fn(&mut run);
    runs.sort_by(f64::total_cmp);
    runs[4]
}

fn table_of(batch: &RecordBatch) -> Table {
    let types = [Type::SmallInt, Type::Int, Type::BigInt, Type::Varchar, Type::Timestamp];
    let column = |field: &arrow::datatypes::FieldRef| {
        let ty =
            types.into_iter().find(|ty| ty.arrow() == *field.data_type()).expect("one of traffic's types");
        (field.name().clone(), ty, field.is_nullable())
    };
    let columns = batch.schema().fields().iter().map(column).collect();
    let schema = Schema::new(columns, None, vec!["switch_id".into()]).expect("a sound schema");
    let mut table = Table { id: TableId(0), name: "traffic".into(), schema, labels: Labels::default() };
    for (column, text) in LabelCounter::default().observe(&table, batch) {
        table.labels.admit(column, &text);
    }
    table
}

fn symbols(table: &Table, encoded: &Encoded, column: ColumnId, position: Position) -> Symbols {
    let slot = table.schema.diagonal().slot(table.schema.column(column).family, position);
    let lanes = encoded.pieces[usize::from(slot.0)].lanes.unpack().expect("it was just encoded");
    let find = |lane| lanes.iter().find(|own| own.0 == lane).map(|own| Packed::compress(&own.1.to_vec()));
    Symbols::new(Lane::of(column).map(|lane| find(lane).unwrap_or_default()))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let world = World::new(std::env::args().nth(1).map_or(Ok(1), |seed| seed.parse())?);
    let history = world.history(100_000_000, 10_000_000, 28);
    let traffic = |appends: &[Append], count| -> Vec<_> {
        let appends = appends.iter().filter(|append| append.table == bench::logs::Table::Traffic);
        appends.take(count).map(|append| world.record_batch(append)).collect()
    };
    let (bulk, small) = (traffic(&history.bulk, 4), traffic(&history.small, 2000));
    let table = table_of(&bulk[0]);
    for family in table.schema.diagonal().all().iter() {
        let names = table.schema.columns().iter().filter(|column| column.family == family).map(|c| &*c.name);
        println!("family {family}: {}", names.collect::<Vec<_>>().join(" "));
    }

    for batches in [&bulk, &small] {
        let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
        let (mut bytes, mut lines) = (0, 0);
        for batch in batches {
            let encoded = encode(&table, batch.clone())?;
            bytes += postcard::to_stdvec(&encoded.pieces)?.len();
            lines += encoded.pieces[0].directory.lines();
        }
        let encoding =
            time(rows * 10, || batches.iter().map(|batch| encode(&table, batch.clone())).for_each(drop))
                * 10.0;
        let mut counter = LabelCounter::default();
        let counting =
            time(rows * 10, || batches.iter().map(|b| counter.observe(&table, b)).for_each(drop)) * 10.0;
        println!(
            "appends of {} rows: {encoding:.0} ns a row to encode and {counting:.0} to count labels, \
             {:.1} bytes a row sent, {:.1}% padding",
            rows / batches.len(),
            bytes as f64 / rows as f64,
            (lines * DATA - rows) as f64 * 100.0 / rows as f64,
        );
    }

    let encoded = encode(&table, bulk[0].clone())?;
    let directory = &encoded.pieces[0].directory;
    let mut rows = Selection::none(directory.lines());
    directory.zones().for_each(|zone| rows.set_range(zone.lines_of(Slice(3))));
    println!("ns a value: read, range, rebuild from 1 parity and from 4 (for each input symbol)");
    for name in ["app", "bytes", "rtt_us", "ts", "src_ip"] {
        let column = table.schema.find(name).expect("a column of traffic");
        let own = symbols(&table, &encoded, column, Position(3));
        let read = time(rows.count(), || Values::read(&table, column, &own, directory, &rows));
        let range = table.schema.column(column).ty.is_integer_like().then(|| {
            let lo =
                Values::read(&table, column, &own, directory, &rows).expect("sound symbols").words()[999];
            time(rows.count(), || {
                retain_between(&table, column, &own, directory, lo, i64::MAX, &mut rows.clone())
            })
        });
        let [one, four] = [[0, 1, 2, 10, 4, 5, 6, 7, 8, 9], [10, 11, 12, 13, 4, 5, 6, 7, 8, 9]].map(|from| {
            let (from, mut out) = (from.map(Position), Vec::new());
            let (decoder, inputs) =
                (Decoder::new(from), from.map(|at| symbols(&table, &encoded, column, at).low.to_vec()));
            time(DATA * rows.len(), || {
                out.clear();
                decoder.rebuild(Position(3), &inputs.each_ref().map(Vec::as_slice), &mut out);
            })
        });
        println!("{name:>8} {read:6.2} {:6.2} {one:6.2} {four:6.2}", range.unwrap_or(f64::NAN));
    }
    Ok(())
}
