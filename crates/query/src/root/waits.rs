//! Knows which of a round's cells have answered, and logs which it waited for. The peers' own lines then say why (`member::timed`).

use std::time::Duration;

use catalog::CellId;
use flow::Field;
use net::PeerId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::protocol::Origin;

const NAMED: usize = 3;

/// The waits of one round, which ends when this is dropped.
pub(super) struct Waits {
    origin: Origin,
    began: Instant,
    /// In the order of their answers.
    cells: Mutex<Vec<Answered>>,
    field: watch::Sender<Field>,
}

struct Answered {
    cell: CellId,
    /// The relay that was asked first, and the one that answered.
    relays: [PeerId; 2],
    after: Duration,
}

impl Waits {
    pub fn begin(origin: Origin, cells: usize) -> Waits {
        let field = watch::Sender::new(Field::of(cells));
        Waits { origin, began: Instant::now(), cells: Mutex::default(), field }
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn field(&self) -> Field {
        *self.field.borrow()
    }

    /// Resolves once the round is as old as `due` says, which is asked again then and when most cells have answered.
    pub async fn until(&self, due: impl Fn(&Field) -> Option<Duration>) {
        let mut changes = self.field.subscribe();
        loop {
            match due(&self.field()) {
                // If this process was held up, an answer may lie unread.
                Some(due) if due <= self.elapsed() => return tokio::task::yield_now().await,
                Some(due) => _ = timeout_at(self.began + due, changes.changed()).await,
                None => _ = changes.changed().await,
            }
        }
    }

    pub fn answered(&self, cell: CellId, relays: [PeerId; 2]) {
        self.cells.lock().push(Answered { cell, relays, after: self.elapsed() });
        self.field.send_if_modified(|field| field.note_answer(self.elapsed()));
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
