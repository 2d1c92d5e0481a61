//! Bounds how many batches a peer rebuilds at once, and says which goes next.
//!
//! More would queue on its link, ahead of pings and of other queries' calls. It would then look like a straggler itself,
//! and be rebuilt in turn.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::BATCHES_AT_ONCE;

/// About what a batch takes on one small core.
const FOR_A_BATCH: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Turns {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    taken: usize,
    waiting: BTreeSet<(Instant, u64)>,
    tickets: u64,
}

/// A place in the line, and then some turns. Either is given up when it is dropped.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    place: (Instant, u64),
    taken: usize,
}

/// When a batch is due that has so many others of its step behind it. So the step that is nearest its end goes first, and
/// no step waits for ever.
pub(crate) fn due(behind: u8) -> Instant {
    Instant::now() + FOR_A_BATCH * behind.into()
}

impl Turns {
    pub async fn take(&self, turns: usize, due: Instant) -> Turn<'_> {
        let mut turn = {
            let state = &mut *self.state.lock();
            state.tickets += 1;
            state.waiting.insert((due, state.tickets));
            Turn { turns: self, place: (due, state.tickets), taken: 0 }
        };
        loop {
            let changed = self.changed.notified();
            if turn.try_take(turns) {
                self.changed.notify_waiters();
                return turn;
            }
            changed.await;
        }
    }

    pub fn has_spare(&self) -> bool {
        let state = self.state.lock();
        state.taken + state.waiting.len() < BATCHES_AT_ONCE
    }
}

impl Turn<'_> {
    fn try_take(&mut self, turns: usize) -> bool {
        let mut state = self.turns.state.lock();
        let is_next = state.waiting.first() == Some(&self.place) && state.taken + turns <= BATCHES_AT_ONCE;
        if is_next {
            state.waiting.pop_first();
            (state.taken, self.taken) = (state.taken + turns, turns);
        }
        is_next
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.turns.state.lock();
        state.waiting.remove(&self.place);
        state.taken -= self.taken;
        drop(state);
        self.turns.changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_short_step_overtakes_a_long_one_that_has_not_waited_long() {
        let turns = Turns::default();
        let take = |behind| turns.take(BATCHES_AT_ONCE, due(behind)).boxed();
        let (first, mut old) = (take(0).await, take(9));
        tokio::time::sleep(FOR_A_BATCH * 10).await;
        let (mut long, mut short, mut gone) = (take(9), take(1), take(0));
        assert!(
            [&mut old, &mut long, &mut short, &mut gone].iter_mut().all(|it| it.now_or_never().is_none())
        );
        drop((first, gone));
        assert!((&mut short).now_or_never().is_none() && !turns.has_spare());
        drop(old.await);
        assert!((&mut long).now_or_never().is_none());
        drop(short.await);
        drop(long.await);
        assert!(turns.has_spare());
    }
}
