//! Finds the members that answer this relay, and reach too few of their group to lead a task or to rebuild a slice.
//!
//! Each would find that out by itself, in a second for every task or step that it is given, and those seconds add up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flow::CROWDED;
use futures::future::join_all;
use layout::{DATA, GroupId, PARITY};
use net::{Net, PeerId};
use parking_lot::Mutex;
use rebuild::Scan;
use tokio::time::Instant;

/// A group is asked no more often, and its answer counts for twice as long.
const EVERY: Duration = Duration::from_secs(3);

/// When each group was last asked, and which of its members were cut off.
#[derive(Clone, Default)]
pub(crate) struct Links(Arc<Mutex<BTreeMap<GroupId, Finding>>>);

type Finding = (Instant, Vec<PeerId>);

impl Links {
    /// For a group whose tasks take long.
    pub(super) fn check(&self, net: &Net, scan: &Scan) {
        let (mut groups, group) = (self.0.lock(), scan.group);
        if net.usual().lag >= CROWDED || groups.get(&group).is_some_and(|(asked, _)| asked.elapsed() < EVERY)
        {
            return;
        }
        groups.entry(group).or_insert((Instant::now(), Vec::new())).0 = Instant::now();
        let (links, net, members) = (self.clone(), net.clone(), scan.members.to_vec());
        tokio::spawn(async move {
            let cut_off = async |&peer| (net.reached_by(peer, &members).await?.len() < DATA).then_some(peer);
            let found = Vec::from_iter(join_all(members.iter().map(cut_off)).await.into_iter().flatten());
            // The group cannot do without more.
            let found = if found.len() <= PARITY { found } else { Vec::new() };
            links.0.lock().entry(group).and_modify(|(_, known)| *known = found);
        });
    }

    pub(super) fn cut_off(&self) -> Vec<PeerId> {
        let mut groups = self.0.lock();
        groups.retain(|_, (asked, _)| asked.elapsed() < EVERY * 2);
        groups.values().flat_map(|(_, peers)| peers).copied().collect()
    }
}
