//! What the cluster says of its own health, as the run goes. Only the leader watches.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::client::Client;
use crate::report::Health;

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Watch {
    samples: Mutex<Vec<(Instant, Health)>>,
    latest: Mutex<Value>,
}

impl Watch {
    pub async fn keep(self: Arc<Self>, client: Client) {
        let mut peer = 0;
        loop {
            let asked = Instant::now();
            match timeout(LIMIT, client.at(peer).status()).await {
                Ok(Ok(status)) => {
                    self.samples.lock().push((asked, health(&status)));
                    *self.latest.lock() = status;
                }
                _ => peer = rand::random_range(0..client.peers()),
            }
            // A status that is dear is asked for less often.
            sleep((asked.elapsed() * 10).clamp(SHORTEST_PAUSE, LIMIT)).await;
        }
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
        match self.samples.lock().last() {
            Some((at, Health { peers_up, stripes, degraded, .. })) if at.elapsed() < 3 * LIMIT => {
                format!("{peers_up} up, {degraded} of {stripes} stripes degraded")
            }
            _ => "no status".into(),
        }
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
        leader: match &status["catalog"]["leader"] {
            Value::Number(number) => Some(format!("p{number}")),
            other => other.as_str().map(str::to_owned),
        },
    }
}
