//! Runs a [`Batcher`] on the clock.

use std::time::Duration;

use flow::{Batcher, Batching};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::Net;

impl Net {
    /// Hands what comes from `items` to `send` in batches, until the channel is closed. Batches that are in flight end with it.
    pub async fn in_batches<T, F: Future<Output = ()>>(
        self,
        items: mpsc::Receiver<T>,
        limits: Batching,
        weigh: impl Fn(&T) -> usize,
        send: impl Fn(Vec<T>) -> F,
    ) {
        self.in_paced_batches(items, limits, || Duration::ZERO, weigh, send).await;
    }

    /// The same, but a batch waits `longer` for the answers to earlier ones.
    pub async fn in_paced_batches<T, F: Future<Output = ()>>(
        self,
        mut items: mpsc::Receiver<T>,
        limits: Batching,
        longer: impl Fn() -> Duration,
        weigh: impl Fn(&T) -> usize,
        send: impl Fn(Vec<T>) -> F,
    ) {
        let mut batcher = Batcher::new(limits, self.0.host.timetable(limits.period));
        let mut in_flight = FuturesUnordered::new();
        let now = || Instant::now().into_std();
        loop {
            let due = OptionFuture::from(batcher.due().map(|due| sleep_until(due.into())));
            tokio::select! {
                biased;
                Some(()) = in_flight.next() => batcher.done(),
                first = items.recv() => {
                    let Some(first) = first else { return };
                    batcher.set_delay(limits.delay + longer());
                    // What has come in the same turn of the runtime shares a batch.
                    for item in std::iter::once(first).chain(std::iter::from_fn(|| items.try_recv().ok())) {
                        let weight = weigh(&item);
                        in_flight.extend(batcher.push(item, weight, now()).map(&send));
                    }
                }
                Some(()) = due => {}
            }
            in_flight.extend(batcher.poll(now()).map(&send));
        }
    }
}
