//! The peer protocol, fuzzed: real requests are recorded, mangled, and handed to their handlers again.
//!
//! A peer with a certificate is trusted, so a well-formed lie to the catalog is believed, and is not tried. Nothing
//! else may make a peer panic or change an answer. `FUZZ_ROUNDS` makes a longer run of it, and `FUZZ_SEED` another.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use net::PeerId;
use parking_lot::Mutex;
use query::Route;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::{Cluster, TABLES};

/// A mangled request may wait for a snapshot that never comes.
const PATIENCE: Duration = Duration::from_millis(300);

struct Recorded {
    from: PeerId,
    to: usize,
    payload: Vec<u8>,
}

fn mangle(name: &str, sound: &[u8], rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..8) {
        _ if name.starts_with("catalog") || name.starts_with("raft") => bytes.truncate(at),
        0 => bytes.truncate(at),
        1 => drop(bytes.remove(at)),
        2 | 3 => drop(bytes.splice(at..=at, vec![0xff; rng.random_range(1..10)].into_iter().chain([1]))),
        4 | 5 => bytes[at] = rng.random_range(0..20),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    bytes
}

/// Collects the places of all panics. A request that its handler passes on may panic on another peer, out of sight.
fn watch_panics() -> Arc<Mutex<BTreeSet<String>>> {
    let (places, report) = (Arc::new(Mutex::new(BTreeSet::new())), std::panic::take_hook());
    let seen = places.clone();
    std::panic::set_hook(Box::new(move |panic| {
        seen.lock().insert(panic.location().map(ToString::to_string).unwrap_or_default());
        report(panic);
    }));
    places
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

async fn answers(cluster: &Cluster, route: Option<Route>) -> Vec<String> {
    let mut answers = Vec::new();
    let others = [
        "SELECT sum(a), count(*) FROM four",
        "SELECT a % 97, sum(b) FROM four GROUP BY 1 ORDER BY 2 LIMIT 3",
    ];
    for question in TABLES.iter().flat_map(|table| table.2).chain(&others) {
        let batches = cluster.sql(question, route).await.output.batches;
        let text = arrow::util::pretty::pretty_format_batches(&batches).unwrap().to_string();
        answers.extend(text.lines().map(|line| format!("{question}: {line}")));
    }
    for question in crate::SCREENED {
        answers.push(format!("{question}: {:?}", cluster.screened(question, route).await.output.batches));
    }
    answers.sort();
    answers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn mangled_requests_cause_no_panic_and_change_no_answer() {
    let mut cluster = Cluster::start(14, 3_600_000).await;
    let recorded = Arc::new(Mutex::new(BTreeMap::<&str, Vec<Recorded>>::new()));
    for (to, watched) in cluster.peers.iter().enumerate() {
        let recorded = recorded.clone();
        watched.peer.net().on_frame(move |frame| {
            if !frame.is_reply && !frame.payload.is_empty() {
                let request = Recorded { from: frame.from, to, payload: frame.payload.to_vec() };
                recorded.lock().entry(frame.name).or_default().push(request);
            }
        });
    }
    cluster.load().await;
    let truth = answers(&cluster, None).await;
    assert_eq!(answers(&cluster, Some(Route::Rebuilt)).await, truth);
    cluster.peers.iter().for_each(|watched| watched.peer.net().on_frame(|_| ()));
    let recorded = std::mem::take(&mut *recorded.lock());

    let (rounds, panics) = (setting("FUZZ_ROUNDS", 500), watch_panics());
    let mut rng = StdRng::seed_from_u64(setting("FUZZ_SEED", 4));
    let attempts = (0..rounds).flat_map(|_| &recorded).map(|(&name, requests)| {
        let request = requests.choose(&mut rng).unwrap();
        let (net, payload) = (cluster.peers[request.to].peer.net(), mangle(name, &request.payload, &mut rng));
        async move {
            let handling = AssertUnwindSafe(net.replay(request.from, name, &payload)).catch_unwind();
            !matches!(tokio::time::timeout(PATIENCE, handling).await, Ok(Ok(false)))
        }
    });
    let outcomes: Vec<_> = futures::stream::iter(attempts).buffer_unordered(32).collect().await;
    let handled = outcomes.iter().filter(|&&parsed| parsed).count();
    assert!(handled > outcomes.len() / 10, "only {handled} of {} got past the parser", outcomes.len());
    assert_eq!(answers(&cluster, None).await, truth);
    assert_eq!(answers(&cluster, Some(Route::Rebuilt)).await, truth);
    let panics = panics.lock().clone();
    assert!(panics.is_empty(), "peers panicked at {panics:?}");
}
