//! Where this peer's id last ran, by its disk. A process does not start while another with its id answers there.
//!
//! Otherwise the newer of two processes ends the older. Copies of a running cluster's directories, started at other addresses
//! to try a backup, would then replace all its peers by old disks. And two processes that are both restarted would end each other for ever.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use consensus::Link;
use format::{Kind, files};

use crate::gate::GateFile;

const FILE: Kind<String> = Kind::first("address", 23);
/// A process whose disk is frozen must end all the same.
const WRITE_LIMIT: Duration = Duration::from_secs(1);

/// `as_arbiter` is its address by the stored panels. That and the roster serve a directory of version 2.
pub(crate) async fn check_alone(link: &Link, as_arbiter: Option<String>) -> io::Result<()> {
    let (disk, me) = (link.host.disk().clone(), link.me());
    let noted = link.host.blocking(move || files::read(&*disk, FILE)).await?.pop();
    let last = noted.or_else(|| link.roster()?.members.get(&me).cloned()).or(as_arbiter);
    match last.filter(|address| address != link.net.address()) {
        Some(address) if link.net.give_way_to(&address).await => Err(io::Error::other(format!(
            "{me} is running at {address}; to move it, stop that process first; to try a backup, use a network that cannot reach it"
        ))),
        _ => Ok(()),
    }
}

pub(crate) async fn note_own(link: Arc<Link>, gate: Arc<GateFile>) {
    _ = gate.saved.subscribe().wait_for(|gate| gate.is_some_and(|it| it.floor >= format::V3)).await;
    note(&link, link.net.address().to_owned()).await;
}

pub(crate) async fn note(link: &Link, address: String) {
    let disk = link.host.disk().clone();
    let write = link.host.blocking(move || match files::read(&*disk, FILE)?.contains(&address) {
        true => Ok(()),
        false => files::replace(&*disk, FILE, [address]).map(drop),
    });
    if let Ok(Err(error)) = tokio::time::timeout(WRITE_LIMIT, write).await {
        tracing::warn!(%error, "cannot note where this peer runs");
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(super::FILE);
    }
}
