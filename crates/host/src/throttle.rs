//! Keeps the process to a share of the processor, by pausing the work that can wait.
//!
//! All threads' time counts, but only the compute pool pauses, and its long work first. A quota of the
//! kernel's would stop the thread that answers pings and stores appends too, and the peer would look frozen.

use std::num::NonZero;
use std::time::{Duration, Instant};

use flow::Tier;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::time::ClockId;
use parking_lot::Mutex;

/// For how long a share that is not used can be saved up. A short query at an idle peer is then not slowed.
const SAVINGS: Duration = Duration::from_secs(1);
/// How far short work may run ahead of the share, so that it does not wait for what scans have used.
const CREDIT: Duration = Duration::from_secs(1);
/// If the work that cannot wait takes more than the share by itself, the rest still gets a turn this often.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

pub(crate) struct Throttle(Mutex<Account>);

struct Account {
    /// Of one core.
    percent: NonZero<u32>,
    /// The process's time when it was last charged.
    used: Duration,
    /// The moment by which the share covers that.
    covered_at: Instant,
}

impl Throttle {
    pub(crate) fn new(percent: NonZero<u32>) -> Throttle {
        Throttle(Mutex::new(Account { percent, used: process_time(), covered_at: Instant::now() }))
    }

    /// Blocks until the process is within its share again.
    pub(crate) fn pause(&self, tier: Tier) {
        let pause = self.0.lock().charge(process_time(), Instant::now());
        std::thread::sleep(if tier == Tier::Short { pause.saturating_sub(CREDIT) } else { pause });
    }
}

impl Account {
    /// Returns how long to pause.
    fn charge(&mut self, used: Duration, now: Instant) -> Duration {
        let cost = used.saturating_sub(self.used) * 100 / self.percent.get();
        let oldest = now.checked_sub(SAVINGS).unwrap_or(now);
        (self.used, self.covered_at) = (used, (self.covered_at + cost).clamp(oldest, now + LONGEST_PAUSE));
        self.covered_at.saturating_duration_since(now)
    }
}

/// With that of the children that have ended, which read Parquet.
fn process_time() -> Duration {
    let children =
        getrusage(UsageWho::RUSAGE_CHILDREN).map(|it| (it.user_time() + it.system_time()).num_microseconds());
    let own = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
    own + Duration::from_micros(children.unwrap_or(0) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_process_gets_its_share_and_a_second_of_what_it_had_saved() {
        let (began, slice) = (Instant::now(), Duration::from_millis(2));
        let percent = NonZero::new(25).unwrap();
        let mut account = Account { percent, used: Duration::ZERO, covered_at: began };
        let idle_until = began + Duration::from_secs(3600);
        let (mut now, mut used) = (idle_until, Duration::ZERO);
        while now < idle_until + Duration::from_secs(9) {
            (now, used) = (now + slice, used + slice);
            now += account.charge(used, now);
        }
        assert!(used.abs_diff(Duration::from_millis(2500)) <= 2 * slice, "{used:?}");
    }
}
