//! What this peer checks for itself while it leads the catalog, since the peer that proposes may be stolen.
//!
//! A cell's failure detector lets rows expire and purges the trash with no token, and any peer may be that detector. So the
//! leader looks for the same grounds by its own clock and settings. A sound command that it refuses is proposed again in
//! the detector's next round, so a mistake here only keeps rows for longer.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::future::ready;
use std::time::{Duration, UNIX_EPOCH};

use catalog::{CellId, Command, Guard, Role, State, Warrant, due_horizon};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::PARITY;
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use store::StoreError;
use tokio::time::Instant;

use crate::detector::purge::Purger;
use crate::{Peer, companion, reported, scram};

/// Other peers' commits may be waiting in the same batch.
const ASK_LIMIT: Duration = Duration::from_millis(500);
/// How much more time the ticks may claim than the leader has seen pass. A new leader has seen none of the last tick's.
const MOST_CREDIT: Duration = Duration::from_mins(10);

#[derive(Serialize, Deserialize)]
struct Testify;

#[derive(Serialize, Deserialize)]
struct Testimony {
    /// In microseconds.
    time: i64,
    /// Nobody reads it, but the message was released with it.
    is_full: bool,
}

impl Request for Testify {
    type Reply = Testimony;
    const NAME: &'static str = "peer.testify";
}

/// The time that ticks may still add to the age of the trash, as of a moment.
struct Credit(Duration, Instant);

impl Credit {
    fn take(&mut self, claimed: Duration, now: Instant) -> Duration {
        let credit = (self.0 + (now - self.1)).min(MOST_CREDIT);
        *self = Credit(credit.saturating_sub(claimed), now);
        claimed.min(credit)
    }
}

struct Leader {
    peer: Peer,
    purger: Purger,
    credit: Mutex<Credit>,
}

impl Peer {
    pub(crate) fn guard_catalog(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, Testify| ready(peer.testify()));
        let (purger, credit) = (Purger::new(&self.0.config.settings), Credit(MOST_CREDIT, Instant::now()));
        self.0.catalog.set_guard(Leader { peer: self.clone(), purger, credit: credit.into() });
    }

    fn testify(&self) -> Testimony {
        let time = self.0.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
        Testimony { time, is_full: matches!(self.0.store.trouble(), Some(StoreError::Full)) }
    }

    /// Whether `enough` of the peers say themselves that it `is_so`.
    async fn is_borne_out(
        &self,
        peers: Vec<PeerId>,
        is_so: impl Fn(Testimony) -> bool,
        enough: impl Fn(&BTreeSet<PeerId>) -> bool,
    ) -> bool {
        let (net, mut ayes) = (&self.0.net, BTreeSet::new());
        let ask = |peer: PeerId| net.call(peer, Testify).map(move |reply| (peer, reply));
        let mut replies = FuturesUnordered::from_iter(peers.into_iter().map(ask));
        let hear = async {
            while !enough(&ayes)
                && let Some((peer, reply)) = replies.next().await
            {
                ayes.extend(reply.is_ok_and(&is_so).then_some(peer));
            }
        };
        net.within(ASK_LIMIT, hear).await;
        enough(&ayes)
    }
}

impl Guard for Leader {
    fn is_administrator(&self, state: &State, warrant: Warrant) -> bool {
        let (access, stored_key) = (&state.common.access, scram::stored_key(warrant));
        let token = self.peer.verifiers(access).find(|(_, verifier)| verifier.stored_key == stored_key);
        token.and_then(|(token, _)| self.peer.role_in(access, token)) == Some(Role::Admin)
    }

    fn has_grounds<'a>(&'a self, state: &'a State, command: &'a mut Command) -> BoxFuture<'a, bool> {
        Box::pin(self.find_grounds(state, command))
    }
}

impl Leader {
    async fn find_grounds(&self, state: &State, command: &mut Command) -> bool {
        let view = state.view(CellId::default());
        match *command {
            Command::Tick(ref mut tick) => {
                // An earlier one will be refused, and so uses up nothing.
                if tick.after >= view.clock().ticked {
                    tick.passed = self.credit.lock().take(tick.passed, Instant::now());
                }
                true
            }
            // Without `seen` the rows would not go to the trash.
            Command::Expire { period, horizon, seen: Some(_), .. } => {
                let is_due = move |it: Testimony| horizon <= due_horizon(period, it.time);
                // This peer's clock may be the wrong one.
                is_due(self.peer.testify())
                    || self.peer.is_borne_out(state.seated.clone(), is_due, |ayes| ayes.len() > PARITY).await
            }
            // Rows that expired by their age may go a day early, as on full disks. Proof of that is not worth its calls.
            Command::DeleteExpired { table, floor, seen: Some(_), .. } => view
                .retention(table)
                .is_some_and(|retention| floor <= self.purger.due_floor(&view, retention, true)),
            Command::Widen(ref names) if !names.is_empty() => {
                self.peer.agreed_names(&state.view(CellId::of_stripe(names[0].id)), names).await == *names
            }
            Command::AddColumn { table, ref name, .. } => {
                let addition = view.table_by_id(table).and_then(|table| reported::addition(table, name));
                addition.map(|addition| *command = addition).is_some()
            }
            Command::CreateTable { ref name, .. } => {
                companion::creation(&view, name).map(|creation| *command = creation).is_some()
            }
            Command::Purge { what, .. } => self.purger.is_due(&view, what),
            Command::Access(ref change) => self.peer.0.catalog.may_repeat_revocation(&view, change),
            _ => false,
        }
    }
}
