//! What the cluster says of its own health, as the run goes. Only the leader watches.
//!
//! Every peer has a part in each status, so it is asked for as rarely as the step under way allows.

use std::sync::Arc;
use std::time::Duration;

use client::{Client, Policy};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::report::Health;

const LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Pace {
    /// For the progress lines, and to know the catalog's leader.
    #[default]
    Usual,
    /// Something is waited for, or timed.
    Keen,
    Never,
}

impl Pace {
    fn pause(self, peers: usize) -> Duration {
        Duration::from_secs(match self {
            Pace::Usual => (peers as u64 / 300).max(5),
            Pace::Keen => (peers as u64 / 3_000).max(1),
            Pace::Never => u32::MAX.into(),
        })
    }
}

#[derive(Default)]
pub struct Watch {
    pace: watch::Sender<Pace>,
    samples: Mutex<Vec<(Instant, Health)>>,
    latest: Mutex<Value>,
}

impl Watch {
    pub async fn keep(self: Arc<Self>, client: Client) {
        // Neither one of the first, which are the catalog's voters, nor of the last, which may be lost.
        let (mut peer, mut pace) = (client.peers() / 2, self.pace.subscribe());
        // It takes as long as the slowest peer, which is no reason to have another peer ask them all again.
        let client = client.with(Policy { silence: LIMIT, ..Policy::RELAXED });
        loop {
            let asked = Instant::now();
            if *pace.borrow_and_update() != Pace::Never {
                match timeout(LIMIT, client.at(peer).status()).await {
                    Ok(Ok(status)) => {
                        self.samples.lock().push((asked, health(&status)));
                        *self.latest.lock() = status;
                    }
                    _ => peer = rand::random_range(0..client.peers()),
                }
            }
            let pause = self.pace.borrow().pause(client.peers());
            let _ = timeout(pause, pace.changed()).await;
        }
    }

    /// It also looks at once.
    pub fn set(&self, pace: Pace) {
        self.pace.send_replace(pace);
    }

    /// The last whole reply.
    pub fn status(&self) -> Value {
        self.latest.lock().clone()
    }

    /// The samples from then on, timed from then.
    pub fn since(&self, start: Instant) -> Vec<Health> {
        let timed = |(at, health): &(Instant, Health)| {
            Some(Health { at_seconds: at.checked_duration_since(start)?.as_secs_f64(), ..health.clone() })
        };
        self.samples.lock().iter().filter_map(timed).collect()
    }

    pub fn describe(&self) -> String {
        self.samples.lock().last().map_or(
            "no status".into(),
            |(at, Health { peers_up, stripes, degraded, .. })| {
                let age = at.elapsed().as_secs();
                format!("{age} s ago {peers_up} up, {degraded} of {stripes} stripes degraded")
            },
        )
    }
}

fn health(status: &Value) -> Health {
    let count = |part: &str, name: &str| status[part][name].as_u64().unwrap_or(0);
    Health {
        at_seconds: 0.0,
        peers_up: count("peers", "up"),
        stripes: count("stripes", "total"),
        degraded: count("stripes", "degraded"),
        unreadable: count("stripes", "unreadable"),
        rollups_pending: count("rollups", "pending"),
        mirrors_pending: count("mirrors", "pending"),
        leader: match &status["catalog"]["leader"] {
            Value::Number(number) => Some(format!("p{number}")),
            other => other.as_str().map(str::to_owned),
        },
    }
}
