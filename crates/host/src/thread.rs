//! Whether a thread waits for a device or only for a core. Linux says; elsewhere it is not known.

use std::thread::ThreadId;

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
        #[cfg(target_os = "linux")]
        return std::fs::read_to_string(format!("/proc/self/task/{}/stat", self.task)).is_ok_and(|stat| {
            stat.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with(['D', 'S']))
        });
        #[cfg(not(target_os = "linux"))]
        false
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
