//! Peers that answer, but keep standing still: starved of the processor, swapped out, or stopped again and again.
//!
//! Their disks and links time well in the moments that they run, so the detector finds nothing. But their own timers show it.

use std::collections::VecDeque;
use std::time::Duration;

use net::PeerId;
use parking_lot::Mutex;

use crate::Peer;

/// A peer stutters if a quarter of so many ticks were late.
const TICKS: usize = 20;
const HARMLESS: Duration = Duration::from_millis(100);
/// Against the median of its cell. A crowded machine that has them all is no one peer's fault.
const LATER: u32 = 8;

/// How late this peer's last ticks were.
#[derive(Default)]
pub(crate) struct Ticks(Mutex<VecDeque<Duration>>);

impl Ticks {
    fn note(&self, late: Duration) {
        let mut ticks = self.0.lock();
        ticks.truncate(TICKS - 1);
        ticks.push_front(late);
    }

    /// A single freeze makes only one tick late, however long it is.
    pub(super) fn often_late_by(&self) -> Duration {
        let mut ticks = Vec::from(self.0.lock().clone());
        ticks.sort_unstable();
        ticks.into_iter().nth_back(TICKS / 4 - 1).unwrap_or_default()
    }
}

impl Peer {
    pub(crate) async fn time_ticks(self) {
        loop {
            let tick = self.0.host.next_tick();
            tokio::time::sleep_until(tick).await;
            self.0.ticks.note(tick.elapsed());
        }
    }
}

pub(super) fn stuttering(mut cell: Vec<(PeerId, Duration)>) -> Vec<PeerId> {
    cell.sort_by_key(|&(_, late)| std::cmp::Reverse(late));
    let usual = cell.get(cell.len() / 2).map_or(Duration::ZERO, |&(_, late)| late);
    let limit = usual.saturating_mul(LATER).max(HARMLESS);
    cell.into_iter().take_while(|&(_, late)| late > limit).map(|(peer, _)| peer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_one_freeze_nor_a_crowded_cell_is_a_stutter() {
        let late_by = |millis: &[u64]| {
            let ticks = Ticks::default();
            millis.iter().for_each(|&late| ticks.note(Duration::from_millis(late)));
            ticks.often_late_by()
        };
        let named = |first: &[u64], others: &[u64]| {
            stuttering(
                (0..14).map(|id| (PeerId(id), late_by(if id == 0 { first } else { others }))).collect(),
            )
            .len()
        };
        let (stutter, calm) = ([300, 1].repeat(10), [1; 20]);
        assert_eq!([named(&stutter, &calm), named(&stutter, &[80; 20])], [1, 0]);
        assert_eq!(
            [named(&[1, 1, 60_000, 1, 1, 1], &calm), named(&[&stutter[..], &calm].concat(), &calm)],
            [0, 0]
        );
    }
}
