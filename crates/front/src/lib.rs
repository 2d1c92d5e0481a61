//! How clients reach a peer: HTTP, and PostgreSQL's protocol.
//!
//! Everything that arrives here is hostile until it has been checked. Each connection is served
//! apart, so whatever it sends can end only that connection; their number and their buffers are bounded.
//! This crate knows formats and tokens, and nothing of groups, stripes or routes.

mod arrival;
pub mod body;
mod cells;
mod connections;
mod door;
mod http;
mod intake;
mod listen;
mod lobby;
mod pace;
mod postgres;

use host::Host;
use peer::Peer;
use tokio::net::TcpListener;

pub use door::{Door, Plaintext};
pub use listen::bind;
pub use postgres::time_zone_set_by;

/// The longest statement, over either protocol.
const MAX_SQL_BYTES: usize = 1 << 20;
const MAX_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(24 * 3600);
/// Any connection may have this much of a request in memory, so a short one never waits for another client.
const FREE_BYTES: usize = 16 << 10;

/// Serves both ports. At `stop` it closes them, and returns once the requests that have begun are answered.
pub async fn serve(
    http: TcpListener,
    postgres: TcpListener,
    door: Door,
    peer: Peer,
    host: Host,
    stop: impl Future<Output = ()>,
) {
    let [http, postgres] = listen::Listener::pair([http, postgres], host.memory());
    let clients = [http.connections(), postgres.connections()];
    let intake = std::sync::Arc::new(intake::Intake::new(host.memory().clone()));
    tokio::select! {
        biased;
        () = http::serve(http, door.clone(), peer.clone(), host.clone(), intake.clone()) => {}
        () = postgres::serve(postgres, door, peer, host, intake) => {}
        () = stop => {}
    }
    futures::future::join_all(clients.iter().map(connections::Connections::see_out)).await;
}
