//! A client of the HTTP interface that carries on when a peer does not.
//!
//! A request goes to one peer, and then to another if the first fails or shows no sign of life. That is safe
//! for queries, which change nothing, and for appends, which always carry a producer and a sequence.
//!
//! A silent peer's attempt is left running beside the new one, and the first to finish wins. Dropping it
//! would starve every request whenever the whole machine is slow. If the silence ends within a moment it was only a
//! crowded core, which a copy of the work would crowd more, and the new attempt is withdrawn.

mod replies;
mod script;
mod transport;
mod trust;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, select_all};
use hyper::Method;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

pub use replies::{Ack, Answer, Bound, Column, Failure, Stats};
pub use script::Script;
use transport::{Request, Transport};
pub use trust::Trust;

/// How many attempts of one request may run at once.
const RACING_ATTEMPTS: usize = 3;
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// When a client turns to another peer, and when it gives up.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// How long a peer may show no sign of life.
    pub silence: Duration,
    /// For how long after the start a failure is answered with another attempt.
    pub retry_for: Duration,
    /// How long a request may take in all.
    pub limit: Duration,
}

impl Patience {
    /// For people and for loaders, who would rather wait a moment than have work done twice.
    pub const RELAXED: Patience = Patience {
        silence: Duration::from_secs(2),
        retry_for: Duration::from_secs(120),
        limit: Duration::from_secs(300),
    };

    /// The benchmark's clients and producers.
    pub const EAGER: Patience = Patience { silence: Duration::from_millis(50), ..Patience::RELAXED };
}

/// What one request went through.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attempts {
    pub made: u32,
    /// Answered with 429 or a 5xx status.
    pub refused: u32,
}

/// One append, named so that sending it twice stores it once.
pub struct Batch<'a> {
    pub table: &'a str,
    pub content_type: &'static str,
    pub body: Bytes,
    pub producer: &'a str,
    pub sequence: u64,
}

/// Cheap to clone; clones share their connections.
#[derive(Clone)]
pub struct Client {
    transport: Arc<Transport>,
    patience: Patience,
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
        assert!(!addresses.is_empty(), "a client needs a peer");
        Client {
            transport: Arc::new(Transport::new(addresses, token, authority)),
            patience: Patience::RELAXED,
            home: 0,
        }
    }

    pub fn peers(&self) -> usize {
        self.transport.peers()
    }

    /// A client that asks this peer first. Numbers wrap around.
    pub fn at(&self, peer: usize) -> Client {
        Client { home: peer % self.peers(), ..self.clone() }
    }

    pub fn with(&self, patience: Patience) -> Client {
        Client { patience, ..self.clone() }
    }

    pub async fn status(&self) -> Result<Value, Failure> {
        self.get("/v1/status").await
    }

    pub async fn get(&self, path: &str) -> Result<Value, Failure> {
        self.send(&Request::get(path)).await.0
    }

    /// For what needs no body, and may be done twice.
    pub async fn post(&self, path: &str) -> Result<Value, Failure> {
        self.send(&Request { method: Method::POST, ..Request::get(path) }).await.0
    }

    /// For what must not be done twice: it asks one peer, once.
    pub async fn post_once(&self, path: &str, body: &Value) -> Result<Value, Failure> {
        let once = Patience { silence: self.patience.limit, retry_for: Duration::ZERO, ..self.patience };
        let (path, body) = (path.to_owned(), body.to_string().into());
        self.with(once)
            .send(&Request { method: Method::POST, path, content_type: "application/json", body })
            .await
            .0
    }

    pub async fn sql(&self, sql: &str) -> Result<Answer, Failure> {
        self.ask(&json!({ "sql": sql })).await.0
    }

    /// Posts `question` to `/v1/sql`.
    pub async fn ask<T: DeserializeOwned>(&self, question: &Value) -> (Result<T, Failure>, Attempts) {
        let (path, body) = ("/v1/sql".to_owned(), question.to_string().into());
        self.send(&Request { method: Method::POST, path, content_type: "application/json", body }).await
    }

    pub async fn append(&self, batch: Batch<'_>) -> (Result<Ack, Failure>, Attempts) {
        let Batch { table, content_type, body, producer, sequence } = batch;
        let (table, producer) = (escape(table), escape(producer));
        let path = format!("/v1/tables/{table}/rows?producer={producer}&sequence={sequence}");
        self.send(&Request { method: Method::POST, path, content_type, body }).await
    }

    async fn send<T: DeserializeOwned>(&self, request: &Request) -> (Result<T, Failure>, Attempts) {
        let mut attempts = Attempts::default();
        let reply = tokio::time::timeout(self.patience.limit, self.race(request, &mut attempts)).await;
        let body = reply.unwrap_or(Err(Failure::TimedOut(self.patience.limit)));
        let parse = |body: Bytes| serde_json::from_slice(&body).map_err(|e| Failure::Garbled(e.to_string()));
        (body.and_then(parse), attempts)
    }

    async fn race(&self, request: &Request, attempts: &mut Attempts) -> Result<Bytes, Failure> {
        let last_retry = Instant::now() + self.patience.retry_for;
        let mut running: VecDeque<(usize, BoxFuture<Result<Bytes, Failure>>)> = VecDeque::new();
        let mut pause = Duration::ZERO;
        let (mut peer, first_sent, mut met_silence) = (self.home, Instant::now(), false);
        loop {
            if running.len() == RACING_ATTEMPTS {
                running.pop_front();
            }
            attempts.made += 1;
            running.push_back((peer, Box::pin(self.transport.send(peer, request))));
            let newest = peer;
            let began = Instant::now();
            loop {
                let has_other = running.len() < self.peers();
                let asked: Vec<usize> = running.iter().map(|(peer, _)| *peer).collect();
                let (is_copy, until) =
                    (asked.len() > 1 && asked.contains(&newest), began + self.patience.silence * 2);
                // Watching takes a ping in each third of this. If trying another peer has not helped, the likely cause is
                // a slow machine or network, which haste only makes worse.
                let longest_silence = match met_silence {
                    false => self.patience.silence,
                    true => self.patience.silence.max(first_sent.elapsed() * 4),
                };
                let finished = select_all(running.iter_mut().map(|(_, attempt)| attempt));
                let (failure, index) = tokio::select! {
                    biased;
                    (reply, index, _) = finished => match reply {
                        Err(failure) if failure.may_pass() => (failure, index),
                        settled => return settled,
                    },
                    () = self.transport.heard_between(asked[0], began, until), if is_copy => {
                        running.truncate(1);
                        continue;
                    }
                    () = self.transport.silence_of_all(&asked, longest_silence), if has_other => {
                        met_silence = true;
                        break;
                    }
                };
                attempts.refused += u32::from(matches!(failure, Failure::Refused { .. }));
                let failed = running.remove(index).map(|(peer, _)| peer);
                if Instant::now() >= last_retry && running.is_empty() {
                    return Err(failure);
                } else if failed == Some(newest) || running.is_empty() {
                    if !pause.is_zero() {
                        sleep(pause).await;
                    }
                    pause = (pause * 2).clamp(Duration::from_millis(10), LONGEST_PAUSE);
                    break;
                }
            }
            // At random, so that a failed peer's clients do not all land on its neighbour.
            peer = loop {
                let other = rand::random_range(0..self.peers());
                let tried = running.iter().any(|(peer, _)| *peer == other);
                if !tried && (other != newest || running.len() + 1 >= self.peers()) {
                    break other;
                }
            };
        }
    }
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
