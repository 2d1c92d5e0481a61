//! From a socket to a connection with a known peer: TLS, then a hello each way.
//!
//! The id in a hello counts only if the sender's certificate was issued for it. Until then a stranger can cost
//! this peer one of a bounded number of places, for a bounded time.
//!
//! Each peer checks the founding token by its own file, so whoever has that file could put in another. Such a peer is refused.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use host::{Listener, Stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::incarnation::{Incarnation, Restored};
use crate::link::HOPEFUL_DIAL;
use crate::read_ahead::ReadAhead;
use crate::versions::Speaks;
use crate::{Net, PeerId, identity};

const MAGIC: [u8; 4] = *b"SHRD";
/// Of the hello and the frames. It stays when messages change, so that peers can be upgraded one by one: see `versions`.
const VERSION: u8 = 30;
/// Programs before version 4 would skip the incarnation in a hello, and take a trial's copy for the real peer. This they refuse.
const VERSION_WHEN_RESTORED: u8 = 130;
const LIMIT: Duration = Duration::from_secs(5);
const MAX_UNDER_WAY: usize = 256;
/// When the peers of a machine all dial their cells at once, they share its core so evenly that none would be done within
/// the limit. So a peer dials only so many at a time.
pub(crate) const DIALS_AT_ONCE: usize = 8;
/// A dial that takes longer lets the next begin, since its peer may be frozen.
const LONGEST_TURN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub id: PeerId,
    /// New at each start, so that connections to a peer's former self are known to be dead.
    pub process: u64,
    pub address: String,
}

/// A digest of what a peer checks the founding token by. Version 2 sends none.
pub type Root = [u8; 16];

pub(crate) type Greeted = (Box<dyn Stream>, Hello);

/// What follows a [`Hello`].
#[derive(Clone, Copy, Default)]
struct Terms {
    speaks: Speaks,
    root: Option<Root>,
    restored: Restored,
}

impl Hello {
    async fn write(&self, terms: Terms, stream: &mut Box<dyn Stream>) -> io::Result<()> {
        let Terms { speaks, root, restored } = terms;
        let (version, body) = match restored.incarnation {
            Incarnation::FIRST => (VERSION, postcard::to_stdvec(&(self, speaks, root))),
            _ => (VERSION_WHEN_RESTORED, postcard::to_stdvec(&(self, speaks, root, restored))),
        };
        let body = body.map_err(io::Error::other)?;
        let len =
            u8::try_from(body.len()).map_err(|_| io::Error::other("this peer's address is too long"))?;
        stream.write_all(&[&MAGIC[..], &[version, len], &body].concat()).await?;
        stream.flush().await
    }

    /// The gate cannot govern a hello, so one grows only at its end. What it lacks there has a default, and what is unknown is skipped.
    async fn read(stream: &mut Box<dyn Stream>) -> io::Result<(Self, Terms)> {
        let mut header = [0; 6];
        stream.read_exact(&mut header).await?;
        let [magic @ .., version, len] = header;
        if magic != MAGIC || ![VERSION, VERSION_WHEN_RESTORED].contains(&version) {
            return Err(io::Error::other(format!(
                "the other end does not speak version {VERSION} of the protocol"
            )));
        }
        let mut body = vec![0; len.into()];
        stream.read_exact(&mut body).await?;
        let (hello, mut rest) = postcard::take_from_bytes(&body).map_err(io::Error::other)?;
        let (speaks, root) = (take_or_default(&mut rest)?, take_or_default(&mut rest)?);
        Ok((hello, Terms { speaks, root, restored: take_or_default(&mut rest)? }))
    }
}

fn take_or_default<T: DeserializeOwned + Default>(rest: &mut &[u8]) -> io::Result<T> {
    let mut value = T::default();
    if !rest.is_empty() {
        (value, *rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
    }
    Ok(value)
}

impl Net {
    /// Call it before any connection is made.
    pub fn require_root(&self, root: Root) {
        _ = self.0.root.set(root);
    }

    fn terms(&self, caller: Option<&Hello>) -> Terms {
        Terms { speaks: self.speaks(), root: self.0.root.get().copied(), restored: self.restored(caller) }
    }

    fn check_root(&self, peer: PeerId, theirs: Option<Root>) -> io::Result<()> {
        match self.0.root.get().zip(theirs).is_none_or(|(own, theirs)| *own == theirs) {
            true => Ok(()),
            false => {
                if !self.0.has_met_another_root.swap(true, Relaxed) {
                    tracing::error!(
                        "{peer} has another `root_token` or `root_verifier`; all peers need the same"
                    );
                }
                Err(io::Error::other(format!("{peer} has another founding token")))
            }
        }
    }

    /// A peer that `was_down` takes no turn, or a few dead machines would hold up the dials to all the living.
    /// If its machine does not answer soon, the caller is told that it `is_hopeless`, and the dial goes on.
    pub(crate) async fn dial(
        &self,
        peer: PeerId,
        address: &str,
        was_down: bool,
        is_hopeless: impl FnOnce(),
    ) -> io::Result<Greeted> {
        let greet = async {
            let mut connect = self.0.host.network().dial(address);
            let soon = if was_down {
                self.within(HOPEFUL_DIAL, &mut connect).await
            } else {
                Some((&mut connect).await)
            };
            let mut stream = match soon {
                Some(stream) => stream?,
                None => {
                    is_hopeless();
                    connect.await?
                }
            };
            if let Some(tls) = &self.0.tls {
                stream = Box::new(tls.connector.connect(identity::name(peer), ReadAhead::new(stream)).await?);
            }
            self.0.hello.write(self.terms(None), &mut stream).await?;
            match Hello::read(&mut stream).await? {
                (hello, Terms { speaks, root, restored }) if hello.id == peer => {
                    self.check_root(peer, root)?;
                    self.check_incarnation(&mut stream, &hello, restored, true).await?;
                    self.meet(peer, speaks).map(|()| (stream, hello))
                }
                (hello, ..) => Err(io::Error::other(format!("{address} is {}", hello.id))),
            }
        };
        let turn = if was_down { None } else { self.0.dials.acquire().await.ok() };
        // Boxed, because a handshake's state is large and its task lives long.
        let mut greet = Box::pin(greet);
        if let Ok(greeted) = timeout(self.stretched(LONGEST_TURN), &mut greet).await {
            return greeted;
        }
        drop(turn);
        timeout(self.stretched(LIMIT - LONGEST_TURN), greet).await?
    }

    pub(crate) async fn accept(self, mut listener: Box<dyn Listener>) {
        let places = Arc::new(Semaphore::new(MAX_UNDER_WAY));
        while let Ok(place) = places.clone().acquire_owned().await {
            let stream = match listener.accept().await {
                Ok(stream) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(20)).await;
                    continue;
                }
            };
            let net = self.clone();
            self.spawn(async move {
                let greeted = timeout(net.stretched(LIMIT), Box::pin(net.answer(stream))).await;
                drop(place);
                match greeted.unwrap_or_else(|late| Err(late.into())) {
                    Ok(greeted) => net.link(greeted.1.id).accepted(&net, greeted).await,
                    Err(error) => tracing::debug!(%error, "refused a connection"),
                }
            });
        }
    }

    async fn answer(&self, mut stream: Box<dyn Stream>) -> io::Result<Greeted> {
        let mut certificate = None;
        if let Some(tls) = &self.0.tls {
            let secured = tls.acceptor.accept(ReadAhead::new(stream)).await?;
            certificate = secured.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
            stream = Box::new(secured);
        }
        let (hello, Terms { speaks, root, restored }) = Hello::read(&mut stream).await?;
        if self.0.tls.is_some()
            && !certificate.is_some_and(|certificate| identity::is_for(&certificate, hello.id))
        {
            return Err(io::Error::other(format!("the certificate is not {}'s", hello.id)));
        }
        if self.link(hello.id).is_revoked() {
            return Err(io::Error::other(format!("{} may not connect", hello.id)));
        }
        self.0.hello.write(self.terms(Some(&hello)), &mut stream).await?;
        self.check_root(hello.id, root)?;
        self.check_incarnation(&mut stream, &hello, restored, false).await?;
        if hello.id == self.me() {
            self.hear_twin(stream, hello).await;
            return Err(io::Error::other("the caller has this peer's id"));
        }
        self.meet(hello.id, speaks)?;
        Ok((stream, hello))
    }
}

#[cfg(test)]
mod tests {
    use host::Host;

    use super::*;

    #[tokio::test]
    async fn earlier_programs_can_read_the_hello_only_of_a_peer_that_was_never_restored() {
        for (incarnation, is_readable) in [(Incarnation::FIRST, true), (Incarnation(7), false)] {
            let (near, mut far) = tokio::io::duplex(512);
            let terms =
                Terms { restored: Restored { incarnation, ..Restored::default() }, ..Terms::default() };
            let hello = Hello { id: PeerId(1), process: 1, address: String::new() };
            hello.write(terms, &mut (Box::new(near) as Box<dyn Stream>)).await.unwrap();
            let mut sent = Vec::new();
            far.read_to_end(&mut sent).await.unwrap();
            assert_eq!(sent.starts_with(b"SHRD\x1e"), is_readable);
        }
    }

    #[tokio::test]
    async fn a_member_cannot_claim_another_members_id() {
        let nets = Net::loopback(&Host::real("unused"), 3).await.unwrap();
        let greet_as = async |id| {
            let socket = nets[1].0.host.network().dial(nets[0].address()).await?;
            let tls = nets[1].0.tls.as_ref().unwrap();
            let mut stream: Box<dyn Stream> =
                Box::new(tls.connector.connect(identity::name(PeerId(0)), socket).await?);
            Hello { id, process: 1, address: String::new() }.write(Terms::default(), &mut stream).await?;
            Hello::read(&mut stream).await
        };
        assert!(greet_as(PeerId(1)).await.is_ok());
        assert!(greet_as(PeerId(2)).await.is_err());
    }
}
