//! The loop by which a peer builds the chains that fall to it, and keeps its own sheets complete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{BuildId, RollupId, View};
use code::PARITY;
use tokio::time::Instant;

use super::build::Chain;
use crate::Node;
use crate::error::Failure;

/// The least time between two looks at a catalog that changes with every append.
/// The I/O thread does other work after looking at so many.
const ROLLUPS_IN_A_TURN: usize = 1024;
const PACE: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(2);
/// How long sheets that the catalog does not list are kept: for a build that is about to be
/// recorded, or a query that is still reading one that was merged.
const LINGER: Duration = Duration::from_secs(10);

/// If a chain has not grown for this long while stripes wait, the next member builds too. Each further one waits
/// [`LONGER`] times as long, so that a cell which is only busy does little twice.
const STALL: Duration = Duration::from_secs(5);
const LONGER: u32 = 4;

/// For each chain at which this peer may get a turn.
type Stalls = BTreeMap<RollupId, Stall>;

/// For each build that this peer lacks, since when it has not found ten members that have it.
type Unreadable = BTreeMap<BuildId, Instant>;

/// Stripes have waited since then, and the `last` [progress](View::progress_of) was the same.
#[derive(Clone, Copy)]
struct Stall {
    last: [Option<BuildId>; 2],
    since: Instant,
}

impl Stall {
    fn observe(earlier: Option<Stall>, last: [Option<BuildId>; 2], now: Instant) -> Stall {
        earlier.filter(|stall| stall.last == last).unwrap_or(Stall { last, since: now })
    }

    /// Whether the member at `place` in line, from 1, should build too.
    fn calls_for(self, place: usize, now: Instant) -> bool {
        now - self.since >= STALL * LONGER.pow(place as u32 - 1)
    }
}

pub(crate) async fn tend(node: Arc<Node>) {
    node.rollups.recover().await;
    let mut views = node.catalog.watch();
    let mut unlisted: BTreeMap<BuildId, Instant> = BTreeMap::new();
    let (mut stalls, mut unreadable) = (Stalls::new(), Unreadable::new());
    loop {
        let view = views.borrow_and_update().clone();
        let (listed, failed) = work(&node, &view, &mut stalls, &mut unreadable).await;

        let (now, held) = (Instant::now(), node.rollups.held());
        let strays = held.difference(&listed).filter(|_| view.peer(node.net.me()).is_some());
        unlisted = strays.map(|build| (*build, unlisted.get(build).copied().unwrap_or(now))).collect();
        for (&build, _) in unlisted.iter().filter(|(_, since)| now - **since > LINGER) {
            node.rollups.remove(build).await;
        }

        tokio::time::sleep(if failed { RETRY } else { PACE }).await;
        // Damage is found by reads, which do not change the catalog, so look again now and then.
        let idle = if stalls.is_empty() { LINGER } else { RETRY };
        let _ = tokio::time::timeout(if failed { Duration::ZERO } else { idle }, views.changed()).await;
    }
}

/// Returns the builds that this peer should hold, and whether anything must be tried again.
async fn work(
    node: &Node,
    view: &View,
    stalls: &mut Stalls,
    unreadable: &mut Unreadable,
) -> (BTreeSet<BuildId>, bool) {
    let (me, held) = (node.net.me(), node.rollups.held());
    let (mut listed, mut failed) = (BTreeSet::new(), false);
    let (earlier, was_unreadable) = (std::mem::take(stalls), std::mem::take(unreadable));
    for (place, rollup) in view.rollups().enumerate() {
        if place % ROLLUPS_IN_A_TURN == ROLLUPS_IN_A_TURN - 1 {
            tokio::task::yield_now().await;
        }
        let Some(group) = view.keeper(rollup.id) else { continue };
        let Some(slot) = group.slot_of(me) else { continue };
        let chain = Chain { node, view, group, rollup };
        for build in chain.builds() {
            listed.insert(build.id);
            if !held.contains(&build.id) {
                let since = was_unreadable.get(&build.id).copied().unwrap_or_else(Instant::now);
                let mended = chain.mend(build, slot, since.elapsed() >= node.grace).await;
                if let Err(Failure::Missing(_)) = mended {
                    unreadable.insert(build.id, since);
                }
                failed |= mended.is_err();
            }
        }
        let has_turn = match place_in_line(&chain) {
            Some(0) => true,
            Some(place) if view.unrolled(rollup).next().is_some() => {
                let (last, now) = (view.progress_of(rollup.id), Instant::now());
                let stall = Stall::observe(earlier.get(&rollup.id).copied(), last, now);
                stalls.insert(rollup.id, stall);
                stall.calls_for(place, now)
            }
            _ => false,
        };
        failed |= has_turn && chain.advance().await.is_err();
    }
    (listed, failed)
}

/// This peer's place among the five members who may build, the last builder first. New chains are dealt round the
/// members. Two who build at once only waste work, since the catalog takes the first.
fn place_in_line(chain: &Chain) -> Option<usize> {
    let members = chain.group.members;
    let last = chain.builds().last().and_then(|build| members.iter().position(|&peer| peer == build.builder));
    let first = last.unwrap_or((chain.group.id.0 + chain.rollup.id.0) as usize % members.len());
    let line =
        members.into_iter().cycle().skip(first).take(members.len()).filter(|&peer| chain.view.is_up(peer));
    line.take(PARITY + 1).position(|peer| peer == chain.node.net.me())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_join_in_one_by_one_until_the_chain_grows() {
        let (began, mut stall) = (Instant::now(), None);
        let mut helpers = |seconds, last| {
            let now = began + Duration::from_secs(seconds);
            let stall = *stall.insert(Stall::observe(stall, [Some(BuildId(last)), None], now));
            (1..=PARITY).filter(|&place| stall.calls_for(place, now)).count()
        };
        let seen =
            [(0, 1), (4, 1), (5, 1), (20, 1), (21, 2), (26, 2)].map(|(seconds, last)| helpers(seconds, last));
        assert_eq!(seen, [0, 0, 1, 2, 0, 1]);
    }
}
