//! What waits to be written to one connection, and in which order.
//!
//! Small messages and signals go first, all in one write. Large ones take turns, a chunk at a time, so that a
//! ping or a small call waits for one batch at most, and a modest reply not for a huge one.

use std::collections::VecDeque;

use crate::frame::{self, CHUNK_BYTES, CallId, Kind, MAX_QUEUED_BYTES, Refusal};
use crate::payload::Payload;

/// The bytes of large messages in one write.
const BATCH_BYTES: usize = 3 * CHUNK_BYTES;

#[derive(Default)]
pub(crate) struct Outbox {
    small: Vec<u8>,
    large: VecDeque<Large>,
    large_bytes: usize,
}

struct Large {
    kind: Kind,
    call: CallId,
    /// What has been sent still counts against the limit, since the other end holds it.
    len: usize,
    unsent: Payload,
}

impl Outbox {
    pub(crate) fn is_empty(&self) -> bool {
        self.small.is_empty() && self.large.is_empty()
    }

    /// Whether the other end provokes signals without reading them.
    pub(crate) fn is_flooded(&self) -> bool {
        self.small.len() > MAX_QUEUED_BYTES + (1 << 20)
    }

    pub(crate) fn signal(&mut self, kind: Kind, call: CallId) {
        self.signal_with(kind, call, &[]);
    }

    pub(crate) fn signal_with(&mut self, kind: Kind, call: CallId, body: &[u8]) {
        frame::write(&mut self.small, kind, call, body);
    }

    /// Queues a request or a reply.
    pub(crate) fn message(&mut self, kind: Kind, call: CallId, body: Payload) -> Result<(), Refusal> {
        if self.small.len() + self.large_bytes + body.len() > MAX_QUEUED_BYTES {
            return Err(Refusal::Overloaded);
        }
        if body.len() <= CHUNK_BYTES {
            frame::write(&mut self.small, kind, call, &body.join());
        } else {
            self.large_bytes += body.len();
            self.large.push_back(Large { kind, call, len: body.len(), unsent: body });
        }
        Ok(())
    }

    /// Forgets the rest of a large message, and says whether there was any.
    pub(crate) fn withdraw(&mut self, kind: Kind, call: CallId) -> bool {
        let place = self.large.iter().position(|large| (large.kind, large.call) == (kind, call));
        let large = place.and_then(|place| self.large.remove(place));
        large.inspect(|large| self.large_bytes -= large.len).is_some()
    }

    pub(crate) fn next_batch(&mut self) -> Vec<u8> {
        let mut batch = std::mem::take(&mut self.small);
        let full = batch.len() + BATCH_BYTES;
        batch.reserve(frame::framed_len(self.large_bytes.min(BATCH_BYTES)));
        while batch.len() < full
            && let Some(mut large) = self.large.pop_front()
        {
            if let Some(chunk) = large.unsent.pop_part() {
                let part = if large.kind == Kind::Request { Kind::RequestPart } else { Kind::ReplyPart };
                frame::write(&mut batch, part, large.call, &chunk);
                self.large.push_back(large);
            } else {
                self.large_bytes -= large.len;
                frame::write(&mut batch, large.kind, large.call, &large.unsent.join());
            }
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Parser;

    #[test]
    fn smaller_messages_overtake_and_all_arrive_whole() {
        let body = |len: usize| (0..len).map(|i| (i % 251) as u8).collect::<Vec<_>>();
        let body = |len| Payload::of(&body(len));
        let (mut outbox, mut parser, mut arrived) = (Outbox::default(), Parser::default(), Vec::new());
        outbox.message(Kind::Request, CallId(1), body(1_000_000)).unwrap();
        parser.feed(&outbox.next_batch(), &mut arrived).unwrap();
        outbox.message(Kind::Reply, CallId(1), body(50_000)).unwrap();
        outbox.message(Kind::Request, CallId(2), body(10)).unwrap();
        while !outbox.is_empty() {
            parser.feed(&outbox.next_batch(), &mut arrived).unwrap();
        }
        let bodies: Vec<_> = arrived.into_iter().map(|message| message.body).collect();
        assert!(bodies == [body(10), body(50_000), body(1_000_000)]);
        assert_eq!(outbox.large_bytes, 0);
    }
}
