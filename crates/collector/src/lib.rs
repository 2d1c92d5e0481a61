//! Listeners that turn syslog, NetFlow v9, IPFIX and sFlow into appends.
//!
//! `receive` takes messages from the senders that are allowed, `parse` makes records of them, and `deliver` appends those
//! in batches. None of these protocols acknowledges anything, so a record can be lost until its batch is committed. Every
//! loss that a listener can see is counted (`counters`), and no record is stored twice.
//!
//! Records wait in a bounded queue in memory, and are never written to a disk or a log. Sockets are read and parsed on a
//! thread of their own, so a flood cannot hold up the peer's pings, nor a busy peer the sockets. With no listener there is no thread.

mod config;
mod counters;
mod deliver;
mod framing;
mod parse;
mod queue;
mod receive;
mod record;

use std::io;
use std::net::SocketAddr;

pub use config::{Allowed, Listener, Protocol};
use host::Host;
use peer::Peer;

/// The statements that create the ready-made tables and their rollups.
pub const SYSLOG_TABLE: &str = include_str!("../tables/syslog.sql");
pub const FLOWS_TABLE: &str = include_str!("../tables/flows.sql");

/// sFlow's records nest, and their parser recurses. Only the pages that it touches cost memory.
const STACK_BYTES: usize = 32 << 20;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {0}")]
    Bind(SocketAddr, #[source] io::Error),
    #[error("cannot start the listeners' thread")]
    Thread(#[from] io::Error),
}

/// Returns once every port is open. The listeners live as long as the process.
pub fn start(listeners: Vec<Listener>, peer: &Peer, host: &Host) -> Result<(), StartError> {
    if listeners.is_empty() {
        return Ok(());
    }
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let (runtime, mut all_counters) = (runtime.enable_all().build()?, Vec::new());
    let mut open = |number, listener: Listener| {
        let (address, table) = (listener.listen, listener.table().to_owned());
        let (queue, batches) = queue::bounded();
        let counters = receive::start(listener, queue, host.clone(), runtime.handle())
            .map_err(|error| StartError::Bind(address, error))?;
        let producer = peer.producer_of_listener(number);
        tokio::spawn(host::vital(deliver::run(peer.clone(), table, producer, batches, counters.clone())));
        all_counters.push(counters);
        Ok(())
    };
    if let Err(error) = listeners.into_iter().enumerate().try_for_each(|(n, listener)| open(n, listener)) {
        runtime.shutdown_background();
        return Err(error);
    }
    peer.add_metrics(move |registry| counters::register(&all_counters, registry));
    let thread = std::thread::Builder::new().name("listeners".into()).stack_size(STACK_BYTES);
    thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(())
}
