//! Two processes with one id. They can greet each other, but only so that one of them ends, or that a command has the other found the cluster.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use host::Stream;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::handshake::Hello;
use crate::{Net, PeerId, Request};

const TAKING_OVER: u8 = 1;
const FOUNDING: u8 = 2;

/// The reply to a request to found the cluster.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Founded {
    Now,
    /// The process will do it once these seeds have answered too, if they know of no cluster.
    OnceAnswered(Vec<PeerId>),
    /// It knows of the cluster, or a seed does.
    Earlier,
}

pub(crate) type Founder = Arc<dyn Fn() -> BoxFuture<'static, Founded> + Send + Sync>;

/// Asks where the catalog lists the caller. It needs no witnesses, since only a process with the caller's key counts there.
#[derive(Serialize, Deserialize)]
pub struct TellAddress;

impl Request for TellAddress {
    type Reply = Option<String>;
    const NAME: &'static str = "catalog.tell_address";
}

impl Net {
    /// Resolves, with its address, once another process has taken this one's place. This one must then end.
    pub async fn superseded(&self) -> String {
        let mut twin = self.0.twin.subscribe();
        let address = twin.wait_for(Option::is_some).await.ok().and_then(|address| address.clone());
        address.expect("this owns the sender")
    }

    /// If a process with this id answers at `address`, this one is superseded. Returns whether it is.
    pub async fn give_way_to(&self, address: &str) -> bool {
        let is_there = self.greet_twin(address).await.is_some();
        if is_there {
            self.0.twin.send_replace(Some(address.to_owned()));
        }
        is_there
    }

    /// If a process with this id answers at `address`, that one is superseded.
    pub async fn take_over_from(&self, address: &str) {
        if let Some(mut stream) = self.greet_twin(address).await
            && stream.write_u8(TAKING_OVER).await.is_ok()
        {
            let _ = stream.shutdown().await;
        }
    }

    /// `found` serves those who have this peer's own key. It must end within the time that a handshake may take.
    pub fn serve_founding<F>(&self, found: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = Founded> + Send + 'static,
    {
        *self.0.founder.lock() = Some(Arc::new(move || found().boxed()));
    }

    /// Asks the process with this id at `address` to found the cluster.
    pub async fn ask_to_found(&self, address: &str) -> io::Result<Founded> {
        let (mut stream, _) = self.dial(self.me(), address, true, || ()).await?;
        stream.write_u8(FOUNDING).await?;
        stream.flush().await?;
        let mut reply = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut reply).await?;
        postcard::from_bytes(&reply).map_err(io::Error::other)
    }

    async fn found_for(&self, mut stream: Box<dyn Stream>) -> io::Result<()> {
        let found = self.0.founder.lock().clone().ok_or(io::ErrorKind::Unsupported)?;
        let reply = postcard::to_stdvec(&found().await).map_err(io::Error::other)?;
        stream.write_u16(reply.len().try_into().map_err(io::Error::other)?).await?;
        stream.write_all(&reply).await?;
        stream.shutdown().await
    }

    async fn greet_twin(&self, address: &str) -> Option<Box<dyn Stream>> {
        let (stream, hello) = self.dial(self.me(), address, true, || ()).await.ok()?;
        // A peer may have several addresses.
        (hello.process != self.0.hello.process).then_some(stream)
    }

    pub(crate) async fn hear_twin(&self, mut stream: Box<dyn Stream>, hello: Hello) {
        match stream.read_u8().await {
            Ok(TAKING_OVER) => _ = self.0.twin.send_replace(Some(hello.address)),
            Ok(FOUNDING) => {
                if let Err(error) = self.found_for(stream).await {
                    tracing::debug!(%error, "cannot answer `found`");
                }
            }
            _ => {}
        }
    }
}
