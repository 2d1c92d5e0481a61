//! Connections between machines that have the same token.
//!
//! Each derives a throwaway authority from it, and they meet under mutual TLS. So the token never travels.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use net::PeerId;
use net::identity::{self, Authority, Tls};
use ring::digest::{SHA256, digest};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsStream;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

/// All have this name, since any of them could issue any other.
const MEMBER: PeerId = PeerId(0);
const LARGEST_FRAME: usize = 1 << 30;
const MOST_HANDSHAKES: usize = 1024;
const HANDSHAKE: Duration = super::link::SILENCE;

pub type Wire = Framed<TlsStream<TcpStream>, LengthDelimitedCodec>;

fn wire(stream: TlsStream<TcpStream>) -> Wire {
    let _ = stream.get_ref().0.set_nodelay(true);
    LengthDelimitedCodec::builder().max_frame_length(LARGEST_FRAME).new_framed(stream)
}

#[derive(Clone)]
pub struct Key(Arc<Tls>);

impl Key {
    pub fn of(token: &str) -> io::Result<Key> {
        let secret = digest(&SHA256, format!("crew {token}").as_bytes());
        let secret = secret.as_ref().try_into().expect("SHA-256 has 32 bytes");
        let tls = || Tls::new(&Authority::from_secret(secret)?.issue(MEMBER)?, MEMBER);
        Ok(Key(Arc::new(tls().map_err(io::Error::other)?)))
    }

    pub async fn call(&self, stream: TcpStream) -> io::Result<Wire> {
        let hint = |error| io::Error::other(format!("{error}; all machines need the same token"));
        Ok(wire(self.0.connector.connect(identity::name(MEMBER), stream).await.map_err(hint)?.into()))
    }

    /// Those who come with the same key.
    pub fn callers(&self, door: &TcpListener) -> impl Stream<Item = Wire> + Unpin {
        let knocks = stream::poll_fn(move |context| door.poll_accept(context).map(Some));
        let greet = move |knock: io::Result<_>| async move {
            let (stream, _) = knock.ok()?;
            Some(wire(timeout(HANDSHAKE, self.0.acceptor.accept(stream)).await.ok()?.ok()?.into()))
        };
        knocks.map(greet).buffer_unordered(MOST_HANDSHAKES).filter_map(std::future::ready)
    }
}
