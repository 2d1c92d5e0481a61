//! The task that moves one connection's bytes, and watches it for silence and idleness.
//!
//! It always reads, also when it cannot write, so two peers that flood each other do not deadlock. Writing from
//! this task and not from the caller's lets everything queued in one turn of the runtime share a system call.

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use host::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};

use crate::Net;
use crate::backlog::EachTick;
use crate::connection::{Connection, Ticks};
use crate::frame::{CHUNK_BYTES, Kind, Message, Parser, framed_len, read_load};
use crate::link::Link;

/// Silence is counted in the host's ticks and not by the clock, so that a pause of this process counts as one.
const DEAD_TICKS: u32 = 6;
/// The same, while this peer's own link is full.
const DEAD_TICKS_OF_A_FULL_LINK: u32 = 60;
/// A dial costs as much as dozens of calls, and a connection at rest only a little memory.
const IDLE: Duration = Duration::from_secs(600);
/// Reads or writes in a row, before other connections get their turn.
const TURN: usize = 8;

pub(crate) struct Driver<'a> {
    net: &'a Net,
    link: &'a Arc<Link>,
    connection: &'a Arc<Connection>,
    stream: Box<dyn Stream>,
    parser: Parser,
    batch: Vec<u8>,
    written: usize,
    silent_ticks: u32,
    said_alive: EachTick,
    awaits_handlers: bool,
}

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        self.net.0.open.fetch_sub(1, Relaxed);
    }
}

impl<'a> Driver<'a> {
    pub(crate) fn new(
        net: &'a Net,
        link: &'a Arc<Link>,
        connection: &'a Arc<Connection>,
        stream: Box<dyn Stream>,
    ) -> Self {
        net.0.open.fetch_add(1, Relaxed);
        let parser = Parser::default();
        Self {
            net,
            link,
            connection,
            stream,
            parser,
            batch: Vec::new(),
            written: 0,
            silent_ticks: 0,
            said_alive: EachTick::default(),
            awaits_handlers: false,
        }
    }

    pub(crate) async fn run(mut self) -> io::Result<()> {
        let (mut idle, mut used) = (pin!(sleep(IDLE)), Instant::now());
        std::future::poll_fn(|context| {
            // A quick handler's reply should share a write with the answer to the ping that came with its request.
            let has_waited = std::mem::take(&mut self.awaits_handlers);
            if self.read(context)? && !has_waited {
                self.awaits_handlers = true;
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let ticks = self.connection.poll_ticks(context);
            if ticks != Ticks::Unwatched {
                used = Instant::now();
            }
            if ticks == Ticks::Wanted {
                self.silent_ticks = 0;
                self.net.0.watched.add(self.connection.clone());
            } else if ticks == Ticks::Due {
                self.tick()?;
            }
            while idle.as_mut().poll(context).is_ready() {
                if used.elapsed() >= IDLE {
                    self.link.retire(self.net, self.connection);
                    used = Instant::now();
                }
                idle.as_mut().reset(used + IDLE);
            }
            if self.connection.is_closed() { Poll::Ready(Ok(())) } else { self.write(context) }
        })
        .await
    }

    /// Says whether a handler has been left to run.
    fn read(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let (mut messages, mut is_asked) = (Vec::new(), false);
        let has_read_all = self.take_in(context, &mut messages);
        // Each part counts at once, since its sender may freeze before the last.
        for account in std::mem::take(&mut self.parser.progressed)
            .into_iter()
            .filter_map(|call| self.connection.note_part(call))
        {
            self.net.with_ledger_of(account, |ledger| ledger.called += framed_len(CHUNK_BYTES) as u64);
        }
        // In a backlog, a request may be followed by word that nobody wants it any more.
        let at_once = matches!(has_read_all, Ok(true)) && messages.iter().all(|it| it.kind != Kind::Cancel);
        for message in messages {
            match message.kind {
                Kind::Goodbye => self.link.retire(self.net, self.connection),
                Kind::Pong if self.link.uses(self.connection) => {
                    self.link.answered(self.net, read_load(message.body.start()));
                }
                _ => {}
            }
            is_asked |= self.connection.receive(self.net, message, at_once).map_err(io::Error::other)?;
        }
        if !has_read_all? {
            context.waker().wake_by_ref();
        }
        Ok(is_asked)
    }

    /// Says whether it has read all that has come.
    fn take_in(&mut self, context: &mut Context<'_>, messages: &mut Vec<Message>) -> io::Result<bool> {
        // On the stack, so that a connection at rest holds no buffer.
        let mut space = [MaybeUninit::uninit(); 16 << 10];
        for turn in 0..TURN {
            let mut buffer = ReadBuf::uninit(&mut space);
            if Pin::new(&mut self.stream).poll_read(context, &mut buffer)?.is_pending() {
                return Ok(true);
            }
            if buffer.filled().is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if turn == 0 {
                self.silent_ticks = 0;
                self.link.heard(self.net);
            }
            self.net.0.bytes_received.fetch_add(buffer.filled().len() as u64, Relaxed);
            if buffer.filled().len() > CHUNK_BYTES / 2 {
                self.net.note_bulk(self.link.peer);
                if self.said_alive.is_due() {
                    self.connection.say_alive();
                }
            }
            self.parser.feed(buffer.filled(), messages).map_err(io::Error::other)?;
        }
        Ok(false)
    }

    /// Ready once the connection has ended in good order.
    fn write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        for _ in 0..TURN {
            if self.written == self.batch.len() {
                (self.batch, self.written) = (Vec::new(), 0);
                ready!(Pin::new(&mut self.stream).poll_flush(context))?;
                let Some(batch) = ready!(self.connection.poll_batch(context)) else {
                    return Poll::Ready(Ok(()));
                };
                self.net.0.bytes_sent.fetch_add(batch.len() as u64, Relaxed);
                self.batch = batch;
            }
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.batch[self.written..]))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written => self.written += written,
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Something is under way.
    fn tick(&mut self) -> io::Result<()> {
        let borne = match self.net.is_link_full() {
            true => host::TICK * DEAD_TICKS_OF_A_FULL_LINK,
            false => self.net.stretched(host::TICK * DEAD_TICKS),
        };
        if host::TICK * self.silent_ticks >= borne {
            return Err(ErrorKind::TimedOut.into());
        } else if self.silent_ticks > 0 && !self.link.uses(self.connection) {
            self.connection.ping();
        } else if self.silent_ticks > 0 {
            self.link.ping(self.net, Duration::ZERO);
        }
        self.silent_ticks += 1;
        Ok(())
    }
}
