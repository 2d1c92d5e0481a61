//! PostgreSQL's protocol, with a token as the password.
//!
//! A connection is one straight line: `login`, then a `session`. A session cannot be made without a permit, so nothing
//! reaches a statement without passing the login, whatever errors come before.
//!
//! `wire` reads messages and writes them. `session` handles simple queries, and `extended` prepared ones. Both come to
//! `statement`, which hands SQL to the peer, and itself answers the `command`s that only concern the session.

mod command;
mod complaint;
mod copy;
mod copy_from;
mod extended;
mod login;
mod rows;
mod session;
mod settings;
mod statement;
mod transaction;
mod values;
mod wire;

use std::io;
use std::sync::Arc;

use host::Host;
use peer::Peer;
use pgwire::api::ConnectionManager;
use tokio::net::TcpStream;

pub use self::command::time_zone_set_by;
use self::login::Method;
use self::session::Session;
use self::wire::Wire;
use crate::connections::Connection;
use crate::door::{Door, Visitor};
use crate::intake::Intake;
use crate::listen::Listener;

/// What all connections share.
struct Port {
    door: Door,
    peer: Peer,
    host: Host,
    intake: Arc<Intake>,
    /// The sessions, by the keys that cancel their statements.
    sessions: Arc<ConnectionManager>,
}

/// Never returns.
pub async fn serve(listener: Listener, door: Door, peer: Peer, host: Host, intake: Arc<Intake>) {
    let port = Arc::new(Port { door, peer, host, intake, sessions: Arc::default() });
    listener
        .accept(|stream, connection| {
            let port = port.clone();
            async move {
                if let Err(error) = converse(&port, stream, connection).await {
                    tracing::debug!(%error, "a PostgreSQL connection ended badly");
                }
            }
        })
        .await;
}

async fn converse(port: &Port, stream: TcpStream, connection: Connection) -> io::Result<()> {
    let Visitor { stream, private, local } = port.door.admit_postgres(stream, &connection).await?;
    let mut wire = Wire::new(stream, connection);
    let method = private.then_some(if local { Method::Password } else { Method::Scram });
    match login::log_in(port, &mut wire, method).await {
        // Boxed, so that a stranger's task is small.
        Ok(Some((permit, settings))) => Box::pin(Session::serve(port, wire, permit, settings)).await,
        Ok(None) => wire.close().await,
        Err(failure) => wire.hang_up(failure).await,
    }
}
