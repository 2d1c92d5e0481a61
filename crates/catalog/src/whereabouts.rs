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
use layout::log::LOSSES;
use net::{PeerId, TellAddress, timing};

use crate::gate::GateFile;
use crate::routes::Routes;
use crate::views::Views;

const FILE: Kind<String> = Kind::first("address", 23);
/// A process whose disk is frozen must end all the same.
const WRITE_LIMIT: Duration = Duration::from_secs(1);
/// Every start pays for these, if the voters are silent.
const USUAL_WAIT: Duration = Duration::from_secs(1);
const USUALLY_ASKED: usize = LOSSES + 1;

/// `as_arbiter` is its address by the stored panels. That and the roster serve a directory of version 2.
pub(crate) async fn check_alone(link: &Link, routes: &Routes, as_arbiter: Option<String>) -> io::Result<()> {
    let (disk, me) = (link.host.disk().clone(), link.me());
    let noted = link.host.blocking(move || files::read(&*disk, FILE)).await?.pop();
    let may_ask = noted.is_some();
    let last = noted.or_else(|| link.roster()?.members.get(&me).cloned()).or(as_arbiter);
    let elsewhere = last.filter(|address| address != link.net.address());
    let mut voters = routes.own_voters();
    voters.retain(|&voter| voter != me && may_ask);
    // The peer may have moved since this directory was copied, or left behind.
    let listed = match &elsewhere {
        Some(last) => {
            check_silent(link, last).await?;
            ask(link, voters, timing::ANSWER).await
        }
        None => ask(link, routes.few_of(voters).into_iter().take(USUALLY_ASKED), USUAL_WAIT).await,
    };
    let is_news = |listed: &String| listed != link.net.address() && Some(listed) != elsewhere.as_ref();
    let Some(listed) = listed.filter(is_news) else { return Ok(()) };
    let alone = check_silent(link, &listed).await;
    if alone.is_err() {
        // The next start need not call anybody, which would cost the other process its connections.
        note(link, listed).await;
    }
    alone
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

async fn ask(link: &Link, voters: impl IntoIterator<Item = PeerId>, limit: Duration) -> Option<String> {
    let replies =
        FuturesUnordered::from_iter(voters.into_iter().map(|voter| link.net.call(voter, TellAddress)));
    let mut addresses = replies.filter_map(|reply| ready(reply.ok().flatten()));
    link.within(limit, addresses.next()).await.ok()?
}

pub(crate) fn serve(link: &Link, views: Arc<Views>) {
    link.net.serve(move |from, TellAddress| ready(views.view().peer(from).map(|it| it.address.clone())));
}

pub(crate) async fn note_own(link: Arc<Link>, gate: Arc<GateFile>) {
    _ = gate.saved.subscribe().wait_for(|gate| gate.is_some_and(|it| link.net.program().serves(it))).await;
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
