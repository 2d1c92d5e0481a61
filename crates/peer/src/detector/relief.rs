//! Who may take the fragments of a peer that only lacks room. No I/O.
//!
//! A peer that was full has room again only because it gave fragments away. If it took those of another, they would go round for ever.
//! A repair or a drain still goes to any peer that has room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use net::PeerId;
use tokio::time::Instant;

/// The catalog's mark outlasts the lack of room until the peer has taken it back. One that stays is that of a failing disk.
const MARK_LAGS: Duration = Duration::from_secs(10);

/// When each peer last said that it lacks room.
#[derive(Default)]
pub(super) struct Fullness(BTreeMap<PeerId, Instant>);

#[derive(Default)]
pub(super) struct Relief {
    lack_room: Vec<PeerId>,
    were_full: Vec<PeerId>,
}

impl Fullness {
    pub fn note(&mut self, lack_room: impl Iterator<Item = PeerId>, now: Instant) {
        self.0.extend(lack_room.map(|peer| (peer, now)));
        self.0.retain(|_, said| now - *said < MARK_LAGS);
    }

    pub fn relief(&self, were_full: Vec<PeerId>) -> Relief {
        Relief { lack_room: self.0.keys().copied().collect(), were_full }
    }
}

impl Relief {
    /// The view in which to place the fragments of those who are `leaving`.
    pub fn view(&self, view: Arc<View>, leaving: &[PeerId]) -> Arc<View> {
        let only_lacks_room = |id: &PeerId| {
            self.lack_room.contains(id) && view.peer(*id).is_some_and(|peer| peer.up && !peer.draining)
        };
        let mut seated = leaving.iter().filter(|&&peer| view.has_seat(peer)).peekable();
        if seated.peek().is_some() && seated.all(only_lacks_room) {
            return Arc::new(view.as_if_full(&self.were_full));
        }
        view
    }
}
