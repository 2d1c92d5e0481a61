//! Logs which cells a round waited for. The peers' own lines then say why (`member::timed`).

use std::time::Duration;

use catalog::CellId;
use net::PeerId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::protocol::Origin;

const NAMED: usize = 3;

/// The waits of one round, which ends when this is dropped.
pub(super) struct Waits {
    origin: Origin,
    began: Instant,
    /// In the order of their answers.
    cells: Mutex<Vec<Answered>>,
}

struct Answered {
    cell: CellId,
    /// The relay that was asked first, and the one that answered.
    relays: [PeerId; 2],
    after: Duration,
}

impl Waits {
    pub fn begin(origin: Origin) -> Waits {
        Waits { origin, began: Instant::now(), cells: Mutex::default() }
    }

    pub fn answered(&self, cell: CellId, relays: [PeerId; 2]) {
        self.cells.lock().push(Answered { cell, relays, after: self.began.elapsed() });
    }
}

impl Drop for Waits {
    fn drop(&mut self) {
        let (Origin { claim, round, .. }, cells) = (self.origin, self.cells.get_mut());
        let describe = |Answered { cell, relays: [first, last], after }: &Answered| {
            format!("{cell}:{first}:{last}:{}", after.as_millis())
        };
        tracing::debug!(
            claim.query,
            round,
            age = claim.age.as_millis(),
            ms = self.began.elapsed().as_millis(),
            cells = cells.len(),
            median = cells.get(cells.len() / 2).map(|it| it.after.as_millis()),
            last = Vec::from_iter(cells.iter().rev().take(NAMED).map(describe)).join(" "),
            "a round ended"
        );
    }
}
