//! A listener's socket. A sender is checked before any of its bytes are looked at.
//!
//! When the queue is full, datagrams are dropped and counted. A TCP sender is made to wait instead.
//!
//! A listener that is stopped first reads what the kernel holds for it. It closes its own half of each connection, which
//! tells the sender to keep further messages, and reads on until the sender has closed too or fallen silent. The queue
//! closes when the last of these tasks ends.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use peer::Peer;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::closing::{Closing, LONGEST_GOODBYE};
use crate::counters::{Counters, Loss};
use crate::dating::time_of;
use crate::duplicates::Duplicates;
use crate::framing::{self, Frame, Opening};
use crate::parse::{Arrival, Exporters, Parser};
use crate::queue::Queue;
use crate::record::{Content, Record};
use crate::saved::ExportersFile;
use crate::trail::Trail;
use crate::wraps::SavedWraps;
use crate::{Listener, Protocol};

const LARGEST_DATAGRAM: usize = 1 << 16;
/// Exporters send in bursts. Linux grants no more than `net.core.rmem_max`.
const SOCKET_BYTES: usize = 4 << 20;
const MAX_CONNECTIONS: usize = 256;
/// A sender that has vanished must not keep its connection's place for hours.
const PROBE_AFTER: Duration = Duration::from_secs(60);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);
/// A listener that is stopping closes a socket once that has been silent for so long.
const LAST_WAIT_ON_A_PORT: Duration = Duration::from_millis(2);
const LAST_WAIT_ON_A_CONNECTION: Duration = Duration::from_secs(1);

struct Receiver {
    listener: Listener,
    queue: Queue,
    counters: Arc<Counters>,
    peer: Peer,
    wraps: Option<Arc<SavedWraps>>,
    stopping: CancellationToken,
    _is_open: Option<TaskTrackerToken>,
    /// When it noticed that it is stopping.
    stopped: OnceLock<Instant>,
}

/// Opens the socket, and leaves the reading of it to `runtime`. Only a listener for NetFlow has `exporters`.
pub fn start(
    listener: Listener,
    exporters: Option<(ExportersFile, Exporters, Arc<SavedWraps>)>,
    trail: Arc<Trail>,
    queue: Queue,
    peer: Peer,
    closing: &Closing,
    runtime: &Handle,
) -> io::Result<Arc<Counters>> {
    let (_inside, address, protocol) = (runtime.enter(), listener.listen, listener.protocol);
    let (exporters, wraps) = exporters.map(|(file, exporters, wraps)| ((file, exporters), wraps)).unzip();
    let (stopping, _is_open) = closing.signal_for(protocol);
    let receiver = |inode| {
        let counters = Arc::new(Counters::new(protocol, address, inode, trail));
        Receiver { listener, queue, counters, peer, wraps, stopping, _is_open, stopped: OnceLock::new() }
    };
    if protocol == Protocol::SyslogTcp {
        let socket = std::net::TcpListener::bind(address)?;
        socket.set_nonblocking(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))?;
        let receiver = Arc::new(receiver(None));
        runtime.spawn(host::vital(receiver.clone().connections(TcpListener::from_std(socket)?)));
        return Ok(receiver.counters.clone());
    }
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BYTES)?;
    let inode = std::fs::metadata(format!("/proc/self/fd/{}", socket.as_raw_fd())).map(|file| file.ino());
    let receiver = receiver(inode.ok());
    let counters = receiver.counters.clone();
    runtime.spawn(host::vital(receiver.datagrams(UdpSocket::from_std(socket)?, exporters)));
    Ok(counters)
}

impl Receiver {
    async fn datagrams(self, socket: UdpSocket, exporters: Option<(ExportersFile, Exporters)>) {
        let ((mut file, exporters), mut buffer) = (exporters.unzip(), vec![0; LARGEST_DATAGRAM]);
        let mut parser = exporters.map_or_else(|| Parser::new(self.listener.protocol), Parser::Netflow);
        let mut duplicates = Duplicates::new(self.counters.trail.clone());
        if let Some(wraps) = &self.wraps {
            let mut settled = pin!(wraps.settle());
            tokio::select! {
                biased;
                () = &mut settled => {}
                _ = socket.readable() => {
                    let came = Instant::now();
                    settled.await;
                    self.queue.note_held_since(came);
                }
            }
        }
        let mut tick = pin!(sleep_until(self.peer.host().next_tick()));
        loop {
            if let (Some(file), Parser::Netflow(exporters)) = (&mut file, &mut parser) {
                file.save_if_due(exporters, self.counters.started.elapsed());
            }
            let arrived = tokio::select! {
                biased;
                () = &mut tick, if file.is_some() => {
                    tick.as_mut().reset(self.peer.host().next_tick());
                    continue;
                }
                arrived = self.unless_stopped(LAST_WAIT_ON_A_PORT, socket.recv_from(&mut buffer)) => arrived,
            };
            let Some(arrived) = arrived else { break };
            if self.stopping.is_cancelled() {
                // A socket that is connected to itself takes no more datagrams, and keeps those that it has.
                _ = socket.local_addr().and_then(|itself| SockRef::from(&socket).connect(&itself.into()));
            }
            let Some((length, sender)) = self.admit(arrived).await else { continue };
            for record in self.parse_once(&mut duplicates, &mut parser, &buffer[..length], sender) {
                if self.stopping.is_cancelled() {
                    self.queue.push(record).await;
                } else if !self.queue.offer(record) {
                    self.counters.lose(Loss::QueueFull, 1);
                }
            }
            *self.counters.missed.lock() = parser.missed();
        }
        drop(socket);
        self.wraps.iter().for_each(|wraps| wraps.close());
        if let (Some(file), Parser::Netflow(exporters)) = (file, &mut parser) {
            file.close(exporters, self.counters.started.elapsed()).await;
        }
    }

    async fn connections(self: Arc<Self>, socket: TcpListener) {
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        loop {
            // A sender that is told to go would connect again at once, so the port is closed without delay.
            let (arrived, is_last) = match self.stopping.run_until_cancelled(socket.accept()).await {
                Some(arrived) => (vec![arrived], false),
                None => (waiting(&socket), true),
            };
            for arrived in arrived {
                let Some((stream, sender)) = self.admit(arrived).await else { continue };
                let Ok(place) = places.clone().try_acquire_owned() else {
                    self.counters.lose(Loss::TooManyConnections, 1);
                    continue;
                };
                let receiver = self.clone();
                tokio::spawn(async move {
                    receiver.stream(stream, sender).await;
                    drop(place);
                });
            }
            if is_last {
                return;
            }
        }
    }

    async fn stream(&self, mut stream: TcpStream, sender: SocketAddr) {
        let (reader, writer) = stream.split();
        let socket = SockRef::from(writer.as_ref());
        let (mut parser, mut reader) = (Parser::new(self.listener.protocol), BufReader::new(reader));
        let read = async {
            let opening = self.read_on(&socket, framing::opening(&mut reader)).await;
            let Some(Opening { bytes, mut framing, is_broken }) = opening else { return };
            self.counters.lose(Loss::Malformed, is_broken.into());
            let mut reader = framing::put_back(bytes, reader);
            while let Some(Ok(Some(frame))) =
                self.read_on(&socket, framing::next(&mut reader, &mut framing)).await
            {
                match frame {
                    // Some senders end a counted message with a newline or a NUL as well.
                    Frame::Whole(bytes) if matches!(bytes.trim_ascii(), [] | [0]) => {}
                    Frame::Whole(bytes) => {
                        for record in self.parse(&mut parser, &bytes, sender) {
                            self.queue.push(record).await;
                        }
                    }
                    Frame::Broken => self.counters.lose(Loss::Malformed, 1),
                }
            }
        };
        let say_goodbye = async {
            self.stopping.cancelled().await;
            _ = socket.shutdown(Shutdown::Write);
            std::future::pending().await
        };
        tokio::select! {
            () = read => {}
            () = say_goodbye => {}
        }
    }

    /// What comes `next` on a connection, unless the listener has been stopping for too long.
    async fn read_on<T>(&self, socket: &SockRef<'_>, next: impl Future<Output = T>) -> Option<T> {
        let mut next = pin!(next);
        match self.unless_stopped(LAST_WAIT_ON_A_CONNECTION, &mut next).await {
            // The framing may hold a message, which it gives up at the end of the stream.
            None if !self.is_overdue() => {
                _ = socket.shutdown(Shutdown::Read);
                Some(next.await)
            }
            outcome => outcome,
        }
    }

    fn is_overdue(&self) -> bool {
        self.stopping.is_cancelled() && self.stopped.get_or_init(Instant::now).elapsed() > LONGEST_GOODBYE
    }

    /// What comes `next` on a socket, unless the listener is stopping and that takes longer than `last_wait`.
    async fn unless_stopped<T>(&self, last_wait: Duration, next: impl Future<Output = T>) -> Option<T> {
        if self.is_overdue() {
            tracing::warn!(listen = %self.listener.listen, "a listener stops with messages unread, which are lost");
            self.counters.has_left_unread.store(true, Ordering::Relaxed);
            return None;
        }
        let silence = async {
            self.stopping.cancelled().await;
            sleep(last_wait).await;
        };
        tokio::select! {
            biased;
            next = next => Some(next),
            () = silence => None,
        }
    }

    /// Passes on a datagram or a connection if its sender is allowed.
    async fn admit<T>(&self, arrived: io::Result<(T, SocketAddr)>) -> Option<(T, SocketAddr)> {
        match arrived {
            Ok((what, mut sender)) => {
                // A socket on `[::]` shows IPv4 senders as IPv6 ones.
                sender.set_ip(sender.ip().to_canonical());
                if self.listener.allow.contains(sender.ip()) {
                    return Some((what, sender));
                }
                self.counters.lose(Loss::NotAllowed, 1);
            }
            Err(error) => {
                tracing::warn!(%error, listen = %self.listener.listen, "a listener cannot receive");
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
        None
    }

    fn parse_once(
        &self,
        duplicates: &mut Duplicates,
        parser: &mut Parser,
        bytes: &[u8],
        sender: SocketAddr,
    ) -> Vec<Record> {
        let Some(numbered) = parser.numbered(bytes) else { return self.parse(parser, bytes, sender) };
        let parse = || self.parse(parser, bytes, sender);
        duplicates
            .parse_once((sender, bytes), numbered, self.counters.started.elapsed(), parse)
            .unwrap_or_else(|| {
                self.counters.lose(Loss::Duplicate, 1);
                Vec::new()
            })
    }

    fn parse(&self, parser: &mut Parser, bytes: &[u8], sender: SocketAddr) -> Vec<Record> {
        let time = time_of(self.peer.host().wall_clock());
        let (elapsed, declared) = (self.counters.started.elapsed(), self.listener.declared(sender.ip()));
        let arrival = Arrival { sender, time, elapsed, declared };
        // No bytes are known to make a parser panic. If some do, they must not end the peer.
        let parsed = catch_unwind(AssertUnwindSafe(|| parser.parse(bytes, arrival)));
        let parsed = parsed.unwrap_or_else(|_| vec![Err(Loss::Malformed)]).into_iter();
        let mut records: Vec<_> = parsed
            .filter_map(|one| one.map_err(|why| self.counters.lose_one(why, sender.ip())).ok())
            .collect();
        for record in &mut records {
            let Content::Flow(flow) = &mut record.content else { continue };
            if let Some(wraps) = self.wraps.as_ref().filter(|_| flow.sighting.is_some()) {
                let forgotten = wraps.correct(flow, time.micros(), self.peer.host().random());
                (0..forgotten).for_each(|_| self.counters.lose_one(Loss::TooManyTotals, sender.ip()));
            }
            flow.loss.into_iter().for_each(|why| self.counters.lose_one(why, sender.ip()));
            if flow.is_deferred() {
                self.counters.deferred.inc();
            }
        }
        self.counters.received.inc_by(records.len() as u64);
        self.counters.trail.arrivals.notify_one();
        records
    }
}

/// The connections that the kernel has accepted already, on which senders may have written.
fn waiting(socket: &TcpListener) -> Vec<io::Result<(TcpStream, SocketAddr)>> {
    let accept = || {
        let stream = std::net::TcpStream::from(SockRef::from(socket).accept().ok()?.0);
        let sender = stream.set_nonblocking(true).and_then(|()| stream.peer_addr());
        Some(sender.and_then(|sender| Ok((TcpStream::from_std(stream)?, sender))))
    };
    std::iter::from_fn(accept).take(MAX_CONNECTIONS).collect()
}
