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
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

use crate::frame::{CallId, Kind, MAX_CALLS, Message, ProtocolError, Refusal, write_load};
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
    calling: BTreeMap<CallId, oneshot::Sender<Result<Payload, NetError>>>,
    serving: BTreeMap<CallId, AbortHandle>,
    /// Whether a call has started, either way, since the driver last asked.
    used: bool,
    leaving: bool,
    said_goodbye: bool,
    heard_goodbye: bool,
    closed: bool,
}

impl State {
    fn is_busy(&self) -> bool {
        !self.calling.is_empty() || !self.serving.is_empty() || !self.outbox.is_empty()
    }

    fn wake(&mut self) {
        self.driver.take().into_iter().for_each(Waker::wake);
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

    pub(crate) fn call(self: &Arc<Self>, request: Payload) -> Result<Call, NetError> {
        let mut state = self.state.lock();
        if state.closed {
            return Err(NetError::Unreachable(self.peer));
        }
        if state.calling.len() == MAX_CALLS {
            return Err(NetError::Overloaded(self.peer));
        }
        let mut numbers = (1..).map(|step| CallId(state.last_call.0.wrapping_add(step)));
        let id = numbers.find(|id| !state.calling.contains_key(id)).expect("few numbers are taken");
        state.outbox.message(Kind::Request, id, request).map_err(|why| NetError::refused(self.peer, why))?;
        let (done, reply) = oneshot::channel();
        state.calling.insert(id, done);
        (state.last_call, state.used) = (id, true);
        state.wake();
        Ok(Call { connection: self.clone(), id, reply })
    }

    pub(crate) fn ping(&self) {
        self.state.lock().signal(Kind::Ping, CallId::default());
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

    pub(crate) fn receive(self: &Arc<Self>, net: &Net, message: Message) -> Result<(), ProtocolError> {
        let Message { kind, call, body } = message;
        let mut state = self.state.lock();
        match kind {
            Kind::Request if state.serving.contains_key(&call) => return Err(ProtocolError::Excess),
            Kind::Request if state.serving.len() == MAX_CALLS => {
                state.signal(Kind::Refuse(Refusal::Overloaded), call)
            }
            Kind::Request => {
                let task = tokio::spawn(self.clone().serve(net.clone(), call, body));
                state.serving.insert(call, task.abort_handle());
                state.used = true;
            }
            Kind::Reply | Kind::Refuse(_) => {
                let outcome = if let Kind::Refuse(why) = kind {
                    Err(NetError::refused(self.peer, why))
                } else {
                    Ok(body)
                };
                // A reply may cross its call's cancellation.
                state.calling.remove(&call).map(|done| done.send(outcome));
            }
            Kind::Cancel => {
                state.serving.remove(&call).inspect(AbortHandle::abort);
                if state.outbox.withdraw(Kind::Reply, call) {
                    state.signal(Kind::Refuse(Refusal::Garbled), call);
                }
            }
            Kind::Ping => {
                state.outbox.signal_with(Kind::Pong, call, write_load(net.load()).as_flattened());
                net.0.gauges.sample_soon();
                state.wake();
            }
            Kind::Goodbye => state.heard_goodbye = true,
            Kind::Pong | Kind::Alive | Kind::RequestPart | Kind::ReplyPart => {}
        }
        if state.outbox.is_flooded() { Err(ProtocolError::Excess) } else { Ok(()) }
    }

    async fn serve(self: Arc<Self>, net: Net, call: CallId, request: Payload) {
        let reply = AssertUnwindSafe(net.dispatch(self.peer, request)).catch_unwind().await;
        let reply = reply.unwrap_or(Err(Refusal::Garbled));
        let mut state = self.state.lock();
        if state.serving.remove(&call).is_some() {
            match reply.and_then(|reply| state.outbox.message(Kind::Reply, call, reply)) {
                Ok(()) => state.wake(),
                Err(why) => state.signal(Kind::Refuse(why), call),
            }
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
            state.driver = Some(context.waker().clone());
            Poll::Pending
        } else {
            Poll::Ready(Some(state.outbox.next_batch()))
        }
    }

    /// Whether there has been any work since this was last asked.
    pub(crate) fn take_used(&self) -> bool {
        let mut state = self.state.lock();
        std::mem::take(&mut state.used) || state.is_busy()
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.state.lock().is_busy()
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    /// Fails every call with `error`, and stops every handler.
    pub(crate) fn close(&self, error: NetError) {
        let mut old = std::mem::replace(&mut *self.state.lock(), State { closed: true, ..State::default() });
        old.wake();
        old.calling.into_values().for_each(|done| drop(done.send(Err(error))));
        old.serving.values().for_each(AbortHandle::abort);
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
