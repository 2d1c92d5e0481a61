//! Residues tell of a slice's values, so they go only to the slots that may decode its family.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use layout::{Digest, Slot};
use net::PeerId;
use parking_lot::Mutex;
use query::Route;

use crate::Cluster;

const ROWS: u64 = 200_000;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn residues_go_only_to_slots_that_may_decode_the_family() {
    let cluster = Cluster::start(14, 3_600_000).await;
    cluster
        .sql("CREATE TABLE t (a BIGINT, b BIGINT, c BIGINT, FAMILY (a), FAMILY (b), FAMILY (c))", None)
        .await;
    let root = &cluster.peers[0].peer;
    let table = root.table("t").await.unwrap();
    let value = |column: u64, row: u64| (Digest(column).mix(row).0 >> 24) as i64;
    let array =
        |column| Arc::new(Int64Array::from_iter_values((0..ROWS).map(|row| value(column, row)))) as ArrayRef;
    let rows = RecordBatch::try_new(table.schema.arrow(), (0..3).map(array).collect()).unwrap();
    root.append(&table, rows, None).await.unwrap();
    cluster.until(|status| status.stripes.unsealed == 0).await;
    let traced = query::Options { trace: true, no_rollups: true, ..Default::default() };
    let mut report = cluster.sql_at(PeerId(0), "SELECT sum(a) FROM t", traced).await.stats.report;
    let (_, members) = report.members.pop_first().unwrap();

    let told = Arc::new(Mutex::new(BTreeSet::new()));
    for (slot, member) in Slot::all().zip(&members) {
        let told = told.clone();
        cluster.peers[member.0 as usize].peer.net().on_frame(move |frame| {
            if (frame.name, frame.is_reply) == ("rebuild.residues", true) {
                told.lock().insert((frame.name, slot));
            }
        });
    }
    let was_told = |message| told.lock().iter().any(|(name, _)| *name == message);
    let search = async |row, route| {
        let answer = cluster.sql(&format!("SELECT max(a) FROM t WHERE b = {}", value(1, row)), route).await;
        assert_eq!(
            answer.output.batches[0].column(0),
            &(Arc::new(Int64Array::from(vec![value(0, row)])) as ArrayRef)
        );
    };
    search(0, Some(Route::Rebuilt)).await;
    assert!(was_told("rebuild.residues"));
    for row in 0..20 {
        search(row * 1001, Some(Route::Rebuilt)).await;
    }
    let parity = table.schema.diagonal().parity_slots(table.schema.columns()[1].family);
    let told = told.lock().clone();
    assert!(told.iter().all(|(_, slot)| parity.contains(slot)), "{told:?}");
}
