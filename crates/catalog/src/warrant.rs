//! An administrator's commands, and the leader's check of all commands.
//!
//! Any peer may be stolen, so the leader does not take a peer's word that an administrator has asked. The command comes
//! with a [`Warrant`]. That is a secret, so it goes to the voters directly, never through a feeder, and is not written to the log.

use std::fmt;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use consensus::Link;
use futures::future::{BoxFuture, join_all};
use layout::Snapshot;
use net::{PeerId, Request};
use records::{Command, Outcome, Proposal, Proposer, Purpose, Receipt, Refusal, State};
use serde::{Deserialize, Serialize};

use crate::machine::{Seat, Voter};
use crate::propose::Outbox;
use crate::routes::Routes;

/// Far longer than a commit takes.
const ASK_ANOTHER: Duration = Duration::from_secs(1);
const FORBIDDEN: Receipt = (Snapshot(0), Some(Outcome::Refused(Refusal::Forbidden)));

/// Shows that its sender was given a token. It is SCRAM's `ClientKey`, whose digest is in the token's [`records::Verifier`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant(pub [u8; 32]);

impl fmt::Debug for Warrant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Warrant").finish_non_exhaustive()
    }
}

/// What a leader needs to know beyond the catalog's state, in order to judge who may propose what.
pub trait Guard: Send + Sync {
    fn is_administrator(&self, state: &State, warrant: Warrant) -> bool;

    /// For the commands of [`Proposer::PeerWithGrounds`]. It may cut one down to what it has grounds for.
    fn has_grounds<'a>(&'a self, state: &'a State, command: &'a mut Command) -> BoxFuture<'a, bool>;
}

/// Until it is given a guard it lets everything pass, as suits a catalog that is tested by itself.
#[derive(Default)]
pub(crate) struct GuardPost(pub OnceLock<Box<dyn Guard>>);

impl GuardPost {
    /// Has `write` decide the proposals that may pass, and refuses the others.
    pub async fn screen<F: Future<Output = Option<Vec<Receipt>>>>(
        &self,
        voter: &Voter,
        mut proposals: Vec<Proposal>,
        warrant: Option<Warrant>,
        write: impl FnOnce(Vec<Proposal>) -> F,
    ) -> Option<Vec<Receipt>> {
        let needs_a_look =
            proposals.iter().any(|it| it.command.proposer() != Proposer::AnyPeer || replaces_a_home(it));
        let Some(guard) = self.0.get().filter(|_| needs_a_look) else { return write(proposals).await };
        let state = voter.replica.read(|state| state.0.clone());
        let is_administrator = warrant.is_some_and(|warrant| guard.is_administrator(&state, warrant));
        let verdicts = proposals.iter_mut().map(|it| passes(&**guard, &state, it, is_administrator));
        let verdicts = join_all(Vec::from_iter(verdicts)).await;
        drop(state);
        let passed =
            Vec::from_iter(proposals.into_iter().zip(&verdicts).filter_map(|(it, ok)| ok.then_some(it)));
        let mut receipts = write(passed).await?.into_iter();
        verdicts.into_iter().map(|passed| if passed { receipts.next() } else { Some(FORBIDDEN) }).collect()
    }
}

fn replaces_a_home(proposal: &Proposal) -> bool {
    matches!(proposal.command, Command::FormGroup { purpose: Purpose::Successor(_), .. })
}

async fn passes(guard: &dyn Guard, state: &State, proposal: &mut Proposal, is_administrator: bool) -> bool {
    // It may be for a drain that a `recover` has given up since. The state itself refuses the moves of that time.
    if replaces_a_home(proposal) && state.common.lost.last().is_some_and(|lost| proposal.born < lost.end) {
        return false;
    }
    let command = &mut proposal.command;
    match command.proposer() {
        Proposer::AnyPeer => true,
        Proposer::Administrator | Proposer::PeerWithGrounds if is_administrator => true,
        Proposer::PeerWithGrounds => guard.has_grounds(state, command).await,
        Proposer::Administrator | Proposer::Leader => false,
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Warranted {
    proposal: Proposal,
    warrant: Warrant,
    /// A snapshot that has the token. A new leader may not have applied it yet.
    seen: Snapshot,
    /// Whether a voter that does not lead should pass it on.
    relay: bool,
}

impl Request for Warranted {
    /// With the leader.
    type Reply = (Receipt, PeerId);
    const NAME: &'static str = "catalog.warranted";
}

/// Carries an administrator's commands to the leader.
pub(crate) struct Courier {
    pub link: Arc<Link>,
    pub seat: Arc<Seat>,
    pub routes: Arc<Routes>,
    pub outbox: Arc<Outbox>,
}

impl Courier {
    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, Courier::take);
    }

    async fn take(self: Arc<Self>, from: PeerId, request: Warranted) -> Option<(Receipt, PeerId)> {
        let voter = self.seat.voter()?;
        if !voter.leads() {
            let leader = voter.leader().filter(|_| request.relay)?;
            let reply = tokio::select! {
                biased;
                reply = self.link.call(leader, Warranted { relay: false, ..request }) => reply,
                () = self.link.stays_stalled(leader) => None,
            };
            return reply.or_else(|| {
                voter.doubted.notify_one();
                None
            });
        }
        self.link.within(ASK_ANOTHER, voter.replica.reaches(request.seen)).await.ok()?;
        let receipt =
            self.outbox.write(&voter, vec![request.proposal], Some(request.warrant)).await?.pop()?;
        if receipt == FORBIDDEN {
            tracing::warn!("refused a change from {from}, whose token is no administrator's");
        }
        Some((receipt, self.link.me()))
    }

    /// Asks until a leader has decided.
    pub async fn deliver(&self, proposal: Proposal, warrant: Warrant, seen: Snapshot) -> Receipt {
        let (request, calls) = (Warranted { proposal, warrant, seen, relay: true }, AtomicU32::new(0));
        // Any feeder can name a leader, so that only decides which of the voters is asked first.
        let voters = || {
            let (mut voters, leader) = (self.link.voters_by_health(), self.routes.leader());
            voters.sort_by_cached_key(|&voter| Some(voter) != leader || !self.link.is_healthy(voter));
            voters
        };
        let ask = |voter| {
            calls.fetch_add(1, Relaxed);
            self.link.call(voter, request.clone())
        };
        let (receipt, leader) =
            self.link.net.until_answered(voters, self.link.hedge_after(ASK_ANOTHER), ask).await;
        *self.routes.leader.lock() = Some(leader);
        // Another delivery may have come before the token was revoked, or have revoked it.
        if receipt == FORBIDDEN && calls.into_inner() > 1 { (Snapshot(0), None) } else { receipt }
    }
}
