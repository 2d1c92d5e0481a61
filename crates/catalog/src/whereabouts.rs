//! Where this peer's id last ran, by its disk. A process does not start while another with its id answers there.
//!
//! Otherwise the newer of two processes ends the older. Copies of a running cluster's directories, started at other addresses
//! to try a backup, would then replace all its peers by old disks. And two processes that are both restarted would end each other for ever.

use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use consensus::Link;
use format::{Kind, files};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{TellAddress, timing};

use crate::gate::GateFile;
use crate::views::Views;

const FILE: Kind<String> = Kind::first("address", 23);
/// A process whose disk is frozen must end all the same.
const WRITE_LIMIT: Duration = Duration::from_secs(1);

/// `as_arbiter` is its address by the stored panels. That and the roster serve a directory of version 2.
pub(crate) async fn check_alone(link: &Link, as_arbiter: Option<String>) -> io::Result<()> {
    let (disk, me) = (link.host.disk().clone(), link.me());
    let noted = link.host.blocking(move || files::read(&*disk, FILE)).await?.pop();
    let may_ask = noted.is_some();
    let last = noted.or_else(|| link.roster()?.members.get(&me).cloned()).or(as_arbiter);
    let Some(last) = last.filter(|address| address != link.net.address()) else { return Ok(()) };
    check_silent(link, &last).await?;
    // It may have moved since this copy was made.
    let listed = if may_ask { ask_voters(link).await } else { None };
    match listed.filter(|listed| *listed != last) {
        Some(listed) => check_silent(link, &listed).await,
        None => Ok(()),
    }
}

async fn check_silent(link: &Link, address: &str) -> io::Result<()> {
    if !link.net.give_way_to(address).await {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "{} is running at {address}; to move it, stop that process first; to try a backup, use a network that cannot reach it",
        link.me()
    )))
}

async fn ask_voters(link: &Link) -> Option<String> {
    let others = link.voters_by_health().into_iter().filter(|&voter| voter != link.me());
    let replies = FuturesUnordered::from_iter(others.map(|voter| link.net.call(voter, TellAddress)));
    let mut addresses = replies.filter_map(|reply| ready(reply.ok().flatten()));
    link.within(timing::ANSWER, addresses.next()).await.ok()?
}

pub(crate) fn serve(link: &Link, views: Arc<Views>) {
    link.net.serve(move |from, TellAddress| ready(views.view().peer(from).map(|it| it.address.clone())));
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
