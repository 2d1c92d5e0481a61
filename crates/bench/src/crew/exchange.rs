//! Parcels from every machine straight to every other, which together are far too much to pass through the leader.

use std::io;

use bytes::Bytes;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Crew;
use super::link::SILENCE;
use super::wire::Key;

/// Enough that one busy receiver does not hold up the rest.
const SENT_AT_ONCE: usize = 8;

impl Crew {
    /// The port at which this machine takes parcels.
    pub fn door(&self) -> u16 {
        self.door.as_ref().and_then(|(door, _)| door.local_addr().ok()).map_or(0, |address| address.port())
    }

    /// Sends each parcel to its address, and takes as many in return, one at a time.
    pub async fn exchange(
        &self,
        parcels: Vec<(String, Bytes)>,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some((door, key)) = &self.door else { return Ok(()) };
        let due = parcels.len();
        let send = |((address, parcel), key): ((String, Bytes), Key)| async move {
            let mut wire = key.call(TcpStream::connect(address).await?).await?;
            wire.send(parcel).await?;
            // Until the receiver hangs up, or the kernel would take all parcels at once and hold them in its memory.
            wire.next().await;
            Ok::<_, io::Error>(())
        };
        let parcels = parcels.into_iter().zip(std::iter::repeat(key.clone()));
        let sending = stream::iter(parcels).map(Ok).try_for_each_concurrent(SENT_AT_ONCE, send);
        let sending = AbortOnDropHandle::new(tokio::spawn(sending));
        let mut callers = key.callers(door);
        for _ in 0..due {
            let receiving = async {
                let mut wire = callers.next().await.ok_or(io::ErrorKind::UnexpectedEof)?;
                wire.next().await.ok_or(io::ErrorKind::UnexpectedEof)?
            };
            take(&timeout(SILENCE, receiving).await??)?;
        }
        timeout(2 * SILENCE, sending).await??
    }
}
