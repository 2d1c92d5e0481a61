//! What is going on, as lines on standard error. The leader's lines speak for all machines.

use std::fmt::{Display, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use indicatif::HumanCount;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const LINE_EVERY: Duration = Duration::from_secs(5);

/// What happened during some time, on one machine or on all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// Acknowledged, or checked.
    pub rows: u64,
    pub appends: Requests,
    pub queries: Requests,
    pub peers_cpu_seconds: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Requests {
    pub begun: u64,
    ended: u64,
    failed: u64,
    waited: Duration,
    longest: Duration,
}

impl Activity {
    pub fn add(&mut self, other: &Activity) {
        self.rows += other.rows;
        self.appends.add(&other.appends);
        self.queries.add(&other.queries);
        self.peers_cpu_seconds += other.peers_cpu_seconds;
    }
}

impl Requests {
    pub fn end(&mut self, wait: Duration, well: bool) {
        self.add(&Requests { begun: 0, ended: 1, failed: (!well).into(), waited: wait, longest: wait });
    }

    pub fn open(&self) -> u64 {
        self.begun.saturating_sub(self.ended)
    }

    fn add(&mut self, other: &Requests) {
        self.begun += other.begun;
        self.ended += other.ended;
        self.failed += other.failed;
        self.waited += other.waited;
        self.longest = self.longest.max(other.longest);
    }

    /// The count of the whole run, and the waits of `lately`.
    fn describe(&self, name: &str, lately: &Requests, line: &mut String) {
        if self.open() + lately.ended == 0 {
            return;
        }
        let (mean, longest) = (lately.waited.as_millis() / u128::from(lately.ended.max(1)), lately.longest);
        let (ended, open) = (HumanCount(self.ended), self.open());
        let _ = write!(line, "; {ended} {name}, {open} open, mean {mean} max {} ms", longest.as_millis());
        if self.failed > 0 {
            let _ = write!(line, ", {} FAILED", self.failed);
        }
    }
}

pub struct Progress {
    began: Instant,
    /// Since it was last taken.
    activity: Mutex<Activity>,
    /// The step under way, and the rows that it has yet to do.
    step: Mutex<(&'static str, u64)>,
    /// The highest that any client is known to have been given.
    newest_snapshot: AtomicU64,
}

impl Default for Progress {
    fn default() -> Progress {
        let (activity, newest_snapshot) = Default::default();
        Progress { began: Instant::now(), activity, step: Mutex::new(("starting", 0)), newest_snapshot }
    }
}

impl Progress {
    pub fn say(&self, line: impl Display) {
        // Not `eprintln`, which panics once nobody reads, and would take the ledger with it.
        let line = format!("{:4} s  {line}\n", self.began.elapsed().as_secs());
        let _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
    }

    pub fn begin(&self, step: &'static str, rows: u64) {
        // The last step's rows are not this one's.
        self.activity.lock().rows = 0;
        *self.step.lock() = (step, rows);
    }

    pub fn note(&self, change: impl FnOnce(&mut Activity)) {
        change(&mut self.activity.lock());
    }

    pub fn take(&self) -> Activity {
        std::mem::take(&mut self.activity.lock())
    }

    pub fn saw(&self, snapshot: u64) {
        self.newest_snapshot.fetch_max(snapshot, Ordering::SeqCst);
    }

    pub fn newest_snapshot(&self) -> u64 {
        self.newest_snapshot.load(Ordering::SeqCst)
    }

    /// Prints a line every few seconds, which ends in what `health` says.
    pub async fn narrate(self: Arc<Self>, health: impl Fn() -> String) {
        let mut whole = Activity::default();
        self.take();
        loop {
            let since = Instant::now();
            tokio::time::sleep(LINE_EVERY).await;
            let (lately, seconds) = (self.take(), since.elapsed().as_secs_f64());
            whole.add(&lately);
            let (step, left) = {
                let mut step = self.step.lock();
                step.1 = step.1.saturating_sub(lately.rows);
                *step
            };
            let mut line = format!("{step}: peers on {:.1} cores", lately.peers_cpu_seconds / seconds);
            if lately.rows + left > 0 {
                let _ = write!(line, "; {} rows/s", HumanCount((lately.rows as f64 / seconds) as u64));
            }
            if left > 0 {
                let _ = write!(line, ", {} left", HumanCount(left));
            }
            whole.queries.describe("queries", &lately.queries, &mut line);
            whole.appends.describe("appends", &lately.appends, &mut line);
            self.say(format_args!("{line}; {}", health()));
        }
    }
}
