//! How fast one core reads Larchmont's traffic as CSV, beside Arrow's own reader.

#![allow(clippy::disallowed_methods, reason = "a benchmark")]

use std::time::Instant;

use bytes::Bytes;
use shardcount_front::body::{Format, decode};

fn main() {
    let world = bench::logs::World::new(1);
    let history = world.history(3_000_000, 0, 1);
    let append = history.bulk.iter().max_by_key(|append| world.csv(append).len()).expect("some appends");
    let (csv, batch) = (Bytes::from(world.csv(append)), world.record_batch(append));
    let report = |name: &str, read: &dyn Fn() -> usize| {
        let mut rates: Vec<f64> = (0..15)
            .map(|_| {
                let began = Instant::now();
                read() as f64 / began.elapsed().as_secs_f64() / 1e6
            })
            .collect();
        rates.sort_by(f64::total_cmp);
        println!("{name}: {:.2} million rows a second ({:.2} to {:.2})", rates[7], rates[0], rates[14]);
    };
    println!("{} rows, {} bytes", batch.num_rows(), csv.len());
    report("ours", &|| {
        decode(Format::Csv, &csv, &batch.schema().clone().into()).expect("sound rows").num_rows()
    });
    let titled = Bytes::from([b"A title\n", &csv[..]].concat());
    report("ours, under a title", &|| {
        decode(Format::Csv, &titled, &batch.schema().clone().into()).expect("sound rows").num_rows()
    });
    report("arrow-csv", &|| {
        let reader =
            arrow::csv::ReaderBuilder::new(batch.schema()).with_header(true).build_buffered(&csv[..]);
        reader.expect("a reader").map(|batch| batch.expect("sound rows").num_rows()).sum()
    });
}
