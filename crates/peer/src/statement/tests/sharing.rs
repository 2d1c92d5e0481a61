//! Large scans that give parts to their mirrors from the start.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int32Array, RecordBatch};

use super::{ROWS, total};
use crate::append::tests::Cluster;
use crate::{Options, Peer, Route, Settings};

const STRIPES: i64 = 16;
const TOP: &str = "SELECT sum(b), a FROM logs GROUP BY a ORDER BY 1 DESC LIMIT 3";

/// It takes a scan of these few rows for a large one.
fn sharing() -> query::Options {
    query::Options { fetch_divisor: NonZeroU16::new(1 << 10), ..<_>::default() }
}

/// Whether any rows were read at other peers than their holders.
async fn is_shared(root: &Peer, text: &str) -> bool {
    let options = Options { routing: sharing(), timeout: Duration::from_secs(60), ..Options::default() };
    let answer = root.sql(root.authorize("root").await.unwrap(), text, options).await.unwrap();
    answer.stats.report.rows(Route::Rebuilt) > 0
}

#[tokio::test]
async fn a_shared_scan_counts_every_row_once_in_every_round() {
    let catalog = catalog::Settings { stripe_rows: ROWS as _, ..<_>::default() };
    let cluster = Cluster::with_settings(14, Settings { catalog, ..Settings::default() }).await;
    let root = &cluster.peers[0];
    total(root, "CREATE TABLE logs (a INT, b INT, c INT)", <_>::default()).await;
    let table = root.table("logs").await.unwrap();
    // Every key has two rows, so no task can settle the winners, and a top takes a second round.
    let (count, keys) = ((STRIPES * ROWS) as i32, (STRIPES * ROWS / 2) as i32);
    for first in (0..count).step_by(ROWS as usize) {
        let column = |most| -> ArrayRef {
            Arc::new(Int32Array::from_iter_values((first..first + ROWS as i32).map(|row| row % most)))
        };
        let rows = RecordBatch::try_new(table.schema.arrow(), vec![column(keys), column(count), column(1)]);
        root.append(&table, rows.unwrap(), None).await.unwrap();
    }
    let top = i64::from((1..=3).map(|rank| 2 * (keys - rank) + keys).sum::<i32>());
    let checks =
        [(TOP, top), ("SELECT sum(b) FROM logs GROUP BY a > 9 HAVING max(b) > 0", (0..STRIPES * ROWS).sum())];
    // The answers are right before the mirrors are filled, too.
    for (text, expected) in checks {
        while !is_shared(root, text).await {
            assert_eq!(total(root, text, sharing()).await, expected, "{text}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        for peer in &cluster.peers {
            assert_eq!(total(peer, text, sharing()).await, expected, "{text}");
        }
    }
}
