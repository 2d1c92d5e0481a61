//! Invariant 1 on a running cluster: no peer ever stores or receives a complete record.
//! `fuzz` borrows the cluster, whose messages can be overheard.

mod fuzz;
mod mirrors;
mod searches;
mod spy;

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use bytes::Bytes;
use host::Host;
use layout::{DATA, Family, Slice, Snapshot, Type};
use net::PeerId;
use parking_lot::Mutex;
use query::Route;
use shardcount_peer::{Answer, Config, Options, Peer, Settings, Status, fingerprint};
use spy::{Haul, LETTERS, Secrets, Spy};
use tokio::time::{Instant, sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);

/// Tables of four, three and two families, each with questions that cross them.
///
/// None sums a bare column: the sum of a group of one row is that row's cell, a limit that has its own
/// tests below. So a cell that turns up in any message here was sent raw.
const TABLES: [(&str, &str, &[&str]); 3] = [
    (
        "four",
        "a BIGINT, b BIGINT, c VARCHAR, d BIGINT",
        &[
            "SELECT a % 3, sum(b % 1000) FROM four WHERE c > 'A' AND d > 0 GROUP BY 1",
            "SELECT sum(a - b), sum(b - d), sum(a - d) FROM four",
            "SELECT count(*) FROM four WHERE a < b OR length(c) > 3",
            "SELECT b % 2, d % 2, count(c) FROM four WHERE a % 16 = 0 OR d % 16 = 0 GROUP BY 1, 2",
        ],
    ),
    (
        "three",
        "a BIGINT, b VARCHAR, c BIGINT",
        &[
            "SELECT a % 3, sum(c % 1000) FROM three WHERE b > 'A' GROUP BY 1",
            "SELECT sum(a - c), sum(a % 9 + length(b)), sum(c % 9 + length(b)) FROM three",
        ],
    ),
    (
        "two",
        "a BIGINT, b VARCHAR",
        &[
            "SELECT a % 3, count(*) FROM two WHERE b > 'A' GROUP BY 1",
            "SELECT length(b), sum(a % 1000) FROM two GROUP BY 1",
        ],
    ),
];

struct Watched {
    peer: Peer,
    inbox: Arc<Mutex<Vec<(&'static str, Bytes)>>>,
    spy: Spy,
}

struct Cluster {
    peers: Vec<Watched>,
    secrets: Secrets,
    dir: tempfile::TempDir,
}

impl Cluster {
    async fn start(size: u32, grace_ms: u64) -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        // Below the ports that the system hands out, one of which could be taken between here and the start.
        let dice = Host::real(dir.path());
        // A port is free for a moment, so clusters that start together must not share an address.
        static CLUSTERS: AtomicU8 = AtomicU8::new(1);
        let address = Ipv4Addr::new(127, 0, 10, CLUSTERS.fetch_add(1, Relaxed));
        let bind = || TcpListener::bind((address, 10_000 + dice.random() as u16 % 22_000));
        let ports: Vec<_> = std::iter::repeat_with(bind).take(1000).flatten().take(size as usize).collect();
        let seeds: Vec<_> =
            (0..).map(PeerId).zip(ports.iter().map(|port| port.local_addr().unwrap().to_string())).collect();
        let catalog = catalog::Settings { expected_peers: size, stripe_rows: 300, ..Default::default() };
        let mut peers = Vec::new();
        for ((id, listen), port) in seeds.iter().cloned().zip(ports) {
            let config = Config {
                id,
                listen,
                advertise: None,
                seeds: seeds.clone(),
                founding: shardcount_peer::Founding::AtOnce,
                domain: id.to_string(),
                zone: None,
                credentials: None,
                cluster: 1,
                root_token: fingerprint("root"),
                root_verifier: shardcount_peer::scram::verifier("root"),
                settings: Settings { catalog, grace_ms, mirrors: 2, ..Settings::default() },
            };
            drop(port);
            let peer = Peer::start(config, Host::real(dir.path().join(id.0.to_string()))).await.unwrap();
            let inbox = Arc::new(Mutex::new(Vec::new()));
            let received = inbox.clone();
            peer.net().on_frame(move |frame| {
                received.lock().push((frame.name, Bytes::copy_from_slice(frame.payload)))
            });
            peers.push(Watched { peer, inbox, spy: Spy::default() });
        }
        let cluster = Cluster { peers, secrets: Secrets::default(), dir };
        cluster.until(|status| status.groups > 0 && status.catalog.robust).await;
        cluster
    }

    async fn until(&self, reached: impl Fn(&Status) -> bool) {
        let wait = async {
            while !self.peers[0].peer.status().await.is_ok_and(|status| reached(&status)) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(PATIENCE, wait).await.expect("the cluster settles");
    }

    async fn sql(&self, text: &str, route: Option<Route>) -> Answer {
        self.sql_at(PeerId(0), text, query::Options { route, ..Default::default() }).await
    }

    async fn screened(&self, text: &str, route: Option<Route>) -> Answer {
        self.sql_at(PeerId(0), text, query::Options { route, screen: Some(true), ..Default::default() }).await
    }

    async fn sql_at(&self, root: PeerId, text: &str, routing: query::Options) -> Answer {
        let root = &self.peers[root.0 as usize].peer;
        let (permit, options) =
            (root.authorize("root").await.unwrap(), Options { routing, ..Options::default() });
        root.sql(permit, text, options).await.unwrap_or_else(|error| panic!("{text}: {error}"))
    }

    /// Lone rows and short lines of every length, in a stripe that seals and in one that stays open.
    async fn load(&mut self) {
        for (number, (name, columns, _)) in TABLES.into_iter().enumerate() {
            self.sql(&format!("CREATE TABLE {name} ({columns})"), None).await;
            let sizes = [1, 1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 400, 1, 1, 2, 200];
            for (append, rows) in sizes.into_iter().enumerate() {
                let peer = &self.peers[append % self.peers.len()].peer;
                let table = peer.table(name).await.unwrap();
                let columns = self.secrets.invent(number, rows, table.schema.columns().len());
                let array = |(values, column): (Vec<i64>, &layout::Column)| -> ArrayRef {
                    let text =
                        |value: &i64| String::from_utf8(value.to_le_bytes()[..LETTERS].into()).unwrap();
                    match column.ty {
                        Type::Varchar => Arc::new(StringArray::from_iter_values(values.iter().map(text))),
                        _ => Arc::new(Int64Array::from(values)),
                    }
                };
                let arrays = columns.into_iter().zip(table.schema.columns()).map(array).collect();
                peer.append(&table, RecordBatch::try_new(table.schema.arrow(), arrays).unwrap(), None)
                    .await
                    .unwrap();
            }
        }
    }

    /// Says whether any of it took the rebuilt route.
    async fn ask_everything(&self, route: Option<Route>) -> bool {
        let mut rebuilt = false;
        for question in TABLES.iter().flat_map(|table| table.2) {
            rebuilt |= self.sql(question, route).await.stats.routes.contains(&"rebuilt");
        }
        rebuilt
    }

    /// The replies that peers have merged as relays and roots since the last haul. Those can complete records (bug 57), as
    /// the callers of [`assert_no_record_by`] show, and would hide any other leak.
    fn forget_what_relays_got(&self) {
        for Watched { inbox, .. } in &self.peers {
            inbox
                .lock()
                .retain(|(name, _)| !["query.numbered_batch", "query.hand_in", "query.round"].contains(name));
        }
        // Only the peer that these tests ask may be sent the pieces of a task that has no lead.
        self.peers[0].inbox.lock().retain(|(name, _)| *name != "query.piece");
    }

    /// Each peer's haul so far, by table.
    fn hauls(&mut self) -> [Vec<Haul>; TABLES.len()] {
        for (id, Watched { inbox, spy, .. }) in self.peers.iter_mut().enumerate() {
            let frames = std::mem::take(&mut *inbox.lock());
            frames.into_iter().for_each(|(name, frame)| spy.read(&self.secrets, name, frame));
            spy.read_dir(&self.secrets, &self.dir.path().join(id.to_string()));
        }
        std::array::from_fn(|table| {
            self.peers.iter().map(|peer| peer.spy.haul(&self.secrets, table)).collect()
        })
    }

    /// Returns how many cells of each table the peers know between them, counting repeats.
    #[track_caller]
    fn assert_no_complete_record(&mut self) -> [usize; TABLES.len()] {
        self.hauls().map(|hauls| {
            let complete: Vec<_> = hauls.iter().flat_map(|haul| &haul.complete_records).collect();
            assert!(complete.is_empty(), "{complete:?}");
            hauls.iter().map(|haul| haul.cells).sum()
        })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_peer_ever_has_a_complete_record() {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    cluster.load().await;
    let stored = cluster.assert_no_complete_record();
    assert!(stored[0] >= 4 * 672 && stored[1] >= 3 * 672 && stored[2] >= 2 * 672, "the spies missed cells");

    cluster.until(|status| status.stripes.unsealed < status.stripes.total).await;
    cluster.ask_everything(None).await;
    let queried = cluster.assert_no_complete_record();
    assert!(queried[0] > stored[0] && queried[1] > stored[1], "the spies missed the fetched columns");

    assert!(cluster.ask_everything(Some(Route::Rebuilt)).await);
    cluster.assert_no_complete_record();

    for dead in [2, 5, 9, 12] {
        cluster.peers[dead].peer.net().shutdown();
        assert!(cluster.ask_everything(None).await);
    }
    let rebuilt = cluster.assert_no_complete_record();
    assert!(rebuilt[0] > queried[0] && rebuilt[1] > queried[1], "the spies missed the rebuilding");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn repair_gives_nobody_a_complete_record() {
    let mut cluster = Cluster::start(17, 500).await;
    cluster.load().await;
    let stored = cluster.assert_no_complete_record();
    for dead in [3, 8, 11] {
        cluster.peers[dead].peer.net().shutdown();
    }
    cluster.until(|status| status.peers.up == 14 && status.stripes.degraded == 0).await;
    let repaired = cluster.assert_no_complete_record();
    assert!(
        repaired.iter().zip(stored).all(|(&after, before)| after > before),
        "the spies missed the repair"
    );
    cluster.ask_everything(Some(Route::Rebuilt)).await;
    cluster.assert_no_complete_record();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_spy_catches_leaks() {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    cluster.load().await;
    cluster.assert_no_complete_record();
    let complete = |hauls: &[Haul]| hauls.iter().map(|haul| haul.complete_records.len()).sum::<usize>();

    // The documented exception: one expression names every family.
    cluster.sql("SELECT count(*) FROM three WHERE a + length(b) > c", None).await;
    assert_eq!(cluster.hauls().map(|hauls| complete(&hauls) > 0), [false, true, false]);

    // One peer is given all the others' disks.
    let mut thief = Spy::default();
    thief.read_dir(&cluster.secrets, cluster.dir.path());
    assert!((0..TABLES.len()).all(|table| thief.haul(&cluster.secrets, table).complete_records.len() == 672));
}

/// Every group is one row. Between them these read each family as a key and as a measure, and all at once.
const OF_SINGLE_ROWS: [&str; 8] = [
    "SELECT a, sum(b), max(c), sum(d) FROM four GROUP BY a",
    "SELECT c, d, min(a), quantile_disc(b, 0.5) FROM four GROUP BY c, d",
    "SELECT b, sum(d) AS total, sum(a), count(DISTINCT c) FROM four GROUP BY b ORDER BY total DESC LIMIT 3",
    "SELECT a, max(b), sum(c) FROM three GROUP BY a",
    "SELECT b, sum(a), sum(c) FROM three GROUP BY b",
    "SELECT c, sum(a) FROM three GROUP BY c",
    "SELECT c, max(b) FROM three GROUP BY c",
    "SELECT max(a), max(b), max(c) FROM three WHERE a % 50 = 0",
];

/// The cells are of either sign, and values that cancel would not be graded.
const SCREENED: [&str; 4] = [
    "SELECT a, sum(greatest(c, 0)) AS total FROM three GROUP BY a ORDER BY total DESC LIMIT 3",
    "SELECT c, sum(a) AS total FROM three WHERE a > 0 GROUP BY c ORDER BY total DESC LIMIT 3",
    "SELECT b, count(*) AS n, max(a) FROM three GROUP BY b ORDER BY n DESC LIMIT 2",
    "SELECT c, d, sum(b) AS total FROM four WHERE b > 0 GROUP BY c, d ORDER BY total DESC LIMIT 3",
];

/// Panics, naming the `message`, if `question` completes a record at some peer by an aggregate in such a message. The three
/// tests that are expected to fail by this also show that the spies can read keys and states.
async fn assert_no_record_by(message: &str, question: &str) {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    cluster.load().await;
    cluster.assert_no_complete_record();
    cluster.sql(question, None).await;
    let hauls = cluster.hauls();
    let mut records = hauls.iter().flatten().flat_map(|haul| &haul.complete_records);
    if records.any(|(.., sources)| sources.contains(&message)) {
        // This passes by the hook of `fuzz`, which takes any panic in this process for a peer's.
        std::panic::resume_unwind(Box::new(format!("a record was completed by {message}")));
    }
}

/// Expected to fail while bug 57 is open. The answer itself is the records.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[should_panic(expected = "a record was completed by query.numbered_batch")]
async fn an_answer_of_single_rows_completes_no_record_at_its_root() {
    assert_no_record_by("query.numbered_batch", OF_SINGLE_ROWS[0]).await;
}

/// Expected to fail while bug 57 is open. The answer is one number, but the groups are merged on the way to it.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[should_panic(expected = "a record was completed by query.numbered_batch")]
async fn groups_of_single_rows_that_are_not_asked_for_complete_no_record_at_a_relay() {
    let question = "SELECT count(*) FROM (SELECT b FROM three GROUP BY b HAVING sum(a) > sum(c)) groups";
    assert_no_record_by("query.numbered_batch", question).await;
}

/// Expected to fail while bug 57 is open. No lead may see both the keys and the measure.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[should_panic(expected = "a record was completed by query.fold")]
async fn keys_and_one_measure_that_name_every_family_complete_no_record_at_a_lead() {
    assert_no_record_by("query.fold", "SELECT a, b, sum(c) FROM three GROUP BY a, b").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn aggregates_of_single_rows_complete_no_record_at_a_lead_or_a_holder() {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    cluster.load().await;
    // The spies are first shown the raw values that they may see, so that one family more completes a record.
    cluster.ask_everything(Some(Route::Rebuilt)).await;
    for (route, dead) in [(None, None), (Some(Route::Rebuilt), None), (None, Some(4)), (None, Some(9))] {
        dead.inspect(|&dead| cluster.peers[dead].peer.net().shutdown());
        for question in OF_SINGLE_ROWS {
            cluster.sql(question, route).await;
        }
        cluster.forget_what_relays_got();
        cluster.assert_no_complete_record();
    }
}

/// A top-k's grades bound every row's value, and go to a holder that may be blind to the measure.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn screening_completes_no_record_at_a_lead_or_a_holder() {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    cluster.load().await;
    cluster.ask_everything(Some(Route::Rebuilt)).await;
    for (route, dead) in [(None, None), (Some(Route::Rebuilt), None), (None, Some(4)), (None, Some(9))] {
        dead.inspect(|&dead| cluster.peers[dead].peer.net().shutdown());
        for question in SCREENED {
            cluster.screened(question, route).await;
        }
        for step in ["query.weigh", "query.bound"] {
            let was_sent = |watched: &Watched| watched.inbox.lock().iter().any(|(name, _)| *name == step);
            assert!(cluster.peers.iter().any(was_sent), "no {step}");
        }
        cluster.forget_what_relays_got();
        cluster.assert_no_complete_record();
    }
}

/// Bare columns take other paths than expressions do. They may leak by that limit, and by nothing else.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn sums_of_bare_columns_reveal_only_rows_that_are_alone_in_their_group() {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    cluster.load().await;
    for route in [None, Some(Route::Rebuilt)] {
        cluster.sql("SELECT a % 3, sum(b) FROM four GROUP BY 1", route).await;
        cluster.sql("SELECT a % 3, sum(c) FROM three WHERE length(b) > 3 GROUP BY 1", route).await;
    }
    // A task takes a slice of whole appends, so a row that is alone there is alone in its append's slice.
    let mut exposed = BTreeSet::new();
    for (table, first_line, columns) in &cluster.secrets.appends {
        let keys = &columns[0];
        let slice_of = |row: usize| (row % DATA..keys.len()).step_by(DATA);
        let alone =
            |&row: &usize| slice_of(row).filter(|&other| keys[other] % 3 == keys[row] % 3).count() == 1;
        exposed.extend((0..keys.len()).filter(alone).map(|row| (*table, first_line + row / DATA)));
    }
    assert!(exposed.len() < cluster.secrets.appends.len() * 2, "only the short appends may be excused");
    for (table, hauls) in cluster.hauls().iter().enumerate() {
        for record @ (line, .., sources) in hauls.iter().flat_map(|haul| &haul.complete_records) {
            let by_aggregate =
                |source: &&str| ["query.numbered_batch", "query.hand_in", "solved"].contains(source);
            assert!(exposed.contains(&(table, *line)) && sources.iter().any(by_aggregate), "{record:?}");
        }
    }
}

/// Four losses can take every member that may see both the keys and the measure.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn four_losses_complete_no_record_at_a_lead() {
    let mut had_no_lead = false;
    for first in 1..=10 {
        let mut cluster = Cluster::start(14, 3_600_000).await;
        cluster.load().await;
        cluster.ask_everything(Some(Route::Rebuilt)).await;
        cluster.assert_no_complete_record();
        (first..first + 4).for_each(|dead| cluster.peers[dead].peer.net().shutdown());
        for question in
            ["SELECT c, d, min(a) FROM four GROUP BY c, d", "SELECT c, sum(a) FROM three GROUP BY c"]
        {
            let batches = cluster.sql(question, None).await.output.batches;
            assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 672);
        }
        had_no_lead |= cluster.peers[0].inbox.lock().iter().any(|(name, _)| *name == "query.piece");
        cluster.forget_what_relays_got();
        cluster.assert_no_complete_record();
        cluster.peers.iter().for_each(|watched| watched.peer.net().shutdown());
    }
    assert!(had_no_lead, "no four losses took every lead");
}

/// A relay that did a step of a task that is done apart would learn which rows its groups are of.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_relay_from_outside_the_group_leaves_a_step_to_another_outsider() {
    const FAMILIES: u8 = 7;
    const PEERS: u32 = 14 + FAMILIES as u32 + 1;
    let cluster = Cluster::start(PEERS, 3_600_000).await;
    let columns = (0..FAMILIES).map(|column| format!("c{column} BIGINT, "));
    let families = Vec::from_iter((0..FAMILIES).map(|column| format!("FAMILY (c{column})")));
    cluster
        .sql(&format!("CREATE TABLE t ({}{})", String::from_iter(columns), families.join(", ")), None)
        .await;
    // With one row, only the first slice has any steps.
    let table = cluster.peers[0].peer.table("t").await.unwrap();
    let row = vec![Arc::new(Int64Array::from(vec![1])) as ArrayRef; FAMILIES.into()];
    cluster.peers[0]
        .peer
        .append(&table, RecordBatch::try_new(table.schema.arrow(), row).unwrap(), None)
        .await
        .unwrap();

    let traced = query::Options { trace: true, no_rollups: true, ..Default::default() };
    let mut report = cluster.sql_at(PeerId(0), "SELECT sum(c0) FROM t", traced).await.stats.report;
    let (group, members) = report.members.pop_first().unwrap();
    let (members, snapshot) = (members.try_into().unwrap(), Snapshot::default());
    let scan =
        rebuild::Scan { table: table.id, group, members, stripes: Vec::new(), snapshot, altered: snapshot };
    let blind_to = |family: Family| -> (Vec<_>, Vec<_>) {
        let is_blind = |&peer: &PeerId| !rebuild::sees(&table, &scan, peer, Slice(0)).contains(family);
        (0..PEERS).map(PeerId).filter(is_blind).partition(|peer| members.contains(peer))
    };
    let all_but = |family: Family| {
        let others = table.schema.columns().iter().filter(|column| column.family != family);
        Vec::from_iter(others.map(|column| column.name.as_str()))
    };
    // There are more outsiders than families, so two are blind to the same. The first of them would get the first turn.
    let mut families = Vec::from_iter((0..FAMILIES).map(Family));
    families.sort_by_key(|&family| blind_to(family).1.len());
    let (not_grouped, not_tested) = (families[0], families[families.len() - 1]);
    let ((leads, other_leads), (testers, outsiders)) = (blind_to(not_grouped), blind_to(not_tested));
    for dead in [leads, other_leads, testers].concat() {
        cluster.peers[dead.0 as usize].peer.net().shutdown();
    }

    let (test, keys) = (all_but(not_tested).join(" + "), all_but(not_grouped).join(", "));
    let question = format!("SELECT {keys}, count(*) FROM t WHERE {test} > 0 GROUP BY {keys}");
    let (relay, mut kept_apart, mut given_the_step) = (outsiders[0], 0, 0);
    // On a busy machine the other outsider may seem to be out, so most of twenty cases decide. A root that has lately had slow
    // pings has another peer relay for some seconds, and such a query is no case.
    let began = Instant::now();
    while kept_apart + given_the_step < 20 {
        assert!(began.elapsed() < PATIENCE, "{relay} relayed only {} times", kept_apart + given_the_step);
        assert_eq!(cluster.sql_at(relay, &question, <_>::default()).await.output.batches[0].num_rows(), 1);
        let inbox = std::mem::take(&mut *cluster.peers[relay.0 as usize].inbox.lock());
        match ["query.piece", "query.filter"].map(|message| inbox.iter().any(|(name, _)| *name == message)) {
            [true, false] => kept_apart += 1,
            [true, true] => given_the_step += 1,
            [false, _] => sleep(Duration::from_millis(100)).await,
        }
    }
    assert!(
        kept_apart > given_the_step,
        "the relay was given the filter {given_the_step} times, and spared it {kept_apart}"
    );
}
