//! The network, as TCP shows it: a connection delivers in order or breaks, and a cut link holds what was sent
//! until it is mended. Buffers have no limit, so no writer ever waits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, ErrorKind, Read};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use async_trait::async_trait;
use net::PeerId;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use crate::allocator::charge_to;
use crate::dice::Dice;
use crate::world::Millis;

/// From one peer to another, one way.
pub type Link = (PeerId, PeerId);

#[derive(Hash)]
enum Segment {
    Open,
    Data(Vec<u8>),
    End,
}

/// One direction of a connection. Pipes are made in pairs, so `pipe ^ 1` is the other direction.
struct Pipe {
    link: Link,
    in_flight: VecDeque<(Millis, Segment)>,
    arrived: VecDeque<u8>,
    ended: bool,
    reader: Option<Waker>,
}

impl Pipe {
    fn new(link: Link) -> Pipe {
        Pipe { link, in_flight: VecDeque::new(), arrived: VecDeque::new(), ended: false, reader: None }
    }
}

/// What the faults in force do to a link. They overlap, so each adds its part and takes it away again.
#[derive(Clone, Copy, Default)]
pub struct Condition {
    pub cuts: i64,
    pub delay: i64,
}

pub struct Wires {
    dice: Dice,
    now: Millis,
    /// Every segment takes up to this much longer.
    jitter: Millis,
    pipes: Vec<Pipe>,
    /// The pipes with something in flight.
    busy: BTreeSet<usize>,
    conditions: BTreeMap<Link, Condition>,
    listeners: BTreeMap<PeerId, mpsc::UnboundedSender<usize>>,
    /// Machines without power, which do not even refuse.
    dark: BTreeSet<PeerId>,
    traffic: DefaultHasher,
}

impl Wires {
    pub fn new(dice: Dice) -> Wires {
        let (pipes, busy, conditions, listeners, dark, traffic) = Default::default();
        Wires {
            now: 0,
            jitter: dice.pick(&[1, 2, 5, 12]),
            dice,
            pipes,
            busy,
            conditions,
            listeners,
            dark,
            traffic,
        }
    }

    /// Of every byte that has arrived anywhere, and when.
    pub fn fingerprint(&self) -> u64 {
        self.traffic.finish()
    }

    pub fn worsen(&mut self, link: Link, by: Condition) {
        let condition = self.conditions.entry(link).or_default();
        condition.cuts += by.cuts;
        condition.delay += by.delay;
    }

    /// Breaks the connections of `peer`, losing what is in flight.
    pub fn reset(&mut self, peer: PeerId) {
        for pipe in 0..self.pipes.len() {
            let Pipe { link: (from, to), ended, ref mut in_flight, .. } = self.pipes[pipe];
            if !ended && (from == peer || to == peer) {
                in_flight.clear();
                self.send(pipe, Segment::End);
            }
        }
    }

    /// The process is gone. If the power went too, nobody is told until [`Wires::power_on`].
    pub fn unplug(&mut self, peer: PeerId, powered: bool) {
        self.listeners.remove(&peer);
        if !powered {
            self.dark.insert(peer);
            self.reset(peer);
        }
    }

    pub fn power_on(&mut self, peer: PeerId) {
        self.dark.remove(&peer);
    }

    fn send(&mut self, pipe: usize, segment: Segment) {
        let _charged = charge_to(None);
        let delay = self.conditions.get(&self.pipes[pipe].link).map_or(0, |condition| condition.delay);
        let due = self.now + delay as Millis + self.dice.roll(0..self.jitter);
        self.pipes[pipe].in_flight.push_back((due, segment));
        self.busy.insert(pipe);
    }

    /// Hands over what is due by `now`. Says whether there was anything.
    pub fn deliver(&mut self, now: Millis) -> bool {
        self.now = now;
        let mut any = false;
        for pipe in std::mem::take(&mut self.busy) {
            let link @ (from, to) = self.pipes[pipe].link;
            let cut = self.conditions.get(&link).is_some_and(|condition| condition.cuts > 0);
            while !(cut || self.dark.contains(&from) || self.dark.contains(&to))
                && let Some((_, segment)) = self.pipes[pipe].in_flight.pop_front_if(|(due, _)| *due <= now)
            {
                (now, pipe, &segment).hash(&mut self.traffic);
                self.arrive(pipe, segment);
                any = true;
            }
            if !self.pipes[pipe].in_flight.is_empty() {
                self.busy.insert(pipe);
            }
        }
        any
    }

    fn arrive(&mut self, number: usize, segment: Segment) {
        let pipe = &mut self.pipes[number];
        pipe.reader.take().into_iter().for_each(Waker::wake);
        match segment {
            _ if pipe.ended => {}
            Segment::Data(bytes) => pipe.arrived.extend(bytes),
            Segment::End => pipe.ended = true,
            Segment::Open => {
                if self.listeners.get(&pipe.link.1).is_none_or(|listener| listener.send(number).is_err()) {
                    self.send(number ^ 1, Segment::End);
                }
            }
        }
    }
}

/// One process's way onto the wires. A peer's address is its number.
#[derive(Clone)]
pub struct Port {
    pub wires: Arc<Mutex<Wires>>,
    pub peer: PeerId,
    /// Nothing leaves once the power has failed, though the process runs to the end of its step.
    pub powered: Arc<AtomicBool>,
}

#[async_trait]
impl host::Network for Port {
    /// A refusal shows at the first read.
    async fn dial(&self, address: &str) -> io::Result<Box<dyn host::Stream>> {
        let (to, mut wires) = (PeerId(address.parse().map_err(io::Error::other)?), self.wires.lock());
        let (pipe, charged) = (wires.pipes.len(), charge_to(None));
        wires.pipes.extend([(self.peer, to), (to, self.peer)].map(Pipe::new));
        drop(charged);
        wires.send(pipe, Segment::Open);
        Ok(Box::new(Stream { port: self.clone(), reads: pipe ^ 1 }))
    }

    async fn listen(&self, _: &str) -> io::Result<Box<dyn host::Listener>> {
        let (opened, backlog) = mpsc::unbounded_channel();
        self.wires.lock().listeners.insert(self.peer, opened);
        Ok(Box::new(Listener { port: self.clone(), backlog }))
    }
}

struct Listener {
    port: Port,
    backlog: mpsc::UnboundedReceiver<usize>,
}

#[async_trait]
impl host::Listener for Listener {
    async fn accept(&mut self) -> io::Result<Box<dyn host::Stream>> {
        let reads = self.backlog.recv().await.ok_or(ErrorKind::NotConnected)?;
        Ok(Box::new(Stream { port: self.port.clone(), reads }))
    }

    fn address(&self) -> io::Result<String> {
        Ok(self.port.peer.0.to_string())
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        while let Ok(reads) = self.backlog.try_recv() {
            drop(Stream { port: self.port.clone(), reads });
        }
    }
}

struct Stream {
    port: Port,
    reads: usize,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.port.wires.lock().send(self.reads ^ 1, Segment::End);
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let pipe = &mut self.port.wires.lock().pipes[self.reads];
        if pipe.arrived.is_empty() && !pipe.ended {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let room = buffer.initialize_unfilled_to(buffer.remaining().min(pipe.arrived.len()));
        Poll::Ready(pipe.arrived.read(room).map(|read| buffer.advance(read)))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut wires = self.port.wires.lock();
        // A short write now and then lets a connection break in the middle of a frame.
        let taken = if wires.dice.one_in(16) { bytes.len().div_ceil(2) } else { bytes.len() };
        if self.port.powered.load(Relaxed) {
            wires.send(self.reads ^ 1, Segment::Data(bytes[..taken].to_vec()));
        }
        Poll::Ready(Ok(taken))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
