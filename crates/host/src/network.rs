//! Byte streams between machines. Addresses are `host:port`.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};

use crate::names;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for T {}

#[async_trait]
pub trait Network: Send + Sync + 'static {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Stream>>;
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
}

#[async_trait]
pub trait Listener: Send + 'static {
    async fn accept(&mut self) -> io::Result<Box<dyn Stream>>;
    /// The address with its real port, if port 0 was asked for.
    fn address(&self) -> io::Result<String>;
}

pub struct Tcp;

fn tuned(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    // What the kernel has taken can no longer be overtaken, so it gets little more than it can send.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(128 << 10).ok();
    #[cfg(target_os = "linux")]
    cap_pace(&stream);
    Ok(Box::new(Calling(stream)))
}

/// BBR never finds the speed of a connection that has only short bursts, and sends each at several times the most that it has
/// seen. Some are then lost, and a whole query waits for TCP's timeouts. See journal/what-a-slow-query-waits-for.md.
///
/// Other algorithms are left alone. A cap would make them pace too, by round trips that delayed acknowledgements inflate.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "none of socket2, nix and rustix wraps this option")]
fn cap_pace(stream: &TcpStream) {
    use std::os::fd::AsRawFd;

    use nix::libc::{SO_MAX_PACING_RATE, SOL_SOCKET, setsockopt};

    if socket2::SockRef::from(stream).tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        // About what one core can take in and use. A byte from another machine costs it more.
        let is_local = stream.peer_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback());
        let bytes_a_second: u32 = if is_local { 200_000_000 } else { 80_000_000 };
        let (value, len) = ((&raw const bytes_a_second).cast(), size_of_val(&bytes_a_second) as _);
        // SAFETY: the socket is open, and the kernel reads `len` bytes of a live value. If it fails, nothing is capped.
        unsafe { setsockopt(stream.as_raw_fd(), SOL_SOCKET, SO_MAX_PACING_RATE, value, len) };
    }
}

/// A socket on which what is written is soon answered.
///
/// After a pause Linux acknowledges each packet at once. A relay would then send a packet for every one that it gets from
/// each peer of its cell, and packets are most of its work.
struct Calling(TcpStream);

impl AsyncRead for Calling {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for Calling {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        // The kernel forgets this whenever a delayed acknowledgement has to be sent by itself.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.0).set_tcp_quickack(false).ok();
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[async_trait]
impl Network for Tcp {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        tuned(TcpStream::connect(&names::resolve(address).await?[..]).await?)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(TcpListener::bind(address).await?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        tuned(TcpListener::accept(self).await?.0)
    }

    fn address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}
