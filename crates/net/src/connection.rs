//! The calls in flight on one connection, both ways. It does no I/O: `driver` moves its bytes.
//!
//! A connection exists, and queues calls, from before its socket does. Every call ends exactly once: by a
//! reply, a refusal, the caller's giving up, or the connection's closing.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use host::Account;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::frame::{CallId, Head, Kind, MAX_CALLS, Message, Method, ProtocolError, Refusal, write_load};
use crate::outbox::Outbox;
use crate::payload::Payload;
use crate::{Net, NetError, PeerId};

pub(crate) type Outcome = Result<Payload, Refusal>;

pub(crate) struct Connection {
    pub peer: PeerId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    driver: Option<Waker>,
    last_call: CallId,
    calling: BTreeMap<CallId, Open<Awaited>>,
    serving: BTreeMap<CallId, Open<AbortHandle>>,
    unanswered_pings: u32,
    ticks: Ticks,
    leaving: bool,
    said_goodbye: bool,
    heard_goodbye: bool,
    closed: bool,
}

/// A call that has not ended, and what ends it.
struct Open<T> {
    end: T,
    /// See [`crate::Request::IS_HELD`].
    is_held: bool,
}

struct Awaited {
    done: oneshot::Sender<Result<Payload, NetError>>,
    head: Option<Head>,
    /// When a part of its reply last came.
    last_part: Option<Instant>,
}

/// Where the connection stands with `ticks`.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Ticks {
    #[default]
    Unwatched,
    /// The driver must have it watched.
    Wanted,
    Watched,
    Due,
}

impl State {
    /// A stall's ping must be followed up even if the caller has gone elsewhere meanwhile.
    fn needs_ticks(&self) -> bool {
        let are_held =
            self.calling.values().all(|it| it.is_held) && self.serving.values().all(|it| it.is_held);
        !are_held || !self.outbox.is_empty() || self.unanswered_pings > 0 || self.leaving
    }

    fn is_busy(&self) -> bool {
        !self.calling.is_empty() || !self.serving.is_empty() || !self.outbox.is_empty()
    }

    fn wake(&mut self) {
        self.driver.take().into_iter().for_each(Waker::wake);
    }

    fn reply(&mut self, call: CallId, reply: Outcome) {
        if let Err(why) = reply.and_then(|reply| self.outbox.message(Kind::Reply, call, reply)) {
            self.outbox.signal(Kind::Refuse(why), call);
        }
    }

    fn signal(&mut self, kind: Kind, call: CallId) {
        self.outbox.signal(kind, call);
        self.wake();
    }
}

impl Connection {
    pub(crate) fn new(peer: PeerId) -> Arc<Self> {
        Arc::new(Self { peer, state: Mutex::default() })
    }

    pub(crate) fn call(self: &Arc<Self>, request: Payload, is_held: bool) -> Result<Call, NetError> {
        let mut state = self.state.lock();
        if state.closed {
            return Err(NetError::Unreachable(self.peer));
        }
        if state.calling.len() == MAX_CALLS {
            return Err(NetError::Overloaded(self.peer));
        }
        let mut numbers = (1..).map(|step| CallId(state.last_call.0.wrapping_add(step)));
        let id = numbers.find(|id| !state.calling.contains_key(id)).expect("few numbers are taken");
        let head = Head::read(request.start());
        state.outbox.message(Kind::Request, id, request).map_err(|why| NetError::refused(self.peer, why))?;
        let (done, reply) = oneshot::channel();
        state.calling.insert(id, Open { end: Awaited { done, head, last_part: None }, is_held });
        state.last_call = id;
        state.wake();
        Ok(Call { connection: self.clone(), id, reply })
    }

    /// Gives the call's account, unless it has ended.
    pub(crate) fn note_part(&self, call: CallId) -> Option<Account> {
        let mut state = self.state.lock();
        let awaited = &mut state.calling.get_mut(&call)?.end;
        awaited.last_part = Some(Instant::now());
        Some(awaited.head.as_ref()?.1)
    }

    /// When a part last came of an unfinished reply to such a call.
    pub(crate) fn last_part(&self, method: Method) -> Option<Instant> {
        let state = self.state.lock();
        state
            .calling
            .values()
            .filter(|call| call.end.head.as_ref().is_some_and(|head| head.0 == method))
            .filter_map(|call| call.end.last_part)
            .max()
    }

    pub(crate) fn ping(&self) {
        let mut state = self.state.lock();
        state.unanswered_pings += 1;
        state.signal(Kind::Ping, CallId::default());
    }

    pub(crate) fn say_alive(&self) {
        self.state.lock().signal(Kind::Alive, CallId::default());
    }

    /// Says goodbye once this end's calls have ended. The link must have stopped handing out the connection.
    pub(crate) fn leave(&self) {
        let mut state = self.state.lock();
        state.leaving = true;
        state.wake();
    }

    /// The driver writes next, so nothing here need wake it. Says whether a handler has been left to run. Many wait for
    /// nothing, and if they are begun `at_once` they need no task.
    pub(crate) fn receive(
        self: &Arc<Self>,
        net: &Net,
        message: Message,
        at_once: bool,
    ) -> Result<bool, ProtocolError> {
        let Message { kind, call, body } = message;
        let (mut state, mut has_spawned) = (self.state.lock(), false);
        match kind {
            Kind::Request if state.serving.contains_key(&call) => return Err(ProtocolError::Excess),
            Kind::Request if state.serving.len() == MAX_CALLS => {
                state.outbox.signal(Kind::Refuse(Refusal::Overloaded), call)
            }
            Kind::Request => {
                let head = Head::read(body.start());
                let work = AssertUnwindSafe(net.clone().dispatch(self.peer, body)).catch_unwind();
                let mut work = Box::pin(work.map(|reply| reply.unwrap_or(Err(Refusal::Garbled))));
                match MutexGuard::unlocked(&mut state, || {
                    at_once.then(|| (&mut work).now_or_never()).flatten()
                }) {
                    _ if state.closed => {
                        // The work may hold calls on this connection.
                        drop(state);
                        return Ok(false);
                    }
                    Some(reply) => state.reply(call, reply),
                    None => {
                        let task = tokio::spawn(self.clone().serve(call, work));
                        let is_held =
                            head.and_then(|head| net.handler(head.0)).is_some_and(|it| it.is_held());
                        state.serving.insert(call, Open { end: task.abort_handle(), is_held });
                        has_spawned = true;
                    }
                }
            }
            Kind::Reply | Kind::Refuse(_) => {
                let outcome = if let Kind::Refuse(why) = kind {
                    Err(NetError::refused(self.peer, why))
                } else {
                    Ok(body)
                };
                // A reply may cross its call's cancellation.
                state.calling.remove(&call).map(|call| call.end.done.send(outcome));
            }
            Kind::Cancel => {
                state.serving.remove(&call).inspect(|call| call.end.abort());
                if state.outbox.withdraw(Kind::Reply, call) {
                    state.outbox.signal(Kind::Refuse(Refusal::Garbled), call);
                }
            }
            Kind::Ping => {
                state.outbox.signal_with(Kind::Pong, call, write_load(net.load()).as_flattened());
                net.0.gauges.sample_soon();
            }
            Kind::Goodbye => state.heard_goodbye = true,
            Kind::Pong => state.unanswered_pings = state.unanswered_pings.saturating_sub(1),
            Kind::Alive | Kind::RequestPart | Kind::ReplyPart => {}
        }
        if state.outbox.is_flooded() { Err(ProtocolError::Excess) } else { Ok(has_spawned) }
    }

    async fn serve(self: Arc<Self>, call: CallId, work: impl Future<Output = Outcome>) {
        let reply = work.await;
        let mut state = self.state.lock();
        if state.serving.remove(&call).is_some() {
            state.reply(call, reply);
            state.wake();
        }
    }

    /// The next bytes to write, or `None` once there will be no more.
    pub(crate) fn poll_batch(&self, context: &Context<'_>) -> Poll<Option<Vec<u8>>> {
        let mut state = self.state.lock();
        if state.leaving && state.calling.is_empty() && !std::mem::replace(&mut state.said_goodbye, true) {
            state.outbox.signal(Kind::Goodbye, CallId::default());
        }
        if state.closed || (state.said_goodbye && state.heard_goodbye && !state.is_busy()) {
            Poll::Ready(None)
        } else if state.outbox.is_empty() {
            state.driver.get_or_insert_with(|| context.waker().clone());
            Poll::Pending
        } else {
            Poll::Ready(Some(state.outbox.next_batch()))
        }
    }

    /// Wakes the driver if it has something to watch. Says whether to tick again.
    pub(crate) fn tick(&self) -> bool {
        let mut state = self.state.lock();
        state.ticks = if state.needs_ticks() { Ticks::Due } else { Ticks::Unwatched };
        if state.ticks == Ticks::Due {
            state.wake();
        }
        state.ticks == Ticks::Due
    }

    /// What the driver must do about ticks. From now on it is woken by whatever happens here.
    pub(crate) fn poll_ticks(&self, context: &Context<'_>) -> Ticks {
        let mut state = self.state.lock();
        if state.driver.is_none() {
            state.driver = Some(context.waker().clone());
        }
        match state.ticks {
            Ticks::Unwatched if !state.needs_ticks() => Ticks::Unwatched,
            Ticks::Unwatched => {
                state.ticks = Ticks::Watched;
                Ticks::Wanted
            }
            _ => std::mem::replace(&mut state.ticks, Ticks::Watched),
        }
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    /// Only for a connection that has no socket yet. It can still be used once it has.
    pub(crate) fn fail_unsent_calls(&self) {
        let mut state = self.state.lock();
        let calling = std::mem::take(&mut state.calling);
        state.outbox = Outbox::default();
        drop(state);
        calling
            .into_values()
            .for_each(|call| drop(call.end.done.send(Err(NetError::Unreachable(self.peer)))));
    }

    /// Fails every call with `error`, and stops every handler.
    pub(crate) fn close(&self, error: NetError) {
        let mut old = std::mem::replace(&mut *self.state.lock(), State { closed: true, ..State::default() });
        old.wake();
        old.calling.into_values().for_each(|call| drop(call.end.done.send(Err(error))));
        old.serving.values().for_each(|call| call.end.abort());
    }
}

/// A request on its way. Dropping it cancels the handler.
pub(crate) struct Call {
    connection: Arc<Connection>,
    id: CallId,
    reply: oneshot::Receiver<Result<Payload, NetError>>,
}

impl Future for Call {
    type Output = Result<Payload, NetError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.reply.poll_unpin(context).map(|reply| reply.unwrap_or(Err(NetError::Lost(self.connection.peer))))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut state = self.connection.state.lock();
        if state.calling.remove(&self.id).is_some() {
            state.outbox.withdraw(Kind::Request, self.id);
            state.signal(Kind::Cancel, self.id);
        }
    }
}
