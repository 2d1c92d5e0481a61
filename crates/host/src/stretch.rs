//! How many times as long as their work a peer's scans take, because their thread waits for a core.
//!
//! A peer that shares its core with something busy still answers pings at once: the I/O thread needs little, and outranks
//! the scans. So it has to say. One that is passed over has no scans to time, and runs a short *probe* now and then.

use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;

use crate::thread::times_blocked;

const HALF_LIFE: Duration = Duration::from_secs(5);
/// Less work than this says nothing, unless it took very long: a short job often fits in one turn on the core.
const LEAST_WORK: Duration = Duration::from_millis(15);
const VERY_LONG: Duration = Duration::from_millis(500);
/// Several turns.
const PROBE_WORK: Duration = Duration::from_millis(10);
/// Between probes. Every peer of a machine may be making them.
const PROBE_REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Stretch(Mutex<Record>);

#[derive(Default)]
struct Record {
    /// Sums that fade, as of `when`.
    worked: Duration,
    waited: Duration,
    /// It is left out, since the whole machine may have paused.
    longest_wait: Duration,
    when: Option<Instant>,
    probe: Probe,
}

#[derive(Default)]
enum Probe {
    #[default]
    Never,
    Begun,
    Ended(Instant),
}

impl Record {
    fn fade_to(&mut self, now: Instant) {
        let passed = self.when.replace(now).map_or(Duration::ZERO, |then| now - then);
        let left = 0.5f64.powf(passed.div_duration_f64(HALF_LIFE));
        for time in [&mut self.worked, &mut self.waited, &mut self.longest_wait] {
            *time = time.mul_f64(left);
        }
    }

    fn add(&mut self, worked: Duration, waited: Duration, now: Instant) {
        self.fade_to(now);
        (self.worked, self.waited) = (self.worked + worked, self.waited + waited);
        self.longest_wait = self.longest_wait.max(waited);
    }

    fn lately(&mut self, now: Instant) -> Option<f32> {
        self.fade_to(now);
        let took = self.worked + self.waited.saturating_sub(self.longest_wait);
        (self.worked >= LEAST_WORK || took >= VERY_LONG).then(|| took.div_duration_f32(self.worked))
    }
}

impl Stretch {
    pub(crate) fn lately(&self) -> Option<f32> {
        self.0.lock().lately(Instant::now())
    }

    pub(crate) fn time(&self, job: impl FnOnce()) {
        let (blocks, began, before) = (times_blocked(), Instant::now(), cpu_time());
        job();
        let (worked, took) = (cpu_time().saturating_sub(before), began.elapsed());
        // One that waited for the disk, or was frozen, says nothing of the core.
        if blocks.is_some() && times_blocked() == blocks {
            self.0.lock().add(worked, took.saturating_sub(worked), Instant::now());
        }
    }

    /// If it says so, the caller must have [`Stretch::probe`] run.
    pub(crate) fn begin_probe(&self) -> bool {
        let probe = &mut self.0.lock().probe;
        let is_due = match probe {
            Probe::Never => true,
            Probe::Begun => false,
            Probe::Ended(then) => then.elapsed() >= PROBE_REST,
        };
        if is_due {
            *probe = Probe::Begun;
        }
        is_due
    }

    pub(crate) fn probe(&self) {
        let end = cpu_time() + PROBE_WORK;
        while cpu_time() < end {}
        self.0.lock().probe = Probe::Ended(Instant::now());
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("every supported system has this clock").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pause_does_not_count_and_probes_alone_follow_a_hog_as_it_comes_and_goes() {
        let (mut record, mut now) = (Record::default(), Instant::now());
        record.add(LEAST_WORK * 2, Duration::from_millis(300), now);
        assert_eq!(record.lately(now), Some(1.0));
        let mut probe_ten_times = |waited| {
            for _ in 0..10 {
                record.add(PROBE_WORK, waited, now);
                now += PROBE_REST;
            }
            record.lately(now).unwrap()
        };
        assert!(probe_ten_times(PROBE_WORK * 9) > 7.0);
        assert!(probe_ten_times(Duration::ZERO) < 1.5);
        assert_eq!(record.lately(now + HALF_LIFE * 2), None);
    }
}
