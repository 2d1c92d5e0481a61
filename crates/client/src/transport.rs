//! One attempt at one peer, and whether that peer is alive.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::Method;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client as Pool;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde_json::Value;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::revoked::{Lists, Standing};
use crate::trust::{Trust, tls_config};
use crate::{Failure, PING, revoked};

const LARGEST_REPLY: usize = 1 << 30;
/// To all peers together.
const IDLE_CONNECTIONS: usize = 2_048;
/// A peer closes a connection after two minutes without a request.
const PINGS_IDLE: Duration = Duration::from_secs(100);
const PING_LIMIT: Duration = Duration::from_secs(15);
/// A peer that lost power closed no connection. Once it is back it answers pings, so a request that it had taken would
/// be waited for in vain, unless TCP probes that request's own connection.
const PROBE_EVERY: Duration = Duration::from_secs(2);

pub struct Request {
    pub method: Method,
    pub path: String,
    pub content_type: &'static str,
    pub body: Bytes,
}

impl Request {
    pub fn get(path: &str) -> Request {
        Request { method: Method::GET, path: path.into(), content_type: "text/plain", body: Bytes::new() }
    }

    pub fn post(path: &str, body: &Value) -> Request {
        let (path, body) = (path.into(), body.to_string().into());
        Request { method: Method::POST, path, content_type: "application/json", body }
    }
}

struct Peer {
    address: String,
    /// When it last replied to anything.
    heard: watch::Sender<Instant>,
    /// One ping serves all who wait for this peer.
    pinging: AtomicBool,
}

type Connections = Pool<HttpsConnector<HttpConnector>, Full<Bytes>>;

pub struct Transport {
    pool: Connections,
    /// Pings keep connections of their own. One that waited for a handshake would make a busy peer look silent,
    /// and each attempt that follows costs another handshake.
    ping_pool: Connections,
    scheme: &'static str,
    authorization: String,
    peers: Vec<Peer>,
    /// Those of `peers`, or none.
    ids: Vec<String>,
    revoked: Mutex<Option<Arc<Lists>>>,
}

impl Transport {
    pub fn new(addresses: Vec<String>, ids: Vec<String>, token: &str, trust: Option<Trust>) -> Transport {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_keepalive(Some(PROBE_EVERY));
        connector.set_keepalive_interval(Some(PROBE_EVERY));
        connector.enforce_http(false);
        let scheme = if trust.is_some() { "https" } else { "http" };
        let connector = HttpsConnector::from((connector, tls_config(trust)));
        let mut pools = Pool::builder(TokioExecutor::new());
        pools
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(Duration::from_secs(20))
            .pool_max_idle_per_host(IDLE_CONNECTIONS.div_ceil(addresses.len()));
        let peer =
            |address| Peer { address, heard: watch::Sender::new(Instant::now()), pinging: false.into() };
        Transport {
            pool: pools.build(connector.clone()),
            ping_pool: pools.pool_idle_timeout(PINGS_IDLE).build(connector),
            scheme,
            authorization: format!("Bearer {token}"),
            peers: addresses.into_iter().map(peer).collect(),
            ids,
            revoked: Mutex::default(),
        }
    }

    pub fn peers(&self) -> usize {
        self.peers.len()
    }

    /// The body of a successful reply.
    pub async fn send(&self, peer: usize, request: &Request) -> Result<Bytes, Failure> {
        if self.ids.len() >= revoked::FEWEST_PEERS {
            self.check_not_revoked(peer).await?;
        }
        self.send_through(&self.pool, peer, request).await
    }

    async fn check_not_revoked(&self, peer: usize) -> Result<(), Failure> {
        let lists = self.who_is_revoked().await;
        let cause = match lists.standing(&self.ids, peer) {
            Standing::Sound => return Ok(()),
            Standing::Revoked => "that peer is revoked",
            Standing::Doubtful => {
                "too few peers answer to tell whether it is revoked; name one that you trust with --peer"
            }
        };
        if lists.is_empty() {
            // That says better what is wrong.
            self.send_through(&self.ping_pool, peer, &Request::get(PING)).await?;
        }
        Err(Failure::Unreachable {
            address: self.peers[peer].address.clone(),
            cause: cause.into(),
            connected: false,
        })
    }

    pub async fn first_revoked(&self) -> Option<&str> {
        let lists = self.who_is_revoked().await;
        let place =
            (0..self.ids.len()).find(|&place| lists.standing(&self.ids, place) == Standing::Revoked)?;
        Some(&self.ids[place])
    }

    async fn who_is_revoked(&self) -> Arc<Lists> {
        let (mut known, question) = (self.revoked.lock().await, Request::get(revoked::PATH));
        if let Some(lists) = known.clone().filter(|lists| Instant::now() < lists.lapse) {
            return lists;
        }
        let lists = Lists::of(&self.ids, |peer| self.send_through(&self.ping_pool, peer, &question)).await;
        known.insert(Arc::new(lists)).clone()
    }

    async fn send_through(
        &self,
        pool: &Connections,
        peer: usize,
        request: &Request,
    ) -> Result<Bytes, Failure> {
        let peer = &self.peers[peer];
        let unreachable = |error: &dyn Error, connected| {
            let causes = std::iter::successors(Some(error), |&error| error.source());
            let cause = causes.last().unwrap_or(error).to_string();
            Failure::Unreachable { address: peer.address.clone(), cause, connected }
        };
        let mut head = hyper::Request::builder();
        // Pings go to many peers, and need no token.
        if !request.path.starts_with(PING) {
            head = head.header(AUTHORIZATION, &self.authorization);
        }
        let request = head
            .method(&request.method)
            .uri(format!("{}://{}{}", self.scheme, peer.address, request.path))
            .header(CONTENT_TYPE, request.content_type)
            .body(Full::new(request.body.clone()))
            .map_err(|error| Failure::Unsendable(error.to_string()))?;
        let reply = pool.request(request).await.map_err(|error| unreachable(&error, !error.is_connect()))?;
        peer.heard.send_replace(Instant::now());
        let status = reply.status();
        let body = Limited::new(reply.into_body(), LARGEST_REPLY).collect().await;
        let body = body.map_err(|error| unreachable(&*error, true))?.to_bytes();
        if status.is_success() { Ok(body) } else { Err(Failure::refused(status.as_u16(), &body)) }
    }

    /// Resolves if the peer shows a sign of life in this time, and otherwise never.
    pub async fn heard_between(&self, peer: usize, from: Instant, until: Instant) {
        let mut heard = self.peers[peer].heard.subscribe();
        if !heard.wait_for(|&heard| heard > from).await.is_ok_and(|heard| *heard < until) {
            std::future::pending().await
        }
    }

    /// Resolves once all of `peers` are silent together.
    pub async fn silence_of_all(self: &Arc<Self>, peers: &[usize], limit: Duration) {
        loop {
            futures::future::join_all(peers.iter().map(|&peer| self.silence(peer, limit))).await;
            if peers.len() == 1
                || peers.iter().all(|&peer| self.peers[peer].heard.borrow().elapsed() >= limit)
            {
                return;
            }
        }
    }

    /// Resolves once the peer has shown no sign of life for `limit`, counting from now at the earliest.
    async fn silence(self: &Arc<Self>, peer: usize, limit: Duration) {
        let before_ping = limit / 3;
        let mut heard = self.peers[peer].heard.subscribe();
        let mut since = Instant::now();
        loop {
            sleep_until(since + before_ping).await;
            if *heard.borrow_and_update() <= since {
                self.ping(peer);
                if timeout(limit - before_ping, heard.changed()).await.is_err() {
                    return;
                }
            }
            since = *heard.borrow();
        }
    }

    fn ping(self: &Arc<Self>, peer: usize) {
        if self.peers[peer].pinging.swap(true, Ordering::Relaxed) {
            return;
        }
        let transport = self.clone();
        tokio::spawn(async move {
            // Any reply is a sign of life, even a 404, and `send` has noted it.
            let ping = Request::get(PING);
            let _ = timeout(PING_LIMIT, transport.send_through(&transport.ping_pool, peer, &ping)).await;
            transport.peers[peer].pinging.store(false, Ordering::Relaxed);
        });
    }
}
