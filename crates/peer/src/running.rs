//! The statements that this peer is the root of, so that an operator can see them and stop one.
//!
//! Stopping one drops its future, just as a client that hangs up does. A change cannot be stopped once it may have been
//! proposed. An administrator sees and stops all, and any other
//! token only its own, since a statement's text may name a subscriber.

mod everywhere;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use host::QueryIds;
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

pub use self::everywhere::{CostedQuery, Listing};
use crate::crowding::Admission;
use crate::{Error, Fingerprint, Peer, Permit, Role};

const SHOWN_CHARS: usize = 4096;
const WAIT_FOR_ROOT: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize, Deserialize)]
pub struct RunningQuery {
    /// Its root and its number there, as in `p7-1f3a9c`.
    pub id: String,
    /// The name of the token that asked.
    pub token: String,
    pub elapsed_ms: u64,
    pub sql: String,
}

/// Decides between stopping a statement and proposing its change. Whichever comes first rules out the other, so a statement
/// that is called killed or cancelled has changed nothing.
#[derive(Clone, Default)]
pub struct Brake {
    has_stopped: Arc<OnceLock<bool>>,
}

impl Brake {
    /// Whether the statement is stopped. If not, it goes on to its outcome.
    pub fn stop(&self) -> bool {
        *self.has_stopped.get_or_init(|| true)
    }

    pub(crate) fn give_up(&self) -> Result<(), Error> {
        if *self.has_stopped.get_or_init(|| false) { Err(Error::Killed) } else { Ok(()) }
    }
}

/// By numbers that are random, so that an id from before a restart stops nothing else.
#[derive(Default)]
pub(crate) struct Running(Mutex<BTreeMap<u64, Entry>>);

struct Entry {
    token: Fingerprint,
    text: Arc<str>,
    began: Instant,
    queries: QueryIds,
    brake: Brake,
    /// Dropping it stops the statement.
    _alive: oneshot::Sender<()>,
}

impl Entry {
    fn is_open_to(&self, only: Option<Fingerprint>) -> bool {
        only.is_none_or(|token| token == self.token)
    }
}

struct Listed<'a>(&'a Running, u64);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Running {
    pub(crate) fn count(&self) -> usize {
        self.0.lock().len()
    }

    fn kill(&self, Kill { number, only }: Kill) -> bool {
        let mut entries = self.0.lock();
        entries.get(&number).is_some_and(|entry| entry.is_open_to(only) && entry.brake.stop())
            && entries.remove(&number).is_some()
    }
}

#[derive(Serialize, Deserialize)]
struct Kill {
    number: u64,
    /// Unless it comes from an administrator, whose statement it must be.
    only: Option<Fingerprint>,
}

impl Request for Kill {
    type Reply = bool;
    const NAME: &'static str = "kill statement";
}

impl Peer {
    /// Lists a statement for as long as `work` runs. A query waits or is refused if there are too many.
    pub(crate) async fn killable<T>(
        &self,
        permit: Permit,
        text: Arc<str>,
        brake: &Brake,
        admission: &Admission,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let ((_alive, killed), number) = (oneshot::channel(), self.0.host.random());
        let (is_query, digest) = (script::is_query(&text), xxh3_64(text.as_bytes()));
        let queries = QueryIds::default();
        let work = queries.clone().scope(work);
        self.0.running.0.lock().insert(
            number,
            Entry { token: permit.token, text, began: Instant::now(), queries, brake: brake.clone(), _alive },
        );
        let _listed = Listed(&self.0.running, number);
        let work = std::pin::pin!(work);
        let work = async {
            if is_query {
                return self.when_there_is_room(number, digest, admission, work).await;
            }
            _ = admission.set(());
            work.await
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            _ = killed => Err(Error::Killed),
        }
    }

    pub async fn running_queries(&self, permit: Permit) -> Result<Vec<RunningQuery>, Error> {
        let only = self.confined_to(permit).await?;
        Ok(self.statements_open_to(only).into_iter().map(|(statement, _)| statement).collect())
    }

    /// Each with the ids of its queries.
    fn statements_open_to(&self, only: Option<Fingerprint>) -> Vec<(RunningQuery, Vec<u64>)> {
        let (view, entries) = (self.0.catalog.view(), self.0.running.0.lock());
        let describe = |(number, entry): (&u64, &Entry)| RunningQuery {
            id: format!("{}-{number:x}", self.id()),
            token: view.access().name_of(entry.token, self.0.config.root_token).unwrap_or("(revoked)").into(),
            elapsed_ms: entry.began.elapsed().as_millis() as u64,
            sql: entry.text.chars().take(SHOWN_CHARS).collect(),
        };
        let open = entries.iter().filter(|(_, entry)| entry.is_open_to(only));
        open.map(|(number, entry)| (describe((number, entry)), entry.queries.so_far())).collect()
    }

    /// Whether it was running, on whichever peer.
    pub async fn kill_query(&self, permit: Permit, id: &str) -> Result<bool, Error> {
        let parse = || {
            let (root, number) = id.strip_prefix('p')?.split_once('-')?;
            Some((PeerId(root.parse().ok()?), u64::from_str_radix(number, 16).ok()?))
        };
        let (root, number) =
            parse().ok_or_else(|| Error::BadRequest("give an id from /v1/queries".into()))?;
        let only = self.confined_to(permit).await?;
        let reply = timeout(WAIT_FOR_ROOT, self.0.net.call(root, Kill { number, only }));
        reply.await.ok().and_then(Result::ok).ok_or(Error::Timeout)
    }

    pub(crate) fn serve_kills(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, kill: Kill| {
            let (number, killed) = (kill.number, peer.0.running.kill(kill));
            if killed {
                tracing::info!(id = format!("{}-{number:x}", peer.id()), "a statement was killed");
            }
            std::future::ready(killed)
        });
    }

    async fn confined_to(&self, permit: Permit) -> Result<Option<Fingerprint>, Error> {
        permit.require(Role::Read)?;
        self.confirm_afresh(permit).await?;
        Ok(permit.require(Role::Admin).is_err().then_some(permit.token))
    }
}
