//! The open connections of one port, and which of them is closed when there are too many.
//!
//! A limit that makes newcomers wait lets whoever came first, and then does nothing, shut everyone else out. So a
//! newcomer is always let in, and the connection that has kept the peer waiting longest is closed instead. Likewise
//! when unfinished requests fill too many buffers, or unread answers too much memory. A slow client is left alone
//! for as long as nobody needs what it holds.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use host::{Memory, Stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;

use crate::pace::Pace;
use crate::{FREE_BYTES, arrival};

const MAX_CONNECTIONS: usize = 2048;
/// While more than this many have shown no token, it is one of them that is closed.
const MAX_STRANGERS: usize = MAX_CONNECTIONS / 4;
/// For TLS handshakes, HTTP heads and PostgreSQL messages, beyond what each connection has free.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// How fast a client must read while memory is short.
pub const ANSWER_BYTES_PER_SECOND: usize = 4 << 20;
const RECHECK: Duration = Duration::from_millis(500);
/// The client that took the last descriptor has this long to send its request.
const NEW_FOR: Duration = Duration::from_secs(1);
/// A client that has sent nothing for so long after connecting, or after an answer, is not about to.
const QUIET: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Connections {
    table: Arc<Mutex<Table>>,
    memory: Memory,
    seen_out: CancellationToken,
}

#[derive(Default)]
struct Table {
    open: BTreeMap<u64, Entry>,
    /// The excess of those that have been told to close. They keep their buffers until they next run.
    leaving: BTreeMap<u64, usize>,
    opened: u64,
    /// The port is closed, and the process about to end.
    is_closing: bool,
}

#[derive(Clone)]
struct Entry {
    opened: Instant,
    stage: Stage,
    since: Instant,
    /// See [`Connection::arrival`].
    arrival: Instant,
    changed: Option<Instant>,
    has_token: bool,
    /// Some of an answer waits for the client to read on.
    is_blocked: bool,
    buffered: usize,
    close: CancellationToken,
}

impl Entry {
    fn excess(&self) -> usize {
        self.buffered.saturating_sub(FREE_BYTES)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Until a request has been read.
    Waiting,
    /// What arrives is a body, which has a budget of its own.
    Receiving,
    /// The client waits for the peer. Queries and appends are admitted under limits, which leave places over.
    Working,
}

impl Connections {
    pub fn new(memory: Memory) -> Self {
        Self { table: Arc::default(), memory, seen_out: CancellationToken::new() }
    }

    pub fn open(&self) -> Connection {
        let (mut table, close) = (self.table.lock(), CancellationToken::new());
        let (id, since) = (table.opened, Instant::now());
        let entry = Entry {
            opened: since,
            stage: Stage::Waiting,
            since,
            arrival: since,
            changed: None,
            has_token: false,
            is_blocked: false,
            buffered: 0,
            close: close.clone(),
        };
        table.opened += 1;
        table.open.insert(id, entry);
        if table.open.len() > MAX_CONNECTIONS {
            table.close_stalest();
        }
        Connection(Arc::new(Registration { id, close, all: self.clone() }))
    }

    /// Waits until no client is in the middle of a request or of an answer, and then lets the idle ones be told.
    pub async fn see_out(&self) {
        self.table.lock().is_closing = true;
        let is_idle =
            |it: &Entry| it.stage == Stage::Waiting && !it.is_blocked && it.since.elapsed() >= QUIET;
        while !self.table.lock().open.values().all(is_idle) {
            sleep(QUIET / 4).await;
        }
        self.seen_out.cancel();
        sleep(QUIET / 4).await;
    }
}

/// Frees descriptors, for the peer's files too. Of the connections that these ports are waiting for it closes an
/// eighth, strangers first.
pub fn make_way(ports: [&Connections; 2]) {
    let can_go = |entry: &&Entry| match entry.stage {
        Stage::Waiting => true,
        Stage::Receiving => !entry.has_token,
        Stage::Working => false,
    };
    let mut waiting = Vec::new();
    for port in ports {
        let table = port.table.lock();
        waiting.extend(table.open.values().filter(can_go).cloned());
    }
    waiting.sort_by_key(|entry| (entry.has_token, entry.since));
    waiting.truncate(waiting.len().div_ceil(8));
    waiting.iter().filter(|entry| entry.opened.elapsed() >= NEW_FOR).for_each(|entry| entry.close.cancel());
}

impl Table {
    fn close_stalest(&mut self) {
        let spare_tokens = self.open.values().filter(|entry| !entry.has_token).count() > MAX_STRANGERS;
        self.close_first_by(|entry| {
            (entry.stage == Stage::Working, spare_tokens && entry.has_token, entry.since)
        });
    }

    fn trim_buffers(&mut self, reader: u64) {
        // In a burst, all the others read before those run. Only the reader's own buffer is freed at once.
        if self.leaving.values().sum::<usize>() > MAX_BUFFERED_BYTES
            && self.open.get(&reader).is_some_and(|entry| !entry.has_token)
        {
            return self.close(reader);
        }
        while self.open.values().map(Entry::excess).sum::<usize>() > MAX_BUFFERED_BYTES {
            self.close_first_by(|entry| {
                (entry.excess() == 0, entry.stage == Stage::Working, Reverse(entry.excess()))
            });
        }
    }

    fn close_first_by<K: Ord>(&mut self, order: impl Fn(&Entry) -> K) {
        if let Some((&id, _)) = self.open.iter().min_by_key(|(_, entry)| order(entry)) {
            self.close(id);
        }
    }

    fn close(&mut self, id: u64) {
        if let Some(entry) = self.open.remove(&id) {
            self.leaving.insert(id, entry.excess());
            entry.close.cancel();
        }
    }
}

/// One client's place. It is given up when the last clone is dropped.
#[derive(Clone)]
pub struct Connection(Arc<Registration>);

struct Registration {
    id: u64,
    close: CancellationToken,
    all: Connections,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut table = self.all.table.lock();
        table.open.remove(&self.id);
        table.leaving.remove(&self.id);
    }
}

impl Connection {
    /// Runs `work` until it ends, or the connection has to make way.
    pub async fn serve(self, work: impl Future<Output = ()>) {
        if self.0.close.run_until_cancelled(work).await.is_none() {
            tracing::debug!("a client's connection was closed to make way for others");
        }
    }

    pub fn enter(&self, stage: Stage) {
        self.update(|entry| (entry.stage, entry.since) = (stage, Instant::now()));
    }

    /// What has been read so far, and what is kept because of it, takes no more room than this.
    pub fn keeps(&self, bytes: usize) {
        let before = self.update(|entry| std::mem::replace(&mut entry.buffered, bytes));
        if before < Some(bytes) && bytes > FREE_BYTES {
            self.0.all.table.lock().trim_buffers(self.0.id);
        }
    }

    /// Whether the client should take its next request to another peer.
    pub fn is_last_request(&self) -> bool {
        self.0.all.table.lock().is_closing
    }

    /// Returns just before the process ends.
    pub fn seen_out(&self) -> impl Future<Output = ()> + use<> {
        self.0.all.seen_out.clone().cancelled_owned()
    }

    pub fn showed_token(&self) {
        self.update(|entry| entry.has_token = true);
    }

    pub fn has_token(&self) -> bool {
        self.update(|entry| entry.has_token).unwrap_or_default()
    }

    /// The stream of this socket, with what is read from it counted and dated. This goes below TLS, which has buffers of its own.
    pub fn count_reads<S: Stream>(&self, socket: RawFd, stream: S) -> impl Stream + use<S> {
        let connection = self.clone();
        InspectReader::new(stream, move |bytes| connection.note_read(bytes.len(), arrival::last_on(socket)))
    }

    /// By when the request that has just been read had reached this machine, or the end of the last change if that is later.
    pub fn arrival(&self) -> Instant {
        let arrival = |entry: &mut Entry| entry.changed.map_or(entry.arrival, |it| it.max(entry.arrival));
        self.update(arrival).unwrap_or_else(Instant::now)
    }

    /// A request may have changed something. Those that were sent together with it are meant to come after that.
    pub fn note_change(&self) {
        self.update(|entry| entry.changed = Some(Instant::now()));
    }

    /// The same stream, which fails if the client reads too slowly while memory is short.
    pub fn watch(&self, stream: Box<dyn Stream>) -> Box<dyn Stream> {
        let pace = Pace::new(ANSWER_BYTES_PER_SECOND);
        Box::new(Watched { stream, connection: self.clone(), pace, blocked: None })
    }

    fn update<T>(&self, change: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        self.0.all.table.lock().open.get_mut(&self.0.id).map(change)
    }

    fn note_read(&self, bytes: usize, arrival: Instant) {
        let buffered = self.update(|entry| {
            entry.arrival = arrival;
            entry.buffered += if entry.stage == Stage::Receiving { 0 } else { bytes };
            entry.buffered
        });
        if buffered > Some(FREE_BYTES) {
            self.0.all.table.lock().trim_buffers(self.0.id);
        }
    }

    /// Returns once `slack` has passed and memory is short.
    pub async fn until_overdue(&self, slack: Duration) {
        if !slack.is_zero() {
            sleep(slack).await;
        }
        while !self.is_memory_short() {
            sleep(RECHECK).await;
        }
    }

    /// Whether a large append or query might find no room.
    fn is_memory_short(&self) -> bool {
        let usage = self.0.all.memory.usage();
        usage.in_use.saturating_sub(usage.cached) > usage.budget / 3
    }
}

struct Watched {
    stream: Box<dyn Stream>,
    connection: Connection,
    pace: Pace,
    /// Since when the client has taken nothing, and when to look at it again.
    blocked: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Watched {
    fn pace_write(&mut self, cx: &mut Context, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if written.is_pending() != self.blocked.is_some() {
            self.connection.update(|entry| entry.is_blocked = written.is_pending());
        }
        if let Poll::Ready(written) = written {
            let waited = self.blocked.take().map_or(Duration::ZERO, |(since, _)| since.elapsed());
            return Poll::Ready(written.inspect(|&bytes| self.pace.record(waited, bytes)));
        }
        let (_, timer) =
            self.blocked.get_or_insert_with(|| (Instant::now(), Box::pin(sleep(self.pace.slack()))));
        loop {
            ready!(timer.as_mut().poll(cx));
            if self.connection.is_memory_short() {
                return Poll::Ready(Err(io::Error::other(
                    "the client reads too slowly, and memory is short",
                )));
            }
            timer.as_mut().reset(Instant::now() + RECHECK);
        }
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(cx, bytes);
        self.pace_write(cx, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        self.pace_write(cx, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(cx).map_ok(|()| 0);
        self.pace_write(cx, flushed).map_ok(drop)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_closed(connection: &Connection) -> bool {
        connection.0.close.is_cancelled()
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_make_way_first_then_the_idle_and_never_one_that_is_worked_for() {
        let all = Connections::new(Memory::unlimited());
        let with_token = || Some(all.open()).inspect(Connection::showed_token).unwrap();
        let (working, idle) = (with_token(), with_token());
        working.enter(Stage::Working);
        let strangers: Vec<_> = (0..MAX_CONNECTIONS).map(|_| all.open()).collect();
        assert!(is_closed(&strangers[0]) && !is_closed(&idle));
        let _others: Vec<_> = (0..MAX_CONNECTIONS).map(|_| with_token()).collect();
        assert!(is_closed(&idle) && !is_closed(&working));
    }

    #[tokio::test]
    async fn a_burst_of_long_heads_leaves_a_bounded_number_of_buffers() {
        const HEAD: usize = FREE_BYTES + (100 << 10);
        let all = Connections::new(Memory::unlimited());
        let burst = (0..MAX_CONNECTIONS).map(|_| all.open()).inspect(|connection| connection.keeps(HEAD));
        // The others have been told to close in their own turns, and are dropped at once.
        let holding = Vec::from_iter(burst.filter(|connection| !is_closed(connection)));
        assert!(holding.len() <= 2 * MAX_BUFFERED_BYTES / (HEAD - FREE_BYTES) + 1);
    }
}
