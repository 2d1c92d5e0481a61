//! Reads a socket in large gulps for rustls, which asks for 4 KiB at a time, and holds no buffer at rest.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use host::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(crate) struct ReadAhead {
    stream: Box<dyn Stream>,
    surplus: Vec<u8>,
    taken: usize,
    /// Whether the last read filled the caller's buffer.
    has_more: bool,
}

impl ReadAhead {
    pub(crate) fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream, surplus: Vec::new(), taken: 0, has_more: false }
    }

    /// Not inlined, since a function touches every page of its stack frame, and most reads are of a few hundred bytes.
    #[inline(never)]
    fn gulp(&mut self, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let mut space = [MaybeUninit::uninit(); 64 << 10];
        let mut gulp = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut gulp))?;
        let (now, later) = gulp.filled().split_at(gulp.filled().len().min(out.remaining()));
        out.put_slice(now);
        (self.surplus, self.taken, self.has_more) = (later.to_vec(), 0, out.remaining() == 0);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.surplus.is_empty() && this.has_more {
            return this.gulp(context, out);
        } else if this.surplus.is_empty() {
            ready!(Pin::new(&mut this.stream).poll_read(context, out))?;
            this.has_more = out.remaining() == 0;
        } else {
            let end = this.surplus.len().min(this.taken + out.remaining());
            out.put_slice(&this.surplus[this.taken..end]);
            this.taken = end;
            if end == this.surplus.len() {
                this.surplus = Vec::new();
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
