//! Lets a crowd share its reads of the voters.
//!
//! A read is good for everyone who asked before it began. So only a few run at a time, whoever comes meanwhile waits, and the
//! next one serves all of those. The voters' load then depends on how many peers read, and not on how often each wants to.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::{Semaphore, watch};

pub(crate) struct SharedReads<T> {
    turns: Semaphore,
    begun: AtomicU64,
    /// Of the reads that have ended, the one that began last, with how many had begun before it.
    newest: watch::Sender<Option<(u64, T)>>,
}

impl<T: Copy> SharedReads<T> {
    pub fn new(at_once: usize) -> Self {
        Self { turns: Semaphore::new(at_once), begun: AtomicU64::new(0), newest: watch::Sender::new(None) }
    }

    /// The result of `own`, or of another's read that began after this call.
    pub async fn read(&self, own: impl Future<Output = T>) -> T {
        let (earlier, mut newest) = (self.begun.load(SeqCst), self.newest.subscribe());
        let anothers = async {
            let fresh = newest.wait_for(|read| read.is_some_and(|(number, _)| number >= earlier)).await;
            fresh.ok().and_then(|read| *read).expect("this owns the sender").1
        };
        let own = async {
            let _turn = self.turns.acquire().await;
            let number = self.begun.fetch_add(1, SeqCst);
            let result = own.await;
            self.newest.send_modify(|newest| {
                *newest = newest.filter(|&(other, _)| other > number).or(Some((number, result)));
            });
            result
        };
        tokio::select! {
            biased;
            result = anothers => result,
            result = own => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join_all, pending};
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_makes_few_reads_and_nobody_gets_one_that_began_before_it_asked() {
        let (shared, reads) = (SharedReads::new(2), AtomicU64::new(0));
        let ask = async |number: u64| {
            sleep(Duration::from_millis(number / 10)).await;
            let asked = Instant::now();
            let read = async {
                let began = Instant::now();
                sleep(Duration::from_millis(10 + reads.fetch_add(1, SeqCst) % 3 * 10)).await;
                began
            };
            assert!(shared.read(read).await >= asked);
        };
        join_all((0..1000).map(ask)).await;
        assert!(reads.load(SeqCst) <= 24, "{reads:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_is_given_up_passes_its_turn_on() {
        let shared = SharedReads::new(1);
        let stuck = timeout(Duration::from_secs(1), shared.read(pending()));
        assert!(matches!(tokio::join!(biased; stuck, shared.read(async { 7 })), (Err(_), 7)));
    }
}
