//! Listening for clients.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use host::Memory;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::connections::{Connection, Connections, make_way};
use crate::lobby::Lobby;

#[cfg(target_os = "linux")]
const UNREAD: Duration = Duration::from_secs(60);
const BACKLOG: u32 = 1024;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

/// Binds a port even while connections of the peer's last life linger on it.
pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Inherited by each connection: a client that vanishes must not keep its place for ever.
    socket.set_keepalive(true)?;
    socket.set_nodelay(true)?;
    // Nor may one that has stopped reading keep its answer's memory.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(UNREAD))?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub struct Listener {
    socket: TcpListener,
    connections: Connections,
    /// Those of the other port, which takes descriptors from the same stock.
    others: Connections,
}

impl Listener {
    pub fn pair([first, second]: [TcpListener; 2], memory: &Memory) -> [Self; 2] {
        let (one, other) = (Connections::new(memory.clone()), Connections::new(memory.clone()));
        [
            Self { socket: first, connections: one.clone(), others: other.clone() },
            Self { socket: second, connections: other, others: one },
        ]
    }

    pub fn connections(&self) -> Connections {
        self.connections.clone()
    }

    /// Never returns.
    pub async fn accept<F>(self, serve: impl Fn(TcpStream, Connection) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut lobby = Lobby::default();
        loop {
            match lobby.serve_until(self.socket.accept()).await {
                Ok((stream, _)) => {
                    let connection = self.connections.open();
                    let work = connection.clone().serve(serve(stream, connection.clone()));
                    lobby.enter(work, move || connection.has_token());
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    if host::is_shortage(&error) {
                        make_way([&self.connections, &self.others]);
                    }
                    lobby.serve_until(tokio::time::sleep(PAUSE_AFTER_ERROR)).await;
                }
            }
        }
    }
}
