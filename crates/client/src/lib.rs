//! A client of the HTTP interface that carries on when a peer does not.
//!
//! A request goes to one peer, and then to another if the first fails or shows no sign of life. That is safe
//! for queries, which change nothing, and for appends, which always carry a producer and a sequence. It is not for DDL: a late
//! copy of a `DROP TABLE` would drop the next table of that name. So whatever is not a query is sent once.
//!
//! It knows only the public interface. The commands and the benchmark both use it.

#![allow(clippy::disallowed_methods, reason = "a client, which no simulation replays")]

mod description;
mod race;
mod replies;
mod retry;
mod revoked;
mod transport;
mod trust;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::Method;
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

pub use description::{Description, Process, Unreadable};
pub use race::Attempts;
use race::Race;
pub use replies::{
    Ack, Answer, Bound, ClosedTimes, Column, Failure, Fenced, LatestAppend, Stats, Table, TableColumn,
};
use retry::Budget;
pub use retry::{Overload, Policy};
use transport::{Request, Transport};
pub use trust::Trust;

const SQL: &str = "/v1/sql";
const PING: &str = "/v1/ping";
/// If so many peers do not answer, the request itself shows why.
const MOST_PINGS: usize = 32;
/// When all have been pinged and none has answered, they may only be slow, and get so many more silences.
const LAST_TURNS: usize = 5;

/// One append, named so that sending it twice stores it once.
pub struct Batch<'a> {
    pub table: &'a str,
    /// If it is given, no other table of that name takes the rows.
    pub table_id: Option<u64>,
    /// From [`Table`]. If it is given, a later `recover` has the rows refused.
    pub recovered_at: Option<u64>,
    pub content_type: &'static str,
    pub body: Bytes,
    pub producer: &'a str,
    pub sequence: u64,
    /// Any others, such as `generation` or `epoch`.
    pub parameters: &'a [(&'static str, String)],
}

/// Cheap to clone; clones share their connections and their budget of retries.
#[derive(Clone)]
pub struct Client {
    transport: Arc<Transport>,
    budget: Arc<Budget>,
    policy: Policy,
    /// The peer that is asked first.
    home: usize,
}

impl Client {
    /// `addresses` are the peers' HTTP addresses, at least one.
    pub fn new(addresses: Vec<String>, token: &str) -> Client {
        Client::trusting(None, addresses, token)
    }

    /// With an authority it speaks TLS.
    pub fn trusting(authority: Option<Trust>, addresses: Vec<String>, token: &str) -> Client {
        Client::wary(authority, addresses, Vec::new(), token)
    }

    /// It shows the token only to peers that others say are not revoked. `ids` are those of the peers at `addresses`, if known.
    pub fn wary(authority: Option<Trust>, addresses: Vec<String>, ids: Vec<String>, token: &str) -> Client {
        assert!(!addresses.is_empty(), "a client needs a peer");
        Client {
            transport: Arc::new(Transport::new(addresses, ids, token, authority)),
            budget: Arc::new(Budget::full()),
            policy: Policy::RELAXED,
            home: 0,
        }
    }

    pub fn peers(&self) -> usize {
        self.transport.peers()
    }

    /// One of the ids of a [wary](Self::wary) client that the others call revoked. No token is shown.
    pub async fn first_revoked(&self) -> Option<&str> {
        self.transport.first_revoked().await
    }

    /// A client that asks this peer first. Numbers wrap around.
    pub fn at(&self, peer: usize) -> Client {
        Client { home: peer % self.peers(), ..self.clone() }
    }

    /// A client whose first peer is chosen at random.
    pub fn anywhere(&self) -> Client {
        self.at(rand::random_range(0..self.peers()))
    }

    pub fn with(&self, policy: Policy) -> Client {
        Client { policy, ..self.clone() }
    }

    pub async fn status(&self) -> Result<Value, Failure> {
        self.get("/v1/status").await
    }

    pub async fn get(&self, path: &str) -> Result<Value, Failure> {
        self.send(&Request::get(path)).await.0
    }

    /// For a request with a body that changes nothing.
    pub async fn consult(&self, path: &str, body: &Value) -> Result<Value, Failure> {
        self.send(&Request::post(path, body)).await.0
    }

    /// For what needs no body, and may be done twice.
    pub async fn post(&self, path: &str) -> Result<Value, Failure> {
        self.awake().await.send(&Request { method: Method::POST, ..Request::get(path) }).await.0
    }

    /// For what must not be done twice: it is sent once, to a peer that has just answered.
    pub async fn post_once(&self, path: &str, body: &Value) -> Result<Value, Failure> {
        self.awake().await.once().send(&Request::post(path, body)).await.0
    }

    /// A client that begins at the first peer to answer a ping, if any does. A ping needs no token, no catalog and no
    /// memory. It costs nothing either, so each silent peer is waited for no longer than the one before.
    async fn awake(&self) -> Client {
        let mut others = Vec::from_iter((0..self.peers()).filter(|&peer| peer != self.home));
        others.shuffle(&mut rand::rng());
        let ping = async |peer| (peer, self.transport.send(peer, &Request::get(PING)).await);
        let mut pings = FuturesUnordered::new();
        let turns = [self.home].into_iter().chain(others).take(MOST_PINGS).map(Some);
        for peer in turns.chain([None; LAST_TURNS]) {
            pings.extend(peer.map(ping));
            let heard = timeout(self.policy.silence, pings.next()).await;
            if let Ok(Some((peer, Ok(_) | Err(Failure::Refused { .. })))) = heard {
                return self.at(peer);
            }
        }
        self.clone()
    }

    fn once(&self) -> Client {
        self.with(Policy { silence: self.policy.limit, retry_for: Duration::ZERO, ..self.policy })
    }

    pub async fn sql(&self, sql: &str) -> Result<Answer, Failure> {
        self.ask(&json!({ "sql": sql })).await.0
    }

    /// Posts `question` to `/v1/sql`.
    pub async fn ask<T: DeserializeOwned>(&self, question: &Value) -> (Result<T, Failure>, Attempts) {
        if question["sql"].as_str().is_none_or(script::is_query) {
            return self.send(&Request::post(SQL, question)).await;
        }
        let began = Instant::now();
        loop {
            match self.change(question).await {
                // Nothing was done.
                (Err(failure), _) if failure.is_overload() && began.elapsed() < self.policy.retry_for => {
                    sleep(retry::UNPAID_PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }

    /// There is no second attempt, so a query first finds a peer that is awake and reaches the catalog.
    async fn change<T: DeserializeOwned>(&self, question: &Value) -> (Result<T, Failure>, Attempts) {
        let (probed, attempts) = self.send::<Value>(&Request::post(SQL, &json!({"sql": "SELECT 1"}))).await;
        let after = match probed {
            Ok(answer) => answer["snapshot"].clone(),
            Err(failure) => return (Err(failure), attempts),
        };
        // However late it is read, it then undoes no change that was made after the probe.
        let mut question = question.clone();
        question["once"] = json!({"id": rand::random::<u64>(), "after": after});
        let (reply, attempts) =
            self.at(attempts.last_heard).once().send(&Request::post(SQL, &question)).await;
        (reply.map_err(Failure::of_change), attempts)
    }

    pub async fn append(&self, batch: Batch<'_>) -> (Result<Ack, Failure>, Attempts) {
        let Batch { table, table_id, recovered_at, content_type, body, producer, sequence, parameters } =
            batch;
        let (table, producer) = (escape(table), escape(producer));
        let id = table_id.map(|id| format!("&table_id={id}")).unwrap_or_default();
        let recovery = recovered_at.map(|at| format!("&recovered_at={at}")).unwrap_or_default();
        let others =
            String::from_iter(parameters.iter().map(|(name, value)| format!("&{name}={}", escape(value))));
        let path =
            format!("/v1/tables/{table}/rows?producer={producer}&sequence={sequence}{id}{recovery}{others}");
        self.send(&Request { method: Method::POST, path, content_type, body }).await
    }

    pub async fn table(&self, name: &str) -> Result<Table, Failure> {
        self.send(&Request::get(&format!("/v1/tables/{}", escape(name)))).await.0
    }

    /// The first id that the cluster knows of no peer to have, or to have been invited with.
    pub async fn next_peer(&self) -> Result<u32, Failure> {
        field(self.get("/v1/invitations").await?, "next_peer")
    }

    /// Raises the producer's generation to at least this one. `table` is a name and an id.
    pub async fn fence(
        &self,
        table: (&str, u64),
        producer: &str,
        generation: u64,
    ) -> Result<Fenced, Failure> {
        let path = format!("/v1/tables/{}/producers/fence", escape(table.0));
        let fence = json!({"table_id": table.1, "producer": producer, "generation": generation});
        self.send(&Request::post(&path, &fence)).await.0
    }

    /// Begins a look-up table's draft, and gives its name and its id.
    pub async fn begin_draft(&self, table: &str) -> Result<(String, u64), Failure> {
        let draft = self.post_once(&format!("/v1/tables/{}/draft", escape(table)), &json!({})).await?;
        Ok((field(draft.clone(), "table")?, field(draft, "id")?))
    }

    /// Puts a draft of so many rows in its table's place, and gives the snapshot at which that was done.
    pub async fn replace(&self, table: &str, draft: u64, rows: u64) -> Result<u64, Failure> {
        let path = format!("/v1/tables/{}/replace", escape(table));
        field(self.send(&Request::post(&path, &json!({"draft": draft, "rows": rows}))).await.0?, "snapshot")
    }

    /// Returns how many were forgotten. With no table, they are those of all dropped tables.
    pub async fn forget_producers(&self, table: Option<&str>, prefix: &str) -> Result<u64, Failure> {
        let whose = table.map_or_else(|| "dropped".into(), |table| format!("tables/{}", escape(table)));
        let path = format!("/v1/{whose}/producers/forget");
        // The refusal of an undated order gives the latest snapshot.
        let reply = match self.post_once(&path, &json!({ "prefix": prefix })).await {
            Err(Failure::Refused { latest: Some(as_of), .. }) => {
                self.post_once(&path, &json!({"prefix": prefix, "as_of": as_of})).await
            }
            reply => reply,
        };
        field(reply?, "forgotten")
    }

    async fn send<T: DeserializeOwned>(&self, request: &Request) -> (Result<T, Failure>, Attempts) {
        let mut race = Race::new(self, request);
        let reply = timeout(self.policy.limit, race.run()).await;
        let body = reply.unwrap_or(Err(Failure::TimedOut(self.policy.limit)));
        let parse = |body: Bytes| serde_json::from_slice(&body).map_err(|e| Failure::Garbled(e.to_string()));
        (body.and_then(parse), race.attempts)
    }
}

fn field<T: DeserializeOwned>(reply: Value, key: &str) -> Result<T, Failure> {
    T::deserialize(&reply[key]).map_err(|error| Failure::Garbled(error.to_string()))
}

/// Percent-encodes a name for a URL.
fn escape(name: &str) -> String {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    name.bytes()
        .map(|byte| if plain(byte) { char::from(byte).into() } else { format!("%{byte:02X}") })
        .collect()
}

#[cfg(test)]
mod tests;
