//! When a client's bytes reached this machine. The kernel takes them in while the process is paused or busy.

use std::os::fd::RawFd;
use std::time::Duration;

use tokio::time::Instant;

/// No byte that has been read from the socket arrived later than this.
pub fn last_on(socket: RawFd) -> Instant {
    // In this order, a pause between the two makes the arrival seem later, and not earlier.
    let (silence, now) = (since_last_data(socket), Instant::now());
    now.checked_sub(silence).unwrap_or(now)
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "none of socket2, nix and rustix wraps this option")]
fn since_last_data(socket: RawFd) -> Duration {
    use nix::libc::{IPPROTO_TCP, TCP_INFO, getsockopt, socklen_t, tcp_info};

    let mut length = size_of::<tcp_info>() as socklen_t;
    // SAFETY: `tcp_info` is plain integers, and the kernel writes at most `length` bytes of it. If the call fails, it stays zero.
    let info = unsafe {
        let mut info: tcp_info = std::mem::zeroed();
        getsockopt(socket, IPPROTO_TCP, TCP_INFO, (&raw mut info).cast(), &raw mut length);
        info
    };
    Duration::from_millis(info.tcpi_last_data_recv.into())
}

#[cfg(not(target_os = "linux"))]
fn since_last_data(_: RawFd) -> Duration {
    Duration::ZERO
}
