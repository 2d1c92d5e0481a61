//! A planned stop: the peer has itself marked as stopping, and stays until others have its duties.
//!
//! Everything follows from the mark. Writers pass the peer's groups by, the next in line becomes a feeder, and the leader gives
//! the lead and the vote to others. Nothing is safer for it, only quicker, so the peer never waits for what cannot come.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use consensus::Link;
use records::Command;
use tokio::time::{sleep, timeout};

use crate::feed::Feed;
use crate::machine::Seat;
use crate::propose::Outbox;
use crate::views::Views;

/// Long enough for an election. The voters may all have stopped already.
const MARK_LIMIT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(100);
/// For the others to hear of the mark, and for appends that have begun to end.
const LINGER: Duration = Duration::from_millis(500);

pub(crate) struct Departure {
    pub link: Arc<Link>,
    pub seat: Arc<Seat>,
    pub views: Arc<Views>,
    pub feed: Arc<Feed>,
    pub outbox: Arc<Outbox>,
    pub begun: AtomicBool,
}

impl Departure {
    pub fn has_begun(&self) -> bool {
        self.begun.load(Relaxed)
    }

    pub async fn hand_over(&self) {
        self.begun.store(true, Relaxed);
        let (peer, _following) = (self.link.me(), self.feed.follow_closely());
        let mark = async {
            self.views.reaches(self.outbox.until_decided(Command::SetStopping { peer }).await).await
        };
        if self.views.view().peer(peer).is_none() || timeout(MARK_LIMIT, mark).await.is_err() {
            return;
        }
        while self.has_an_heir() && self.seat.has_quorum().await {
            sleep(POLL).await;
        }
        sleep(LINGER).await;
    }

    /// Whether it has a vote or the lead, and another could take that.
    fn has_an_heir(&self) -> bool {
        let (view, me) = (self.views.view(), self.link.me());
        let Some((voter, roster)) = self.seat.voter().zip(self.link.roster()) else { return false };
        let mut staying = view.peers().filter(|it| it.is_eligible() && !self.link.net.is_down(it.id));
        roster.voters.contains(&me) && staying.any(|it| voter.leads() || !roster.voters.contains(&it.id))
    }
}
