//! The one fault that may lose acknowledged appends: the catalog's log loses its end, and an operator runs `recover`.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::{join, join_all};
use layout::Snapshot;
use net::PeerId;

use super::Nemesis;
use crate::disk::Image;
use crate::wires::Condition;

pub(super) fn is_of_catalog(name: &str) -> bool {
    name.starts_with("catalog/")
}

impl Nemesis<'_> {
    /// Only four voters keep a log, which is some seconds old. Returns the snapshots that were given up, or `None` if
    /// `recover` never succeeded.
    pub async fn lose_end_of_log(&self) -> Option<Range<Snapshot>> {
        let (world, dice) = (self.world, &self.dice);
        world.peers().for_each(|peer| _ = self.impair(peer));
        world.sleep(dice.roll(500..2000)).await;
        let (four, old_logs) = self.keep_four_logs().await;
        let leaving = dice.some(dice.roll(0..5), world.running());
        let drains = join_all(leaving.iter().map(|&peer| world.drain(world.any_running(), peer, true)));
        let span = dice.roll(2000..9000);
        join(world.within(span, drains), world.sleep(span)).await;

        let is_blackout = dice.one_in(4);
        tracing::warn!(?four, ?leaving, is_blackout, "the end of the log is lost");
        let logs = four.into_iter().zip(old_logs).collect();
        match dice.one_in(2) {
            true => self.leave_appends_unanswered(|| self.go_back_to(&logs, is_blackout)).await,
            false => self.go_back_to(&logs, is_blackout),
        }
        self.recover_from(&logs, &[]).await
    }

    /// For a while before the `end`, no voter reaches another. The other peers still get their pieces stored.
    async fn leave_appends_unanswered(&self, end: impl FnOnce()) {
        let world = self.world;
        let voters = Vec::from_iter(world.peers().filter(|&it| self.has_written(it, "catalog/checkpoint")));
        let pairs = voters.iter().flat_map(|&one| voters.iter().map(move |&other| (one, other)));
        let links = pairs.filter(|(one, other)| one != other).collect();
        world.history.borrow_mut().lost_end.last_commit = Some(world.now());
        let wait = async {
            world.sleep(self.dice.roll(500..2500)).await;
            end();
        };
        self.worsen_until(links, Condition { cuts: 1, delay: 0 }, wait).await;
    }

    pub async fn copy_four_logs(&self) -> BTreeMap<PeerId, Image> {
        self.world.status(self.world.any_peer()).await.iter().for_each(|status| self.note_voters(status));
        self.voters.borrow()[..4].iter().map(|&peer| (peer, self.files_of(peer, is_of_catalog))).collect()
    }

    /// Every peer has a voter's files, but they may be empty.
    pub fn has_written(&self, peer: PeerId, name: &str) -> bool {
        // Even an empty one begins with the name of its owner.
        const EMPTY: usize = 24;
        self.world.site(peer).disk.after_power_loss().get(name).is_some_and(|bytes| bytes.len() > EMPTY)
    }

    /// Stops all who have a log, and leaves only these.
    pub fn go_back_to(&self, logs: &BTreeMap<PeerId, Image>, is_blackout: bool) {
        let world = self.world;
        world.history.borrow_mut().lost_end.power_cut = world.now();
        for peer in world.peers() {
            if self.has_written(peer, "catalog/checkpoint") {
                let mut image = self.files_of(peer, |name| !is_of_catalog(name));
                image.extend(logs.get(&peer).cloned().unwrap_or_default());
                world.swap_disk(peer, image);
            } else if is_blackout {
                world.cut_power(peer);
            }
        }
    }

    pub async fn recover_from(
        &self,
        logs: &BTreeMap<PeerId, Image>,
        off: &[PeerId],
    ) -> Option<Range<Snapshot>> {
        let (world, dice, four) = (self.world, &self.dice, Vec::from_iter(logs.keys().copied()));
        world.peers().filter(|peer| !off.contains(peer)).for_each(|peer| world.start(peer));
        for _ in 0..5 {
            world.sleep(1000).await;
            if let Some(recovery) = world.recover(dice.pick(&four)).await {
                tracing::warn!(?recovery);
                return Some(Snapshot(recovery.kept.0 + 1)..recovery.resumed);
            }
        }
        None
    }

    pub(super) fn files_of(&self, peer: PeerId, wanted: impl Fn(&str) -> bool) -> Image {
        let image = self.world.site(peer).disk.after_power_loss();
        image.into_iter().filter(|(name, _)| wanted(name)).collect()
    }

    /// The leader and three followers, with their logs. Those end in entries that the other voters have not been sent.
    async fn keep_four_logs(&self) -> (Vec<PeerId>, Vec<Image>) {
        let (world, dice) = (self.world, &self.dice);
        world.status(world.any_peer()).await.iter().for_each(|status| self.note_voters(status));
        let mut four = self.voters.borrow().clone();
        let links = four.split_off(4).into_iter().map(|other| (four[0], other)).collect();
        let mut logs = Vec::new();
        let keep = async {
            world.sleep(dice.roll(0..700)).await;
            logs.extend(four.iter().map(|&peer| self.files_of(peer, is_of_catalog)));
            // Dead, they keep entries that the others overwrite. Alive, they let more happen meanwhile.
            if dice.one_in(2) {
                four.iter().for_each(|&peer| world.cut_power(peer));
            }
        };
        self.worsen_until(links, Condition { cuts: 1, delay: 0 }, keep).await;
        (four, logs)
    }
}
