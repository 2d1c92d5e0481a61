//! Steps that are too large for a stand-in.

use std::num::NonZeroU16;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use layout::Digest;

use super::{ROWS, total};
use crate::append::tests::Cluster;
use crate::{Options, Peer, Route, Settings};

async fn tasks(root: &Peer, text: &str, routing: query::Options) -> u64 {
    let (permit, options) =
        (root.authorize("root").await.unwrap(), Options { routing, ..Options::default() });
    let answer = root.sql(permit, &format!("EXPLAIN ANALYZE {text}"), options).await.unwrap();
    let mut lines = answer.output.batches.iter().flat_map(|it| it.column(0).as_string::<i32>()).flatten();
    lines.find_map(|line| line.split_once("slice tasks: ")?.1.split(',').next()?.parse().ok()).unwrap()
}

#[tokio::test]
async fn a_step_with_too_many_lines_or_bytes_to_fetch_is_asked_in_chunks() {
    let catalog = catalog::Settings { stripe_rows: ROWS as _, ..<_>::default() };
    let cluster = Cluster::with_settings(14, Settings { catalog, ..Settings::default() }).await;
    let root = &cluster.peers[0];
    total(root, "CREATE TABLE logs (a BIGINT, b BIGINT, note VARCHAR)", <_>::default()).await;
    let table = root.table("logs").await.unwrap();
    let append = async |stripes: std::ops::Range<i64>| {
        for rows in stripes.map(|stripe| stripe * ROWS..(stripe + 1) * ROWS) {
            let note = |row| {
                String::from_iter((0..20).map(|word| format!("{:016x}", Digest(row as u64).mix(word).0)))
            };
            let notes = Arc::new(StringArray::from_iter_values(rows.clone().map(note)));
            let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(rows));
            let rows = RecordBatch::try_new(table.schema.arrow(), vec![numbers.clone(), numbers, notes]);
            root.append(&table, rows.unwrap(), None).await.unwrap();
        }
    };
    let whole = query::Options { route: Some(Route::Rebuilt), no_rollups: true, ..<_>::default() };
    // That leaves a step 160 lines, which is 16 stripes, and 8 KiB, which is the notes of two.
    let tight = query::Options { fetch_divisor: NonZeroU16::new(1 << 14), ..whole };
    let is_chunked = async |text: &str, expected: i64| {
        assert_eq!(total(root, text, tight).await, expected, "{text}");
        tasks(root, text, tight).await > tasks(root, text, whole).await
    };

    append(0..8).await;
    assert!(!is_chunked("SELECT sum(b) FROM logs", (0..8 * ROWS).sum()).await);
    assert!(is_chunked("SELECT sum(length(note)) FROM logs", 8 * ROWS * 320).await);
    append(8..24).await;
    assert!(is_chunked("SELECT sum(b) FROM logs", (0..24 * ROWS).sum()).await);
}
