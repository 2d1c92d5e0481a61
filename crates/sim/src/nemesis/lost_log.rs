//! The one fault that may lose acknowledged appends: the catalog's log loses its end, and an operator runs `recover`.

use std::ops::Range;

use futures::future::{join, join_all};
use layout::Snapshot;
use net::PeerId;

use super::Nemesis;
use crate::disk::Image;

fn is_of_catalog(name: &str) -> bool {
    name.starts_with("catalog/")
}

impl Nemesis<'_> {
    /// Only four voters keep a log, which is some seconds old. Returns the snapshots that were given up, or `None` if
    /// `recover` never succeeded.
    pub async fn lose_end_of_log(&self) -> Option<Range<Snapshot>> {
        let (world, dice) = (self.world, &self.dice);
        world.peers().for_each(|peer| _ = self.impair(peer));
        world.sleep(dice.roll(500..2000)).await;
        self.next_proposal().await;
        let four = self.voters.borrow().iter().copied().take(4).collect::<Vec<_>>();
        let old_logs: Vec<_> = four.iter().map(|&peer| self.files_of(peer, is_of_catalog)).collect();
        // Dead, they may keep entries that the others overwrite. Alive, they let more happen meanwhile.
        if dice.one_in(2) {
            four.iter().for_each(|&peer| world.kill(peer));
        }
        let leaving = dice.some(dice.roll(0..5), world.running());
        let drains = join_all(leaving.iter().map(|&peer| world.drain(world.any_running(), peer, true)));
        let span = dice.roll(2000..9000);
        join(world.within(span, drains), world.sleep(span)).await;

        let is_blackout = dice.one_in(4);
        tracing::warn!(?four, ?leaving, is_blackout, "the end of the log is lost");
        for peer in world.peers() {
            let has_log = world.site(peer).disk.after_power_loss().contains_key("catalog/checkpoint");
            if has_log {
                let mut image = self.files_of(peer, |name| !is_of_catalog(name));
                let old_log = four.iter().position(|&it| it == peer).map(|place| old_logs[place].clone());
                image.extend(old_log.unwrap_or_default());
                world.swap_disk(peer, image);
            } else if is_blackout {
                world.cut_power(peer);
            }
        }
        world.peers().for_each(|peer| world.start(peer));
        for _ in 0..5 {
            world.sleep(1000).await;
            if let Some(recovery) = world.recover(dice.pick(&four)).await {
                tracing::warn!(?recovery);
                return Some(Snapshot(recovery.kept.0 + 1)..recovery.resumed);
            }
        }
        None
    }

    fn files_of(&self, peer: PeerId, wanted: impl Fn(&str) -> bool) -> Image {
        let image = self.world.site(peer).disk.after_power_loss();
        image.into_iter().filter(|(name, _)| wanted(name)).collect()
    }

    /// Returns once the leader has written to its log, before the entry can have spread. Gives up after a while.
    async fn next_proposal(&self) {
        self.world.status(self.world.any_peer()).await.iter().for_each(|status| self.note_voters(status));
        let log = || self.files_of(self.voters.borrow()[0], |name| name == "catalog/log");
        let (before, limit) = (log(), self.world.now() + 1000);
        while log() == before && self.world.now() < limit {
            self.world.sleep(1).await;
        }
    }
}
