//! Fencing off silent voters, so that the others can go on without them.
//!
//! A silent voter may be a live leader or candidate, and still count an acknowledgement or a vote that its sender
//! has since forgotten. So those who answer first promise, on disk, to take part in no term below a new one, and only
//! then say how far their logs go. Any nine voters include five of them, and so one with a sound disk: no lower term
//! can commit or elect again.
//!
//! The new term must be above any that a silent candidate has had a vote in. That is bounded because a voter grants
//! a pre-vote only once it has stored the candidate's own term. Whoever stands in term `t + 1` has thus left `t` on a
//! quorum, and two more than the highest term heard is enough.

use std::io;
use std::sync::Arc;

use format::{Kind, files};
use futures::future::join_all;
use host::Disk;
use net::{PeerId, Request, timing};
use serde::{Deserialize, Serialize};

use super::Seat;
use super::survey::{Heard, Standing};
use crate::StateMachine;

const FILE: Kind<u64> = Kind::first("term", 22);
/// How far above the highest term heard a fence goes.
pub(super) const MARGIN: u64 = 2;

/// Asks for a promise to take part in no lower term. A peer that is past it already agrees, so fences never compete.
#[derive(Serialize, Deserialize)]
pub(super) struct Fence {
    term: u64,
}

impl Request for Fence {
    type Reply = Standing;
    const NAME: &'static str = "catalog.fence";
}

/// The highest term that this disk has promised.
pub(super) fn load(disk: &dyn Disk) -> io::Result<u64> {
    Ok(files::read(disk, FILE)?.pop().unwrap_or_default())
}

impl<S: StateMachine> Seat<S> {
    /// What `peers` have after they promised `term`. Those who did not promise are left out.
    pub(super) async fn fence(&self, term: u64, peers: impl IntoIterator<Item = PeerId>) -> Heard {
        let ask = |peer| async move {
            Some((
                peer,
                self.link
                    .within(timing::SYNCED_ANSWER, self.link.call(peer, Fence { term }))
                    .await
                    .ok()??,
            ))
        };
        join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(super) async fn mend_promise(&self) -> io::Result<()> {
        let promised = self.promised.clone().lock_owned().await;
        if *promised == 0 {
            return Ok(());
        }
        let disk = self.link.host.disk().clone();
        self.link.host.blocking(move || files::mend(&*disk, FILE, &*promised)).await
    }

    pub(super) async fn answer_fence(self: Arc<Self>, _: PeerId, fence: Fence) -> Option<Standing> {
        let mut promised = self.promised.clone().lock_owned().await;
        let disk = self.link.host.disk().clone();
        // The lock goes with the work, which runs to its end even if the caller hangs up.
        let save = move || -> io::Result<_> {
            if fence.term > *promised {
                files::replace(&*disk, FILE, [fence.term])?;
                *promised = fence.term;
            }
            Ok(promised)
        };
        let _no_start_meanwhile = self.link.host.blocking(save).await.ok()?;
        if let Some(voter) = self.voter() {
            voter.enter_term(fence.term).await?;
        }
        Some(self.standing())
    }
}
