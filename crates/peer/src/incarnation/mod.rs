//! A restore begins a new *incarnation* of the cluster, and peers of unequal incarnations refuse each other (`net::Incarnation`).
//! So no peer that a restore left out can bring the abandoned history back, and no trial of a backup can disturb the cluster.
//!
//! - `saved` is what the disk says, and sets aside what an abandoned history has left there.
//! - `declare` is the command.
//! - `follow` decides whether a peer joins a later incarnation by itself.
//!
//! The catalog has its snapshots' numbers leap past the incarnation before it serves (`catalog::steward::leap`). Its terms leap too, and
//! so tell its entries from all earlier ones (`consensus::seat::restored`).
//!
//! Left out: copies that are put back with no command. They look like a blackout, and only `consensus::seat` guards them.

mod declare;
mod follow;
mod saved;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use net::{Incarnation, Outsider};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

pub use self::declare::{Declared, RestoreError, declare_restore};
use self::follow::{Follower, Own};
use self::saved::Stage;
pub(crate) use self::saved::{Saved, take_up};
use crate::Peer;

const PAUSE: Duration = Duration::from_millis(100);
const REMINDER: Duration = Duration::from_secs(60);
/// Nothing is reported sooner, since as a rule a peer that was left out has joined by then.
const GATHERING: Duration = Duration::from_secs(4);
/// So often a file that has rotted is written anew.
const MENDING: Duration = Duration::from_secs(600);
const MOST_NAMED: usize = 14;

impl Peer {
    /// Run it for as long as the peer does. It resolves if the process must be started anew, to join a restored cluster.
    pub async fn keep_incarnation(&self) {
        let saved = Mutex::new(self.0.saved_incarnation);
        tokio::select! {
            biased;
            never = self.keep_saved(&saved) => match never {},
            () = self.watch_outsiders(&saved) => {}
        }
    }

    /// Notes that the restored catalog works, and from then on mends the file.
    async fn keep_saved(&self, saved: &Mutex<Saved>) -> Infallible {
        let incarnation = self.0.net.incarnation();
        if incarnation == Incarnation::FIRST {
            return std::future::pending().await;
        }
        _ = self.0.catalog.watch().wait_for(|view| view.common().lost.offset() > incarnation.0).await;
        // The leap did not need the arbiters, and a read does.
        while self.0.net.is_being_restored() && self.0.catalog.latest().await.is_err() {
            sleep(PAUSE).await;
        }
        let serving = Saved::of(incarnation, Stage::Serving);
        serving.tell(&self.0.net);
        // The next process is believed on its word alone.
        self.0.catalog.outlive_abandoned_notes().await;
        loop {
            let mut saved = saved.lock().await;
            *saved = serving;
            let is_written = saved.write(&self.0.host).await;
            drop(saved);
            sleep(if is_written { MENDING } else { format::files::WRITE_AGAIN }).await;
        }
    }

    /// Returns once the disk says that this peer leaves for a later incarnation.
    async fn watch_outsiders(&self, saved: &Mutex<Saved>) {
        let (net, catalog) = (&self.0.net, &self.0.catalog);
        let (mut follower, mut report_at) = (Follower::default(), None);
        loop {
            let (outsiders, now) = (net.outsiders(), Instant::now());
            let own = Own { saved: *saved.lock().await, knows_a_cluster: !catalog.voters().is_empty() };
            if let Some(later) = follower.choose(own, &outsiders, now)
                // Whatever others say, a peer does not leave a cluster that works.
                && (!own.knows_a_cluster || catalog.latest().await.is_err())
                && let _only_writer = saved.lock().await
                && Saved::of(later, Stage::Leaving).write(&self.0.host).await
            {
                return tracing::warn!(
                    "the cluster was restored with --after {}; this peer sets its catalog aside, and starts again to join it",
                    later.0
                );
            }
            if outsiders.is_empty() {
                report_at = None;
                net.met_an_outsider().await;
            } else if now >= *report_at.get_or_insert(now + GATHERING) {
                report(net.incarnation(), &outsiders);
                report_at = Some(now + REMINDER);
            }
            sleep(PAUSE).await;
        }
    }
}

/// Says what an operator should do about each other incarnation.
fn report(own: Incarnation, outsiders: &[Outsider]) {
    let how = |incarnation: Incarnation| match incarnation {
        Incarnation::FIRST => "no `restore`".to_owned(),
        Incarnation(after) => format!("`restore --after {after}`"),
    };
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    outsiders.iter().for_each(|it| _ = groups.entry(it.said.incarnation).or_default().insert(it.peer));
    let highest = groups.keys().copied().fold(own, Incarnation::max).0;
    for (theirs, peers) in groups {
        let named = Vec::from_iter(peers.iter().take(MOST_NAMED).map(ToString::to_string)).join(", ");
        tracing::warn!(
            "this peer has had {}, and refuses {named}, which had {}. If one side is a trial of a backup, that is as it should be. \
             Otherwise stop each peer that lacks `restore --after {highest}`, put its copy back or empty its directory, and run that for it",
            how(own),
            how(theirs),
        );
    }
}
