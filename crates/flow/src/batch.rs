//! When the items that wait for one destination leave together.
//!
//! An item that finds the way clear leaves at once, so a quiet system pays nothing. Otherwise it joins the next batch,
//! which leaves by the [`Timetable`] once the last has been answered. So the busier or slower the destination, the more
//! share a message. A batch that is full, or has waited long, leaves anyway.

use std::time::{Duration, Instant};

use crate::Timetable;

#[derive(Clone, Copy, Debug)]
pub struct Batching {
    /// The weight at which a batch is full.
    pub size: usize,
    /// Of the [`Timetable`]. It bounds the messages that a quick destination gets from a busy sender.
    pub period: Duration,
    /// The longest that a batch waits for the answers to earlier ones.
    pub delay: Duration,
}

pub struct Batcher<T> {
    limits: Batching,
    items: Vec<T>,
    weight: usize,
    /// When the oldest of `items` came, and when it may leave.
    waiting: Option<(Instant, Instant)>,
    timetable: Timetable,
    in_flight: usize,
}

impl<T> Batcher<T> {
    pub fn new(limits: Batching, timetable: Timetable) -> Self {
        Batcher { limits, items: Vec::new(), weight: 0, waiting: None, timetable, in_flight: 0 }
    }

    pub fn set_delay(&mut self, delay: Duration) {
        self.limits.delay = delay;
    }

    /// Returns a batch that must leave now: a full one, or the item alone if it is that heavy by itself.
    pub fn push(&mut self, item: T, weight: usize, now: Instant) -> Option<Vec<T>> {
        if weight >= self.limits.size {
            self.in_flight += 1;
            return Some(vec![item]);
        }
        self.items.push(item);
        self.weight += weight;
        // Waiting behind a batch in flight is how a quiet sender finds out that it has become busy.
        let departure = if self.in_flight > 0 { Timetable::next } else { Timetable::departure };
        self.waiting.get_or_insert_with(|| (now, departure(&self.timetable, now)));
        (self.weight >= self.limits.size).then(|| self.take(now))
    }

    /// When the items that wait should leave, if any wait and nothing happens meanwhile.
    pub fn due(&self) -> Option<Instant> {
        let (since, departure) = self.waiting?;
        Some(if self.in_flight > 0 { since + self.limits.delay } else { departure })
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
        (self.weight, self.waiting) = (0, None);
        self.timetable.left(self.items.len(), now);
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
        let limits = Batching { size: 100, period: ms(10), delay: ms(50) };
        let mut batcher = Batcher::new(limits, Timetable::new(limits.period, epoch, ms(0)));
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
        assert_eq!(play([(0, 1), (3, 1), (15, 1), (400, 1)], 2), [(0, 1), (3, 1), (15, 1), (400, 1)]);
    }

    #[test]
    fn a_stream_leaves_once_in_a_period_a_round_trip_or_a_delay() {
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
