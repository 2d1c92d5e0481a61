//! When the items that wait for one destination leave together.
//!
//! An item that finds the way clear leaves at once, so a quiet system pays nothing. Otherwise it joins the next batch,
//! which leaves when the last has been answered and a short gap has passed. So the busier or slower the destination,
//! the more share a message, with nothing to tune for the load. A batch that is full, or has waited long, leaves anyway.

use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug)]
pub struct Batching {
    /// The weight at which a batch is full.
    pub size: usize,
    /// The least time between two batches that are not full. It bounds the messages that a quick destination gets.
    pub gap: Duration,
    /// The longest that a batch waits for the answers to earlier ones.
    pub delay: Duration,
}

pub struct Batcher<T> {
    limits: Batching,
    items: Vec<T>,
    weight: usize,
    /// When the oldest of `items` came.
    since: Option<Instant>,
    /// When the last batch left.
    left: Option<Instant>,
    in_flight: usize,
}

impl<T> Batcher<T> {
    pub fn new(limits: Batching) -> Self {
        Batcher { limits, items: Vec::new(), weight: 0, since: None, left: None, in_flight: 0 }
    }

    /// Returns a batch that must leave now: a full one, or the item alone if it is that heavy by itself.
    pub fn push(&mut self, item: T, weight: usize, now: Instant) -> Option<Vec<T>> {
        if weight >= self.limits.size {
            self.in_flight += 1;
            return Some(vec![item]);
        }
        self.items.push(item);
        self.weight += weight;
        self.since.get_or_insert(now);
        (self.weight >= self.limits.size).then(|| self.take(now))
    }

    /// When the items that wait should leave, if any wait and nothing happens meanwhile.
    pub fn due(&self) -> Option<Instant> {
        let since = self.since?;
        Some(match self.left {
            _ if self.in_flight > 0 => since + self.limits.delay,
            Some(left) => since.max(left + self.limits.gap),
            None => since,
        })
    }

    /// The batch that is due by now, if any.
    pub fn poll(&mut self, now: Instant) -> Option<Vec<T>> {
        self.due().is_some_and(|due| due <= now).then(|| self.take(now))
    }

    /// Call this once for each batch, when it has been answered or given up.
    pub fn done(&mut self) {
        self.in_flight -= 1;
    }

    fn take(&mut self, now: Instant) -> Vec<T> {
        (self.weight, self.since, self.left) = (0, None, Some(now));
        self.in_flight += 1;
        std::mem::take(&mut self.items)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{epoch, ms};

    /// Offers items of these weights at these milliseconds, to a destination that answers after `round_trip`.
    /// Returns when each batch left, and how many it held.
    fn play(items: impl IntoIterator<Item = (u64, usize)>, round_trip: u64) -> Vec<(u64, usize)> {
        let epoch = epoch();
        let mut batcher = Batcher::new(Batching { size: 100, gap: ms(10), delay: ms(50) });
        let (mut items, mut sent) = (items.into_iter().peekable(), Vec::new());
        for time in 0..1000 {
            let now = epoch + ms(time);
            sent.iter().filter(|&&(left, _)| left + round_trip == time).for_each(|_| batcher.done());
            while let Some((_, weight)) = items.next_if(|&(at, _)| at == time) {
                sent.extend(batcher.push((), weight, now).map(|batch| (time, batch.len())));
            }
            sent.extend(batcher.poll(now).map(|batch| (time, batch.len())));
        }
        sent
    }

    #[test]
    fn lone_items_do_not_wait() {
        assert_eq!(play([(0, 1), (15, 1), (400, 1)], 2), [(0, 1), (15, 1), (400, 1)]);
    }

    #[test]
    fn a_stream_leaves_once_in_a_gap_a_round_trip_or_a_delay() {
        let stream = || (0..31).map(|time| (time, 1));
        assert_eq!(play(stream(), 2), [(0, 1), (10, 10), (20, 10), (30, 10)]);
        assert_eq!(play(stream(), 15), [(0, 1), (15, 15), (30, 15)]);
        assert_eq!(play(stream(), 900), [(0, 1), (51, 30)]);
    }

    #[test]
    fn a_full_batch_leaves_at_once_and_a_heavy_item_alone() {
        assert_eq!(play([(0, 1), (1, 60), (2, 500), (3, 60)], 20), [(0, 1), (2, 1), (3, 2)]);
    }
}
