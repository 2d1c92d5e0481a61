//! Whether a thread waits for a device or only for a core, and how long it has computed. Linux says; elsewhere it is not known.

use std::thread::ThreadId;
use std::time::Duration;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Thread {
    id: ThreadId,
    #[cfg(target_os = "linux")]
    task: nix::unistd::Pid,
}

impl Thread {
    pub(crate) fn current() -> Thread {
        thread_local!(static CURRENT: Thread = Thread {
            id: std::thread::current().id(),
            #[cfg(target_os = "linux")]
            task: nix::unistd::gettid(),
        });
        CURRENT.with(Thread::clone)
    }

    pub(crate) fn is_asleep(&self) -> bool {
        self.stat().is_some_and(|stat| stat.starts_with(['D', 'S']))
    }

    /// How long it has run outside the kernel.
    pub(crate) fn user_time(&self) -> Option<Duration> {
        const UNIT: Duration = Duration::from_millis(10);
        let units: u64 = self.stat()?.split(' ').nth(11)?.parse().ok()?;
        Some(UNIT.mul_f64(units as f64))
    }

    /// Sleeps until this other thread has run for so much longer, or a signal comes.
    pub(crate) fn await_work(&self, time: Duration) -> Option<()> {
        #[cfg(target_os = "linux")]
        {
            use nix::time::{ClockId, ClockNanosleepFlags, clock_nanosleep};
            // What `pthread_getcpuclockid` gives.
            let clock = ClockId::from_raw(!self.task.as_raw() << 3 | 6);
            let slept = clock_nanosleep(clock, ClockNanosleepFlags::empty(), &time.into());
            matches!(slept, Ok(_) | Err(nix::Error::EINTR)).then_some(())
        }
        #[cfg(not(target_os = "linux"))]
        None
    }

    /// The fields of its `stat` file, from its state on.
    fn stat(&self) -> Option<String> {
        #[cfg(target_os = "linux")]
        return std::fs::read_to_string(format!("/proc/self/task/{}/stat", self.task))
            .ok()
            .and_then(|stat| Some(stat.rsplit_once(") ")?.1.to_owned()));
        #[cfg(not(target_os = "linux"))]
        None
    }
}

/// How often this thread has given up its core to wait.
pub(crate) fn times_blocked() -> Option<i64> {
    #[cfg(target_os = "linux")]
    return nix::sys::resource::getrusage(nix::sys::resource::UsageWho::RUSAGE_THREAD)
        .ok()
        .map(|usage| usage.voluntary_context_switches());
    #[cfg(not(target_os = "linux"))]
    None
}
