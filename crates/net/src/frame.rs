//! The wire format after the handshake, and a parser that takes it in pieces of any size.
//!
//! A frame is a kind (1 byte), a length (2), a call's number (4), and that many bytes; all little-endian. A
//! message is any number of `Part` frames and a closing one, and the frames of different messages interleave.
//! Memory is taken only for bytes that have arrived, never on the word of a length.

use std::collections::BTreeMap;
use std::time::Duration;

use flow::Load;
use host::Account;

use crate::Request;
use crate::payload::Payload;

pub const MAX_MESSAGE_BYTES: usize = 96 << 20;
/// For one connection and direction: the most that may be queued, and so the most that may be half received.
pub(crate) const MAX_QUEUED_BYTES: usize = 128 << 20;
/// For one connection and direction.
pub(crate) const MAX_CALLS: usize = 8192;
const HEADER_BYTES: usize = 7;
/// A full frame fills one TLS record.
pub(crate) const CHUNK_BYTES: usize = (16 << 10) - HEADER_BYTES;

pub(crate) fn framed_len(message: usize) -> usize {
    message + message.div_ceil(CHUNK_BYTES).max(1) * HEADER_BYTES
}

/// Of the frame that follows a message's parts.
pub(crate) fn closing_len(message: usize) -> usize {
    framed_len(message - message.saturating_sub(1) / CHUNK_BYTES * CHUNK_BYTES)
}

/// Chosen by the caller. Each direction has its own numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(pub u32);

/// A hash (FNV-1a) of a request's name, which says who handles it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Method(pub [u8; 4]);

impl Method {
    pub(crate) fn of<R: Request>() -> Self {
        Self::named(R::NAME)
    }

    pub(crate) fn named(name: &str) -> Self {
        let step = |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
        Self(name.bytes().fold(0x811c_9dc5, step).to_le_bytes())
    }
}

/// What leads a request's message.
pub(crate) struct Head(pub Method, pub Account);

impl Head {
    pub(crate) const BYTES: usize = 16;

    pub(crate) fn to_bytes(&self) -> [u8; Head::BYTES] {
        let (Head(Method(method), Account { query, round }), mut bytes) = (self, [0; Head::BYTES]);
        bytes[..4].copy_from_slice(method);
        bytes[4..12].copy_from_slice(&query.to_le_bytes());
        bytes[12..].copy_from_slice(&round.to_le_bytes());
        bytes
    }

    pub(crate) fn read(message: &[u8]) -> Option<Head> {
        let (&method, rest) = message.split_first_chunk()?;
        let (&query, rest) = rest.split_first_chunk()?;
        let (query, round) = (u64::from_le_bytes(query), u32::from_le_bytes(*rest.first_chunk()?));
        Some(Head(Method(method), Account { query, round }))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    NotServed,
    Overloaded,
    TooLarge,
    Garbled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Request,
    RequestPart,
    Reply,
    ReplyPart,
    /// From the caller: it wants no reply, and any parts of the request are void.
    Cancel,
    /// In place of a reply, or of the rest of one.
    Refuse(Refusal),
    Ping,
    /// Carries the sender's [`Load`].
    Pong,
    /// The sender has no calls left here, and starts no more. When both have said so, both close.
    Goodbye,
    /// Says only that the sender is there, when a ping may be stuck behind what it has yet to read.
    Alive,
}

/// Two bytes for each part. Times are in milliseconds. The fifth is 0 unless the peer is refilling, and then 1 unless it names
/// a day. The sixth is 0 unless it names one. Versions before 5 neither write nor read that.
pub(crate) fn write_load(
    Load { short, long, disk, lag, is_refilling, whole_from_day, mirrored_from_day }: Load,
) -> [[u8; 2]; 6] {
    let [short, long, disk, lag] =
        [short, long, disk, lag].map(|time| u16::try_from(time.as_millis()).unwrap_or(u16::MAX));
    let refill = if is_refilling { whole_from_day.map_or(1, |day| day.max(2)) } else { 0 };
    [short, long, disk, lag, refill, mirrored_from_day.map_or(0, |day| day.max(1))].map(u16::to_le_bytes)
}

pub(crate) fn read_load(bytes: &[u8]) -> Load {
    let part = |place: usize| bytes.as_chunks().0.get(place).map_or(0, |&part| u16::from_le_bytes(part));
    let [short, long, disk, lag] = std::array::from_fn(|place| Duration::from_millis(part(place).into()));
    Load {
        short,
        long,
        disk,
        lag,
        is_refilling: part(4) != 0,
        whole_from_day: Some(part(4)).filter(|&day| day > 1),
        mirrored_from_day: Some(part(5)).filter(|&day| day > 0),
    }
}

/// A kind's place here is its byte on the wire.
const KINDS: [Kind; 13] = [
    Kind::Request,
    Kind::RequestPart,
    Kind::Reply,
    Kind::ReplyPart,
    Kind::Cancel,
    Kind::Refuse(Refusal::NotServed),
    Kind::Refuse(Refusal::Overloaded),
    Kind::Refuse(Refusal::TooLarge),
    Kind::Refuse(Refusal::Garbled),
    Kind::Ping,
    Kind::Pong,
    Kind::Goodbye,
    Kind::Alive,
];

pub(crate) fn write(out: &mut Vec<u8>, kind: Kind, call: CallId, body: &[u8]) {
    assert!(body.len() <= CHUNK_BYTES);
    out.reserve(HEADER_BYTES + body.len());
    out.push(KINDS.iter().position(|&known| known == kind).expect("every kind is listed") as u8);
    out.extend((body.len() as u16).to_le_bytes());
    out.extend(call.0.to_le_bytes());
    out.extend_from_slice(body);
}

/// A whole message or signal: never a part.
#[derive(Debug, PartialEq)]
pub(crate) struct Message {
    pub kind: Kind,
    pub call: CallId,
    pub body: Payload,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum ProtocolError {
    #[error("unknown kind of frame")]
    UnknownKind,
    #[error("more was sent than the protocol allows")]
    Excess,
}

#[derive(Default)]
pub(crate) struct Parser {
    /// The start of a frame whose end has not arrived.
    torn: Vec<u8>,
    requests: Unfinished,
    replies: Unfinished,
    /// The calls of whose replies a part has come, for the reader to take.
    pub(crate) progressed: Vec<CallId>,
}

#[derive(Default)]
struct Unfinished {
    bodies: BTreeMap<CallId, Payload>,
    bytes: usize,
}

impl Unfinished {
    fn add(&mut self, call: CallId, part: &[u8]) -> Result<(), ProtocolError> {
        let body = self.bodies.entry(call).or_default();
        body.extend(part);
        self.bytes += part.len();
        let within = body.len() <= MAX_MESSAGE_BYTES && self.bodies.len() <= MAX_CALLS;
        within.then_some(()).ok_or(ProtocolError::Excess)
    }

    fn finish(&mut self, call: CallId, last: &[u8]) -> Payload {
        let mut body = self.bodies.remove(&call).unwrap_or_default();
        self.bytes -= body.len();
        body.extend(last);
        body
    }
}

fn frame_len(bytes: &[u8]) -> usize {
    HEADER_BYTES + bytes.get(1..3).map_or(0, |len| usize::from(u16::from_le_bytes([len[0], len[1]])))
}

impl Parser {
    pub(crate) fn feed(&mut self, mut bytes: &[u8], out: &mut Vec<Message>) -> Result<(), ProtocolError> {
        while !bytes.is_empty() {
            if self.torn.is_empty()
                && let Some(frame) = bytes.split_off(..frame_len(bytes))
            {
                self.take(frame, out)?;
                continue;
            }
            let (more, rest) = bytes.split_at(bytes.len().min(frame_len(&self.torn) - self.torn.len()));
            self.torn.extend_from_slice(more);
            bytes = rest;
            if self.torn.len() == frame_len(&self.torn) {
                let frame = std::mem::take(&mut self.torn);
                self.take(&frame, out)?;
            }
        }
        Ok(())
    }

    fn take(&mut self, frame: &[u8], out: &mut Vec<Message>) -> Result<(), ProtocolError> {
        let (&[kind, _, _, call @ ..], body) =
            frame.split_first_chunk::<HEADER_BYTES>().expect("a whole frame");
        let kind = *KINDS.get(usize::from(kind)).ok_or(ProtocolError::UnknownKind)?;
        let call = CallId(u32::from_le_bytes(call));
        let mut deliver = |body| out.push(Message { kind, call, body });
        match kind {
            Kind::RequestPart => self.requests.add(call, body)?,
            Kind::ReplyPart => {
                self.replies.add(call, body)?;
                self.progressed.push(call);
            }
            Kind::Request | Kind::Cancel => deliver(self.requests.finish(call, body)),
            Kind::Reply | Kind::Refuse(_) => deliver(self.replies.finish(call, body)),
            Kind::Ping | Kind::Pong | Kind::Goodbye | Kind::Alive => deliver(Payload::of(body)),
        }
        (self.requests.bytes + self.replies.bytes <= MAX_QUEUED_BYTES)
            .then_some(())
            .ok_or(ProtocolError::Excess)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn noise_gives_the_same_outcome_however_it_is_cut(
            noise in prop::collection::vec(prop_oneof![8 => Just(0), 3 => 0..13u8], 0..600),
            cut in 1..40usize,
        ) {
            let (mut whole, mut pieces) = (Vec::new(), Vec::new());
            let outcome = Parser::default().feed(&noise, &mut whole);
            let mut parser = Parser::default();
            prop_assert_eq!(noise.chunks(cut).try_for_each(|piece| parser.feed(piece, &mut pieces)), outcome);
            prop_assert_eq!(whole, pieces);
        }
    }

    #[test]
    fn a_message_that_never_ends_is_refused() {
        let mut frame = Vec::new();
        write(&mut frame, Kind::RequestPart, CallId(1), &[0; CHUNK_BYTES]);
        let mut parser = Parser::default();
        let taken = (0..10_000).take_while(|_| parser.feed(&frame, &mut Vec::new()).is_ok()).count();
        assert_eq!(taken, MAX_MESSAGE_BYTES / CHUNK_BYTES);
    }
}
