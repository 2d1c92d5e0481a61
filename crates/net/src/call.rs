//! Typed requests, and the handlers that serve them.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use host::{Account, Priority};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::connection::Outcome;
use crate::frame::{self, Head, MAX_MESSAGE_BYTES, Method, Refusal};
use crate::payload::{Payload, Writer};
use crate::{Net, PeerId};

/// Most messages are encoded without their buffer growing.
const USUAL_BYTES: usize = 1024;
/// A longer message is decoded off the I/O thread. A stand-in gets ten at a time, and that thread is its bottleneck.
const INLINE_BYTES: usize = 64 << 10;

pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    /// Names the request on the wire. A change of its encoding needs a new name.
    const NAME: &'static str;
    /// Whether it is a long poll, to which both ends set a limit. Its connection is not pinged for its sake.
    const IS_HELD: bool = false;

    /// Large buffers in it that the caller keeps while it is sent. They are then not in memory twice.
    fn shared(&self) -> Vec<Bytes> {
        Vec::new()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NetError {
    #[error("{0} cannot be reached")]
    Unreachable(PeerId),
    #[error(
        "{0} does not serve this request: it is still starting, reaches too few peers, or runs another version"
    )]
    NotServed(PeerId),
    #[error("the connection to {0} was lost before the reply")]
    Lost(PeerId),
    #[error("too much is waiting on the connection to {0}")]
    Overloaded(PeerId),
    #[error("a message to or from {0} is too large")]
    TooLarge(PeerId),
    #[error("a message to or from {0} could not be read, or its handler failed")]
    Garbled(PeerId),
}

impl NetError {
    pub(crate) fn refused(peer: PeerId, refusal: Refusal) -> Self {
        match refusal {
            Refusal::NotServed => Self::NotServed(peer),
            Refusal::Overloaded => Self::Overloaded(peer),
            Refusal::TooLarge => Self::TooLarge(peer),
            Refusal::Garbled => Self::Garbled(peer),
        }
    }
}

/// Counts the bytes of some calls, both ways, with their framing but not TLS's. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<AtomicU64>);

impl Meter {
    pub fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Relaxed);
    }

    pub fn total(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// A request or a reply from another peer, still in postcard.
pub struct Received<'a> {
    pub from: PeerId,
    /// The request's [`Request::NAME`].
    pub name: &'static str,
    pub is_reply: bool,
    pub payload: &'a [u8],
}

pub(crate) type Observer = Arc<dyn Fn(Received<'_>) + Send + Sync>;

pub(crate) trait Handler: Any + Send + Sync {
    fn name(&self) -> &'static str;
    fn is_held(&self) -> bool;
    #[cfg(feature = "shapes")]
    fn shape(&self) -> String;
    fn handle(self: Arc<Self>, net: Net, from: PeerId, message: Payload) -> BoxFuture<'static, Outcome>;
}

struct Typed<R: Request>(Box<dyn Fn(PeerId, R) -> BoxFuture<'static, R::Reply> + Send + Sync>);

impl<R: Request> Handler for Typed<R> {
    fn name(&self) -> &'static str {
        R::NAME
    }

    fn is_held(&self) -> bool {
        R::IS_HELD
    }

    #[cfg(feature = "shapes")]
    fn shape(&self) -> String {
        format::shape::of::<R>() + &format::shape::of::<R::Reply>()
    }

    fn handle(self: Arc<Self>, net: Net, from: PeerId, message: Payload) -> BoxFuture<'static, Outcome> {
        Box::pin(async move {
            let request = net.decode(from, R::NAME, false, message).await.ok_or(Refusal::Garbled)?;
            encode(&[], &self.0(from, request).await, &[])
        })
    }
}

fn encode(head: &[u8], message: &impl Serialize, shared: &[Bytes]) -> Outcome {
    let mut payload = Payload::with_capacity(USUAL_BYTES);
    payload.extend(head);
    postcard::serialize_with_flavor(message, Writer { payload: &mut payload, shared })
        .map_err(|_| Refusal::Garbled)?;
    if payload.len() > MAX_MESSAGE_BYTES { Err(Refusal::TooLarge) } else { Ok(payload) }
}

impl Net {
    /// Serves `R` from now on. The handler runs on the I/O thread, and is dropped wherever it waits if the
    /// caller gives up or goes away: spawn what must finish.
    pub fn serve<R: Request, F>(&self, handler: impl Fn(PeerId, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let typed = Typed::<R>(Box::new(move |from, request| handler(from, request).boxed()));
        let earlier = self.0.handlers.write().insert(Method::of::<R>(), Arc::new(typed));
        assert!(earlier.is_none_or(|earlier| earlier.name() == R::NAME), "{} needs another name", R::NAME);
    }

    /// The name of each request that this peer serves, with its shape and then its reply's.
    #[cfg(feature = "shapes")]
    pub fn served_shapes(&self) -> Vec<(&'static str, String)> {
        self.0.handlers.read().values().map(|handler| (handler.name(), handler.shape())).collect()
    }

    /// Shows `observer` everything that this peer receives from now on, so that a test can tell what it learns.
    pub fn on_frame(&self, observer: impl Fn(Received<'_>) + Send + Sync + 'static) {
        *self.0.observer.write() = Some(Arc::new(observer));
    }

    /// For fuzzing: handles these bytes as if `from` had sent them, and says whether they made a request. Unlike
    /// on a connection, a panic of the handler is the caller's.
    pub async fn replay(&self, from: PeerId, name: &str, payload: &[u8]) -> bool {
        let head = Head(Method::named(name), Account::default()).to_bytes();
        self.clone().dispatch(from, Payload::of(&[&head[..], payload].concat())).await.is_ok()
    }

    /// Dropping the future cancels the handler. A call to oneself is neither encoded nor sent. The handler works
    /// on the caller's [`Account`].
    pub async fn call<R: Request>(&self, peer: PeerId, request: R) -> Result<R::Reply, NetError> {
        self.call_counting(peer, request, |_| ()).await
    }

    pub async fn call_metered<R: Request>(
        &self,
        peer: PeerId,
        request: R,
        meter: &Meter,
    ) -> Result<R::Reply, NetError> {
        self.call_counting(peer, request, |bytes| meter.add(bytes)).await
    }

    async fn call_counting<R: Request>(
        &self,
        peer: PeerId,
        request: R,
        count: impl Fn(u64),
    ) -> Result<R::Reply, NetError> {
        if peer == self.me() {
            let handler: Arc<dyn Any + Send + Sync> =
                self.handler(Method::of::<R>()).ok_or(NetError::NotServed(peer))?;
            let handler = handler.downcast::<Typed<R>>().map_err(|_| NetError::NotServed(peer))?;
            return Ok(handler.0(peer, request).await);
        }
        if !self.may_exchange(peer, R::NAME).await {
            return Err(NetError::Unreachable(peer));
        }
        let message =
            encode(&Head(Method::of::<R>(), Account::current()).to_bytes(), &request, &request.shared())
                .map_err(|refusal| NetError::refused(peer, refusal))?;
        drop(request);
        self.count_call(R::NAME);
        let count = |len, not_in_ledger: fn(usize) -> usize| {
            self.with_ledger(|ledger| ledger.called += not_in_ledger(len) as u64);
            count(frame::framed_len(len) as u64);
        };
        let sent = message.len();
        let reply = self.link(peer).call(self, message, R::IS_HELD)?;
        count(sent, frame::framed_len);
        let payload = reply.await?;
        count(payload.len(), frame::closing_len);
        // This process may have been paused for long meanwhile.
        if !self.may_exchange(peer, R::NAME).await {
            return Err(NetError::Lost(peer));
        }
        self.decode(peer, R::NAME, true, payload).await.ok_or(NetError::Garbled(peer))
    }

    /// The work that a request's bytes ask for.
    pub(crate) async fn dispatch(self, from: PeerId, message: Payload) -> Outcome {
        let Head(method, account) = Head::read(message.start()).ok_or(Refusal::Garbled)?;
        let count = |len| {
            self.with_ledger(|ledger| {
                *ledger.served.entry(from).or_default() += frame::framed_len(len) as u64
            });
        };
        let serve = async {
            count(message.len());
            let handler = self.handler(method).ok_or(Refusal::NotServed)?;
            if !self.may_exchange(from, handler.name()).await {
                return Err(Refusal::NotServed);
            }
            handler.handle(self.clone(), from, message).await.inspect(|reply| count(reply.len()))
        };
        account.scope(serve).await
    }

    pub(crate) fn handler(&self, method: Method) -> Option<Arc<dyn Handler>> {
        self.0.handlers.read().get(&method).cloned()
    }

    async fn decode<T>(&self, from: PeerId, name: &'static str, is_reply: bool, message: Payload) -> Option<T>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let (inline, observer) = (message.len() <= INLINE_BYTES, self.0.observer.read().clone());
        let decode = move || {
            let message = message.join();
            let payload = message.get(if is_reply { 0 } else { Head::BYTES }..)?;
            observer.inspect(|observer| observer(Received { from, name, is_reply, payload }));
            postcard::from_bytes(payload).ok()
        };
        if inline { decode() } else { self.0.host.compute(Priority::Urgent, decode).await }
    }
}
