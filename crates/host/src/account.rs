//! Says which query some work is for, so that its traffic and its want of memory can be told from those of others.
//!
//! Like a [`checkpoint`](crate::checkpoint) it is known from the task or the thread, because the work passes through code
//! that knows nothing of queries. It follows work to the compute pool and to other peers, but not into a spawned task.

tokio::task_local! {
    static CURRENT: Account;
}

/// The default is that of all work which is for no query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account {
    pub query: u64,
    /// `u32::MAX` is for what the root does outside the rounds.
    pub round: u32,
}

impl Account {
    pub fn of_root(query: u64) -> Self {
        Self { query, round: u32::MAX }
    }

    pub(crate) fn is_of_root(self) -> bool {
        self == Self::of_root(self.query)
    }

    pub fn current() -> Self {
        CURRENT.try_get().unwrap_or_default()
    }

    /// Does `work` on this account.
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    pub(crate) fn during<T>(self, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self, work)
    }
}
