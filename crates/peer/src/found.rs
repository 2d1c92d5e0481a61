//! Asking the first seed, from another process, to found the cluster. The asker proves itself by that peer's own key.

use std::io;

use host::Host;
use net::{Founded, Net};

use crate::{Config, upgrade};

/// It touches no disk.
pub async fn ask_to_found(first_seed: &Config, host: Host) -> io::Result<Founded> {
    let Config { id, listen, advertise, credentials, .. } = first_seed.clone();
    let net =
        Net::start(net::Config { id, listen: "127.0.0.1:0".into(), advertise: None, credentials }, host);
    let net = Stopping(net.await?);
    net.0.run_as(upgrade::PROGRAM, None);
    match (net.0.ask_to_found(&listen).await, advertise) {
        // Only a cluster that has existed can have been restored.
        (Err(_), _) if !net.0.outsiders().is_empty() => Ok(Founded::Earlier),
        (Err(_), Some(address)) => net.0.ask_to_found(&address).await,
        (reply, _) => reply,
    }
}

struct Stopping(Net);

impl Drop for Stopping {
    fn drop(&mut self) {
        self.0.shutdown();
    }
}
