//! A listener's socket. A sender is checked before any of its bytes are looked at.
//!
//! When the queue is full, datagrams are dropped and counted. A TCP sender is made to wait instead.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use host::Host;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::counters::{Counters, Loss};
use crate::framing::{self, Frame, Framing};
use crate::parse::{Arrival, Parser};
use crate::queue::Queue;
use crate::record::{Record, Time};
use crate::{Listener, Protocol};

const LARGEST_DATAGRAM: usize = 1 << 16;
/// Exporters send in bursts. Linux grants no more than `net.core.rmem_max`.
const SOCKET_BYTES: usize = 4 << 20;
const MAX_CONNECTIONS: usize = 256;
/// A sender that has vanished must not keep its connection's place for hours.
const PROBE_AFTER: Duration = Duration::from_secs(60);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

struct Receiver {
    listener: Listener,
    queue: Queue,
    counters: Arc<Counters>,
    host: Host,
}

/// Opens the socket, and leaves the reading of it to `runtime`.
pub fn start(listener: Listener, queue: Queue, host: Host, runtime: &Handle) -> io::Result<Arc<Counters>> {
    let (_inside, address) = (runtime.enter(), listener.listen);
    if listener.protocol == Protocol::SyslogTcp {
        let socket = std::net::TcpListener::bind(address)?;
        socket.set_nonblocking(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))?;
        let counters = Arc::new(Counters::new(&listener, None));
        let receiver = Arc::new(Receiver { listener, queue, counters: counters.clone(), host });
        runtime.spawn(host::vital(receiver.connections(TcpListener::from_std(socket)?)));
        return Ok(counters);
    }
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BYTES)?;
    let inode = std::fs::metadata(format!("/proc/self/fd/{}", socket.as_raw_fd())).map(|file| file.ino());
    let counters = Arc::new(Counters::new(&listener, inode.ok()));
    let receiver = Receiver { listener, queue, counters: counters.clone(), host };
    runtime.spawn(host::vital(receiver.datagrams(UdpSocket::from_std(socket)?)));
    Ok(counters)
}

impl Receiver {
    async fn datagrams(self, socket: UdpSocket) {
        let (mut parser, mut buffer) = (Parser::new(self.listener.protocol), vec![0; LARGEST_DATAGRAM]);
        loop {
            let Some((length, sender)) = self.admit(socket.recv_from(&mut buffer).await).await else {
                continue;
            };
            for record in self.parse(&mut parser, &buffer[..length], sender) {
                if !self.queue.offer(record) {
                    self.counters.lose(Loss::QueueFull, 1);
                }
            }
        }
    }

    async fn connections(self: Arc<Self>, socket: TcpListener) {
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        loop {
            let Some((stream, sender)) = self.admit(socket.accept().await).await else { continue };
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
    }

    async fn stream(&self, stream: TcpStream, sender: SocketAddr) {
        let (mut parser, mut stream) = (Parser::new(self.listener.protocol), BufReader::new(stream));
        let mut framing = Framing::default();
        while let Ok(Some(frame)) = framing::next(&mut stream, &mut framing).await {
            match frame {
                // Some senders end a counted message with a newline as well.
                Frame::Whole(bytes) if bytes.trim_ascii().is_empty() => {}
                Frame::Whole(bytes) => {
                    for record in self.parse(&mut parser, &bytes, sender) {
                        self.queue.push(record).await;
                    }
                }
                Frame::Broken => self.counters.lose(Loss::Malformed, 1),
            }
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

    fn parse(&self, parser: &mut Parser, bytes: &[u8], sender: SocketAddr) -> Vec<Record> {
        let now = self.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        let arrival =
            Arrival { sender, time: Time::from_micros(now.as_micros() as i128).unwrap_or_default() };
        // No bytes are known to make a parser panic. If some do, they must not end the peer.
        let parsed = catch_unwind(AssertUnwindSafe(|| parser.parse(bytes, arrival)));
        let parsed = parsed.unwrap_or_else(|_| vec![Err(Loss::Malformed)]).into_iter();
        let records: Vec<_> =
            parsed.filter_map(|one| one.map_err(|why| self.counters.lose(why, 1)).ok()).collect();
        self.counters.received.inc_by(records.len() as u64);
        records
    }
}
