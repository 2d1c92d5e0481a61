//! Queries on whole peers in one process, some of which answer pings and get no work done.

mod parked;
mod sharing;
mod stand_ins;

use std::num::NonZeroU16;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Int64Type};
use host::Priority;
use layout::MINUTE;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::append::tests::Cluster;
use crate::crowding::Admission;
use crate::{Error, Options, Peer, Route, Settings};

const ROWS: i64 = 100;

/// The first column of the answer, added up.
async fn total(root: &Peer, text: &str, routing: query::Options) -> i64 {
    let permit = root.authorize("root").await.unwrap();
    let options = Options { routing, timeout: Duration::from_secs(60), ..Options::default() };
    let answer = root.sql(permit, text, options).await.unwrap_or_else(|error| panic!("{text}: {error}"));
    let firsts = answer.output.batches.iter().flat_map(|batch| batch.columns().first());
    let numbers = firsts.map(|column| arrow::compute::cast(column, &DataType::Int64).unwrap());
    numbers.map(|column| column.as_primitive::<Int64Type>().iter().flatten().sum::<i64>()).sum()
}

/// The members of the one group, by slot. Every column of its table `logs` counts from 0, so the rows are of 1970.
async fn loaded(cluster: &Cluster) -> Vec<&Peer> {
    let (writer, ddl) = (&cluster.peers[0], "CREATE TABLE logs (ts TIMESTAMP, a BIGINT, b BIGINT, c BIGINT)");
    total(writer, ddl, <_>::default()).await;
    let table = writer.table("logs").await.unwrap();
    let (schema, numbers) = (table.schema.arrow(), Int64Array::from_iter_values(0..ROWS));
    let columns = schema.fields().iter().map(|it| arrow::compute::cast(&numbers, it.data_type()).unwrap());
    let columns: Vec<ArrayRef> = columns.collect();
    writer.append(&table, RecordBatch::try_new(schema, columns).unwrap(), None).await.unwrap();
    cluster.home().await.members.iter().map(|peer| &cluster.peers[peer.0 as usize]).collect()
}

/// Keeps all their threads for short work busy, until the result is dropped.
fn starve(peers: &[&Peer]) -> impl Sized + use<> {
    let occupy = |peer: &Peer| {
        let (release, released) = mpsc::channel::<()>();
        (release, peer.0.host.compute(Priority::Urgent, move || released.recv()))
    };
    Vec::from_iter(peers.iter().flat_map(|&peer| [peer; 16]).map(occupy))
}

#[tokio::test]
async fn a_query_that_waits_for_room_gives_no_member_work() {
    let cluster = Cluster::with_settings(14, Settings::default()).await;
    let members = loaded(&cluster).await;
    let (root, options, admission) = (members[0], Options::default(), Admission::new());
    let (permit, text) = (root.authorize("root").await.unwrap(), "SELECT max(a) FROM logs");
    let dealt = Arc::new(Notify::new());
    for member in &members {
        let dealt = dealt.clone();
        member.net().on_frame(move |frame| {
            if frame.name == "query.numbered_batch" {
                dealt.notify_one();
            }
        });
    }
    let mut answering = Box::pin(root.answer(permit, text.into(), &options, Instant::now(), &admission));
    let a_while = async {
        // A query that had no need to wait would have been answered by now.
        total(root, "SELECT 1", <_>::default()).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    tokio::select! {
        biased;
        _ = &mut answering => panic!("it was answered"),
        () = dealt.notified() => panic!("it gave a member work"),
        () = a_while => {}
    }
    admission.set(()).unwrap();
    answering.await.unwrap();
    dealt.notified().await;
}

#[tokio::test]
async fn a_query_waits_for_no_peer_once_its_rows_are_deleted() {
    let cluster =
        Cluster::with_settings(14, Settings { trash_ms: 0, expiry_delay_ms: 0, ..Settings::default() }).await;
    let members = loaded(&cluster).await;
    let (root, _starved, dealt) = (members[13], starve(&members[..4]), Arc::new(Notify::new()));
    for member in &members {
        let dealt = dealt.clone();
        member.net().on_frame(move |frame| {
            if frame.name == "query.numbered_batch" {
                dealt.notify_one();
            }
        });
    }
    let expire = async {
        dealt.notified().await;
        let view = root.0.catalog.view();
        let date = view.number_of(view.snapshot());
        total(root, &format!("ALTER TABLE logs SET (retention = '1 day') AS OF {date}"), <_>::default()).await
    };
    let unhedged = query::Options { no_hedges: true, ..<_>::default() };
    let (sum, _) = tokio::join!(total(root, "SELECT sum(b) FROM logs GROUP BY a % 3", unhedged), expire);
    assert_eq!(sum, 0);
}

#[tokio::test]
async fn a_query_in_waves_counts_every_row_once_and_names_every_lost_range() {
    const STRIPES: i64 = 7;
    let catalog = catalog::Settings { stripe_rows: ROWS as _, ..<_>::default() };
    let cluster = Cluster::with_settings(14, Settings { catalog, ..Settings::default() }).await;
    let writer = &cluster.peers[0];
    total(writer, "CREATE TABLE logs (ts TIMESTAMP, a BIGINT, b BIGINT, c BIGINT)", <_>::default()).await;
    let rollup = "CREATE ROLLUP r AS SELECT date_trunc('hour', ts), a % 3, sum(b) FROM logs GROUP BY 1, 2";
    total(writer, rollup, <_>::default()).await;
    let table = writer.table("logs").await.unwrap();
    // A row a minute, so that each stripe is a range of its own.
    for first in (0..STRIPES).map(|stripe| stripe * ROWS) {
        let (schema, numbers) = (table.schema.arrow(), Int64Array::from_iter_values(first..first + ROWS));
        let times = TimestampMicrosecondArray::from_iter_values(numbers.values().iter().map(|n| n * MINUTE));
        let times = arrow::compute::cast(&times, schema.field(0).data_type()).unwrap();
        let numbers: ArrayRef = Arc::new(numbers);
        let rows = RecordBatch::try_new(schema, vec![times, numbers.clone(), numbers.clone(), numbers]);
        writer.append(&table, rows.unwrap(), None).await.unwrap();
    }
    while writer.status().await.map_or(true, |status| status.stripes.unsealed + status.rollups.pending > 0) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let window = "ts >= '1970-01-01 00:30:00' AND ts < '1970-01-01 10:10:00'";
    let ways =
        [None, NonZeroU16::new(1), NonZeroU16::new(3)].map(|wave| query::Options { wave, ..<_>::default() });
    for routing in ways.into_iter().flat_map(|way| [way, query::Options { no_rollups: true, ..way }]) {
        for (text, expected) in [
            ("SELECT sum(b) FROM logs".to_owned(), (0..STRIPES * ROWS).sum()),
            (format!("SELECT sum(b) FROM logs WHERE {window} GROUP BY a % 3"), (30..610).sum()),
            (
                format!("SELECT sum(b) FROM logs WHERE {window} GROUP BY c % 250 ORDER BY 1 DESC LIMIT 1"),
                109 + 359 + 609,
            ),
        ] {
            assert_eq!(total(writer, &text, routing).await, expected, "{text} by {routing:?}");
        }
    }

    // One of 14 is no voter, so nine voters are left.
    let (mut members, voters) = (cluster.home().await.members, writer.0.catalog.voters());
    members.sort_by_key(|member| voters.contains(member));
    members[..5].iter().for_each(|member| cluster.peers[member.0 as usize].net().shutdown());
    let root = &cluster.peers[members[5].0 as usize];
    let mut named = Vec::new();
    for routing in ways {
        let (permit, options) =
            (root.authorize("root").await.unwrap(), Options { routing, ..Options::default() });
        match root.sql(permit, "SELECT sum(b) FROM logs GROUP BY a % 3", options).await {
            Err(Error::RangeUnavailable(ranges)) => {
                named.push(Vec::from_iter(ranges.iter().map(|it| it.time)))
            }
            other => panic!("{other:?}"),
        }
    }
    assert!(named.iter().all(|ranges| *ranges == named[0] && ranges.len() == STRIPES as usize), "{named:?}");
}

#[tokio::test]
async fn queries_do_without_four_machines_that_get_no_work_done() {
    let cluster = Cluster::start(14).await;
    let members = loaded(&cluster).await;
    let (root, _starved) = (members[13], starve(&members[..4]));
    for route in [Some(Route::Rebuilt), None] {
        for text in [
            "SELECT sum(b) FROM logs WHERE c % 1000 >= 0 GROUP BY a % 3",
            "SELECT sum(a + b - b % 1000) FROM logs",
        ] {
            let sum = total(root, text, query::Options { route, ..<_>::default() }).await;
            assert_eq!(sum, (0..ROWS).sum::<i64>(), "{text} by {route:?}");
        }
    }
}
