//! The batches that this peer is leading, and what a relay needs of them to hedge: their finished tasks, so that it hedges
//! only the others, and how short of cores other queries were meanwhile. A batch also gives up the tasks that it has not begun.
//!
//! A batch gives its finished tasks away, and lists them as undone in its own reply. So no task is in both replies, and if this
//! one is lost the relay asks for them again.

use std::collections::BTreeMap;
use std::time::Duration;

use net::{PeerId, Request};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::Node;
use crate::protocol::{HandIn, HandedIn};

pub(super) struct Asker {
    /// See [`HandIn::gives_up`].
    pub gives_up: bool,
    pub reply: oneshot::Sender<HandedIn>,
}

/// By relay and number.
#[derive(Default)]
pub(crate) struct Batches(Mutex<BTreeMap<(PeerId, u64), Open>>);

struct Open {
    query: u64,
    ask: mpsc::Sender<Asker>,
    shortage: Duration,
}

/// Where a batch can be asked, until this is dropped.
pub(super) struct Desk<'a> {
    batches: &'a Batches,
    name: (PeerId, u64),
    askers: mpsc::Receiver<Asker>,
}

impl Batches {
    pub(super) fn open(&self, relay: PeerId, number: u64, query: u64) -> Desk<'_> {
        let (name, (ask, askers)) = ((relay, number), mpsc::channel(1));
        self.0.lock().insert(name, Open { query, ask, shortage: Duration::ZERO });
        Desk { batches: self, name, askers }
    }

    /// Notes that a scan of this query has waited for a core, or for the disk.
    pub(super) fn note_wait(&self, query: u64, waited: Duration) {
        self.0
            .lock()
            .values_mut()
            .filter(|open| open.query != query)
            .for_each(|open| open.shortage += waited);
    }
}

impl Desk<'_> {
    pub fn shortage(&self) -> Duration {
        self.batches.0.lock().get(&self.name).map_or(Duration::ZERO, |open| open.shortage)
    }

    pub async fn asked(&mut self) -> Option<Asker> {
        self.askers.recv().await
    }
}

impl Drop for Desk<'_> {
    fn drop(&mut self) {
        self.batches.0.lock().remove(&self.name);
    }
}

impl HandIn {
    /// A batch that has ended, or has not begun, hands in nothing.
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let (reply, answer) = oneshot::channel();
        let desk = node.batches.0.lock().get(&(relay, self.number)).map(|open| open.ask.clone());
        drop(desk.map(|desk| desk.try_send(Asker { gives_up: self.gives_up, reply })));
        Ok(answer.await.unwrap_or_default())
    }
}
