//! When a copy of the state reached which snapshot, by this process's own clock.

use std::time::Duration;

use layout::Snapshot;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The steps are thinned out whenever so many have been added.
const STEPS_AT_ONCE: usize = 256;
/// A step may be forgotten if one is kept that is older by less than this part of its age.
const PRECISION: u32 = 32;

/// It grows with the logarithm of the process's age, to about a thousand steps in a year.
#[derive(Default)]
pub struct Timeline(Mutex<Steps>);

#[derive(Default)]
struct Steps {
    all: Vec<(Instant, Snapshot)>,
    added: usize,
}

impl Timeline {
    pub fn note(&self, reached: Snapshot) {
        let (mut steps, now) = (self.0.lock(), Instant::now());
        if steps.all.last().is_some_and(|&(_, last)| reached <= last) {
            return;
        }
        steps.added += 1;
        if steps.added.is_multiple_of(STEPS_AT_ONCE) {
            steps.all = thinned(&steps.all, now);
        }
        steps.all.push((now, reached));
    }

    /// What it began with.
    pub fn first(&self) -> Snapshot {
        self.0.lock().all.first().map_or(Snapshot(0), |&(_, snapshot)| snapshot)
    }

    /// What it had reached so long ago, or up to a 32nd of that span earlier. Zero if it did not run then.
    pub fn before(&self, span: Duration) -> Snapshot {
        let (steps, now) = (self.0.lock(), Instant::now());
        let reached = steps.all.partition_point(|&(when, _)| now - when >= span);
        steps.all[..reached].last().map_or(Snapshot(0), |&(_, snapshot)| snapshot)
    }
}

/// A step goes only if its neighbours are close, so the last one before a quiet time stays.
fn thinned(steps: &[(Instant, Snapshot)], now: Instant) -> Vec<(Instant, Snapshot)> {
    let mut kept: Vec<(Instant, Snapshot)> = Vec::new();
    for (place, &step) in steps.iter().enumerate() {
        let neighbours = kept.last().zip(steps.get(place + 1));
        if neighbours.is_none_or(|(older, newer)| newer.0 - older.0 > (now - newer.0) / PRECISION) {
            kept.push(step);
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_stays_small_and_errs_only_a_little_towards_the_past() {
        let (timeline, pause) = (Timeline::default(), Duration::from_millis(10));
        for snapshot in 1..=50_000 {
            timeline.note(Snapshot(snapshot));
            tokio::time::advance(pause).await;
        }
        assert!(timeline.0.lock().all.len() < 1000);
        for steps_ago in 1..45_000u32 {
            let (told, truth) = (timeline.before(pause * steps_ago).0, u64::from(50_001 - steps_ago));
            assert!(
                (truth - u64::from(steps_ago / PRECISION)..=truth).contains(&told),
                "{steps_ago}: {told}"
            );
        }
        assert_eq!(timeline.before(pause * 50_001), Snapshot(0));
    }

    #[tokio::test(start_paused = true)]
    async fn the_end_of_a_burst_is_remembered_through_the_quiet_after_it() {
        let (timeline, hour) = (Timeline::default(), Duration::from_secs(3600));
        (1..=1000).for_each(|snapshot| timeline.note(Snapshot(snapshot)));
        tokio::time::advance(hour).await;
        (1001..=2000).for_each(|snapshot| timeline.note(Snapshot(snapshot)));
        assert_eq!(timeline.before(hour / 2), Snapshot(1000));
    }
}
