//! Sums of few rows in few groups are decoded by a stand-in, which rebuilds no column for them.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use query::Route;

use crate::Cluster;

/// Also says whether any member was asked for such sums.
async fn ask(cluster: &Cluster, question: &str, route: Option<Route>) -> (String, bool) {
    let sums = || {
        let of = |peer: &crate::Watched| {
            peer.inbox.lock().iter().filter(|frame| frame.0 == "rebuild.sums").count()
        };
        cluster.peers.iter().map(of).sum::<usize>()
    };
    let before = sums();
    let batches = cluster.sql(question, route).await.output.batches;
    (arrow::util::pretty::pretty_format_batches(&batches).unwrap().to_string(), sums() > before)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn decoded_sums_are_the_holders_own_and_complete_no_record() {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    cluster.load().await;
    cluster.sql("CREATE TABLE wide (k BIGINT, v BIGINT, w BIGINT)", None).await;
    let table = cluster.peers[0].peer.table("wide").await.unwrap();
    for rows in [5003, 2000] {
        let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..rows));
        // The third group is all NULL, and the others' sums leave 64 bits either way.
        let value =
            |k: i64| [Some(i64::MAX - k), Some(i64::MIN + k), None][k as usize % 3].filter(|_| k % 11 > 0);
        let arrays = vec![keys.clone(), Arc::new((0..rows).map(value).collect::<Int64Array>()), keys];
        let batch = RecordBatch::try_new(table.schema.arrow(), arrays).unwrap();
        cluster.peers[0].peer.append(&table, batch, None).await.unwrap();
    }
    let questions = [
        "SELECT sum(b), count(b) FROM four WHERE d % 5 = 0",
        "SELECT k % 3, count(*), count(v), sum(v), avg(v) FROM wide WHERE k % 7 = 0 GROUP BY 1 ORDER BY 1",
        "SELECT sum(v), sum(v) FILTER (WHERE k % 3 = 1), count(v) FROM wide WHERE k % 7 = 0",
    ];
    let mut truths = Vec::new();
    for question in questions {
        let (truth, _) = ask(&cluster, question, None).await;
        assert_eq!(ask(&cluster, question, Some(Route::Rebuilt)).await, (truth.clone(), true), "{question}");
        truths.push(truth);
    }
    for dead in [2, 5, 9, 12] {
        cluster.peers[dead].peer.net().shutdown();
    }
    for (question, truth) in questions.into_iter().zip(truths) {
        assert_eq!(ask(&cluster, question, Some(Route::Rebuilt)).await, (truth, true), "{question}");
    }
    cluster.assert_no_complete_record();
}
