//! The scripts of `--deletions` in which an operator retires peers that have given-up rows.

use std::time::Duration;

use futures::future::join_all;
use layout::{PARITY, WIDTH};
use net::PeerId;
use peer::Peer;

use super::PERIOD;
use crate::clients::{PATIENCE, order_at};
use crate::disk::Image;
use crate::nemesis::Nemesis;
use crate::world::World;

impl World {
    /// Five holders start late, and five others are drained meanwhile. The given-up rows are loose pieces, or the
    /// sealed tail of a kept stripe.
    pub(super) async fn drain_during_a_search(&self, is_tail: bool) -> Result<(), String> {
        let nemesis = Nemesis::new(self);
        self.append_once().await?;
        self.mark_as_committed().await?;
        let logs = nemesis.copy_four_logs().await;
        if is_tail { self.seal_a_stripe().await } else { self.append_once().await }?;
        let holders = self.holders(if is_tail { "fragments/" } else { "log/" }, &logs);
        let (late, leavers) = holders[..2 * (PARITY + 1)].split_at(PARITY + 1);
        nemesis.go_back_to(&logs, true);
        self.give_up_all_after(&logs, late).await?;
        let retire = async |&peer: &PeerId| {
            if self.within(PERIOD, self.await_drain(peer)).await.is_some() {
                self.scrap_if_removed(peer).await;
            }
        };
        join_all(leavers.iter().map(retire)).await;
        late.iter().for_each(|&peer| self.start(peer));
        self.restore_given_up(self.await_salvage().await?).await
    }

    /// Four disks have gone back to before a stripe's tail, and a fifth member starts late. The kept rows can still be moved,
    /// off it and off one of the nine others. That one may be `cramped` for a while, and so have no room to copy the tail.
    pub(super) async fn move_during_a_search(&self, cramped: bool) -> Result<(), String> {
        let nemesis = Nemesis::new(self);
        self.append_once().await?;
        self.mark_as_committed().await?;
        let (logs, before) = (nemesis.copy_four_logs().await, self.disks());
        self.seal_a_stripe().await?;
        let holders = self.holders("fragments/", &logs);
        let (late, leaver) = (holders[0], holders[1]);
        holders[2..][..PARITY].iter().for_each(|peer| self.swap_disk(*peer, before[peer].clone()));
        nemesis.go_back_to(&logs, true);
        self.give_up_all_after(&logs, &[late]).await?;
        self.within(PERIOD, join_all([late, leaver].map(|peer| self.await_drain(peer)))).await;
        self.site(leaver).disk.set_cramped(cramped);
        self.start(late);
        self.sleep(PERIOD / 2).await;
        self.site(leaver).disk.set_cramped(false);
        self.restore_given_up(self.await_salvage().await?).await
    }

    /// A whole cell joined in the end that is given up. Five of its peers are to be removed while they run on, unlisted.
    pub(super) async fn remove_unlisted_holders(&self) -> Result<(), String> {
        let nemesis = Nemesis::new(self);
        let first = self.peers().count() as u32;
        let newcomers = Vec::from_iter((first..).take(WIDTH).map(PeerId));
        let invite = |peer: Peer| async move {
            let (ticket, ids) = (peer::fingerprint("ticket"), first..first + WIDTH as u32);
            peer.invite(order_at(&peer).await?, ticket, "", Duration::from_hours(1), ids).await
        };
        self.insist("an invitation", invite).await?.map_err(|error| error.to_string())?;
        self.mark_as_committed().await?;
        let logs = nemesis.copy_four_logs().await;
        newcomers.iter().for_each(|_| self.enrol());
        self.whole().await?;
        self.append_once_at(|| newcomers[0]).await?;
        nemesis.go_back_to(&logs, false);
        self.give_up_all_after(&logs, &[]).await?;
        self.await_salvage().await?;
        for &peer in &newcomers[..=PARITY] {
            self.scrap_if_removed(peer).await;
        }
        for peer in self.running().into_iter().filter(|peer| newcomers.contains(peer)) {
            self.kill(peer);
            self.start(peer);
        }
        self.sleep(PERIOD / 2).await;
        self.restore_given_up(self.await_salvage().await?).await
    }

    /// Until the reply says that it may be switched off.
    async fn await_drain(&self, leaving: PeerId) -> Result<(), String> {
        let drain = |peer: Peer| async move { peer.drain(order_at(&peer).await?, leaving, true).await };
        let is_drained = async || {
            let left = self.request(self.any_running(), PATIENCE, drain).await?.ok()?;
            (left == Default::default()).then_some(())
        };
        self.eventually("a peer is drained", is_drained).await
    }

    async fn scrap_if_removed(&self, peer: PeerId) {
        if self.remove(self.any_running(), peer).await {
            self.swap_disk(peer, Image::new());
        }
    }
}
