//! A narrow, distant link that all of a peer's connections share.
//!
//! The whole of the added round trip is spent on the way in. No exchange can tell, and so nothing that was written
//! is held here, where it would need a task to send it.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use async_trait::async_trait;
use host::{Listener, Network, Stream, Tcp};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep_until};

use super::{Drag, millis, transfer};

/// What one connection sends or receives in a turn.
const BURST: usize = 16 << 10;
/// Like TCP's window: the most that one connection has on its way in.
const WINDOW: usize = 256 << 10;

pub struct SlowNetwork(pub Arc<Drag>);

struct SlowListener(Box<dyn Listener>, Arc<Drag>);

#[async_trait]
impl Network for SlowNetwork {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        Ok(slow_stream(Tcp.dial(address).await?, &self.0))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(SlowListener(Tcp.listen(address).await?, self.0.clone())))
    }
}

#[async_trait]
impl Listener for SlowListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        Ok(slow_stream(self.0.accept().await?, &self.1))
    }

    fn address(&self) -> io::Result<String> {
        self.0.address()
    }
}

pub fn slow_stream(inner: Box<dyn Stream>, drag: &Arc<Drag>) -> Box<dyn Stream> {
    Box::new(SlowStream { inner, drag: drag.clone(), coming: VecDeque::new(), end: None, sending: None })
}

struct SlowStream {
    inner: Box<dyn Stream>,
    drag: Arc<Drag>,
    /// Bytes that have been read from `inner`, each run with the timer of its arrival.
    coming: VecDeque<(Pin<Box<Sleep>>, Vec<u8>)>,
    /// How `inner` ended, to be told after those.
    end: Option<io::Result<()>>,
    /// The turn that the next write waits for, and the bytes that it pays for.
    sending: Option<(Pin<Box<Sleep>>, usize)>,
}

fn timer(due: Instant) -> Pin<Box<Sleep>> {
    Box::pin(sleep_until(due.into()))
}

impl SlowStream {
    /// Reads ahead, so that bytes that were sent together are late together.
    fn take_in(&mut self, context: &mut Context<'_>) {
        let slowness = self.drag.slowness();
        while self.end.is_none() && self.coming.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < WINDOW {
            let mut room = [0; BURST];
            let mut read = ReadBuf::new(&mut room);
            match Pin::new(&mut self.inner).poll_read(context, &mut read) {
                Poll::Pending => return,
                Poll::Ready(Ok(())) if !read.filled().is_empty() => {
                    let through = self.drag.inbound.turn(transfer(read.filled().len(), slowness.link_kib_s));
                    self.coming
                        .push_back((timer(through + millis(slowness.round_trip_ms)), read.filled().to_vec()));
                }
                Poll::Ready(end) => self.end = Some(end),
            }
        }
    }
}

impl AsyncRead for SlowStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let slowness = self.drag.slowness();
        if slowness.round_trip_ms > 0 || slowness.link_kib_s > 0 {
            self.take_in(context);
        } else if self.coming.is_empty() && self.end.is_none() {
            return Pin::new(&mut self.inner).poll_read(context, buffer);
        }
        let Some((arrival, bytes)) = self.coming.front_mut() else {
            return self.end.take().map_or(Poll::Pending, Poll::Ready);
        };
        ready!(arrival.as_mut().poll(context));
        buffer.put_slice(bytes.drain(..bytes.len().min(buffer.remaining())).as_slice());
        if bytes.is_empty() {
            self.coming.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SlowStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let SlowStream { inner, drag, sending, .. } = self.get_mut();
        let rate = drag.slowness().link_kib_s;
        if rate == 0 {
            *sending = None;
            return Pin::new(inner).poll_write(context, bytes);
        }
        let (turn, paid) = sending.get_or_insert_with(|| {
            let burst = bytes.len().min(BURST);
            (timer(drag.outbound.turn(transfer(burst, rate))), burst)
        });
        ready!(turn.as_mut().poll(context));
        let written = ready!(Pin::new(inner).poll_write(context, &bytes[..bytes.len().min(*paid)]));
        *sending = None;
        Poll::Ready(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.drag.slowness().link_kib_s == 0 {
            return Pin::new(&mut self.inner).poll_write_vectored(context, parts);
        }
        let burst: Vec<u8> = parts.iter().flat_map(|part| part.iter().copied()).take(BURST).collect();
        self.poll_write(context, &burst)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn bytes_come_whole_and_in_order_but_no_sooner_than_the_link_allows() -> io::Result<()> {
        let (drag, (near, mut far)) = (Arc::new(Drag::default()), duplex(4096));
        drag.obey(br#"{"round_trip_ms": 100, "link_kib_s": 4000}"#);
        let mut near = slow_stream(Box::new(near), &drag);
        let sent: Vec<u8> = (0..400 << 10).map(|n: u32| (n % 251) as u8).collect();
        let (began, mut echoed) = (Instant::now(), Vec::new());
        let echo = async move {
            let mut bytes = vec![0; 400 << 10];
            far.read_exact(&mut bytes).await?;
            far.write_all(&bytes).await
        };
        let ask = async {
            near.write_all(&sent).await?;
            near.read_to_end(&mut echoed).await
        };
        tokio::try_join!(echo, ask)?;
        assert!(echoed == sent && began.elapsed() >= millis(300));
        Ok(())
    }
}
