//! A beat on which a busy cluster moves its small appends.
//!
//! A small append's cost is in its 28 messages, 14 syncs and the wake-ups between them, and appends that travel
//! together share those. So a peer that is given many pieces holds its own appends until the next beat. Beats
//! fall on multiples of the wall clock, so that peers whose clocks agree also share their syncs and the catalog's
//! entries. A wrong clock loses only that. The busier the peer the longer the beat, and a quiet one has none.
//!
//! A peer may be given nothing while the cluster is busy, as when appends shun its group for one straggler. So it also
//! keeps the beat of the members that it sends to, which their receipts tell it.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// Pieces a second, and the beat from there on. Each beat divides the longer ones, so all fall together.
const BEATS: [(u32, Duration); 3] =
    [(800, Duration::from_millis(100)), (400, Duration::from_millis(50)), (200, Duration::from_millis(25))];
const WINDOW: Duration = Duration::from_millis(500);

/// Counts the pieces that this peer is given.
#[derive(Default)]
pub(super) struct Beat {
    since: Option<Instant>,
    pieces: u32,
    /// Pieces a second in the window before.
    rate: u32,
    /// The longest that a receipt has lately told of.
    heard: Option<(Duration, Instant)>,
    /// Worked out once for each beat, so that all who wait for it wake in one turn of the runtime.
    next: Option<Instant>,
}

impl Beat {
    pub(super) fn note(&mut self, pieces: usize) {
        self.pieces = self.pieces.saturating_add(pieces as u32);
    }

    pub(super) fn hear(&mut self, theirs: Duration) {
        if theirs >= self.of_members() {
            self.heard = Some((theirs, Instant::now()));
        }
    }

    fn of_members(&self) -> Duration {
        self.heard.filter(|(_, when)| when.elapsed() < WINDOW).map_or(Duration::ZERO, |(length, _)| length)
    }

    /// Zero if there is no beat. It is by this peer's own count, so that no rumour outlives its cause.
    pub(super) fn length(&mut self) -> Duration {
        let passed = self.since.get_or_insert_with(Instant::now).elapsed();
        if passed >= WINDOW {
            let rate = (f64::from(self.pieces) / passed.as_secs_f64()) as u32;
            (self.since, self.pieces, self.rate) = (Some(Instant::now()), 0, rate);
        }
        BEATS.iter().find(|&&(least, _)| self.rate >= least).map_or(Duration::ZERO, |&(_, length)| length)
    }

    pub(super) fn next(&mut self, now: SystemTime) -> Option<Instant> {
        if self.next.is_none_or(|next| next <= Instant::now()) {
            let length = self.length().max(self.of_members());
            let now = now.duration_since(SystemTime::UNIX_EPOCH).ok()?;
            let passed = Duration::from_nanos(now.as_nanos().checked_rem(length.as_nanos())? as u64);
            self.next = Some(Instant::now() + length - passed);
        }
        self.next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_beat_follows_the_load_and_stops_with_it() {
        let (mut beat, now) = (Beat::default(), SystemTime::UNIX_EPOCH + Duration::from_millis(1010));
        assert_eq!(beat.next(now), None);
        for (pieces, seconds, wait) in
            [(100, 1, None), (250, 1, Some(15)), (5000, 1, Some(90)), (500, 9, None)]
        {
            beat.note(pieces);
            tokio::time::advance(Duration::from_secs(seconds)).await;
            assert_eq!(beat.next(now), wait.map(|wait| Instant::now() + Duration::from_millis(wait)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_is_given_nothing_keeps_its_members_beat_but_does_not_pass_it_on() {
        let (mut beat, now) = (Beat::default(), SystemTime::UNIX_EPOCH + Duration::from_millis(1010));
        [25, 100, 0].into_iter().for_each(|length| beat.hear(Duration::from_millis(length)));
        assert_eq!(beat.next(now), Some(Instant::now() + Duration::from_millis(90)));
        assert_eq!(beat.length(), Duration::ZERO);
        tokio::time::advance(WINDOW).await;
        assert_eq!(beat.next(now), None);
    }
}
