//! Two scripts against the voters, for what chance would hardly bring about. They harm only the catalog's files, and
//! need a cluster that is otherwise at peace. Neither may lose a commit.

use futures::future::{join, join_all};
use net::PeerId;

use super::Nemesis;
use super::lost_log::is_of_catalog;
use crate::disk::Image;
use crate::history::{Ask, Send};
use crate::table::Question;
use crate::wires::{Condition, Link};
use crate::world::Millis;

const CUT: Condition = Condition { cuts: 1, delay: 0 };

fn between(some: &[PeerId], others: &[PeerId]) -> Vec<Link> {
    some.iter().flat_map(|&one| others.iter().flat_map(move |&other| [(one, other), (other, one)])).collect()
}

impl Nemesis<'_> {
    /// After a blackout, nine or more voters have old logs, and the rest are a little late. That is more bad disks than
    /// are promised, but voters that wait for the silent and copy the best log lose nothing by it. Ones that resume do.
    pub async fn outnumber_the_latecomers(&self, append: impl Future) {
        let (world, dice) = (self.world, &self.dice);
        let voters = dice.some(u64::MAX, self.take_on_voters().await);
        let (late, forgetful) = voters.split_at(dice.roll(1..5) as usize);
        let old_logs = self.logs_of(forgetful);
        append.await;
        world.peers().for_each(|peer| world.cut_power(peer));
        self.put_back(old_logs);
        let start = async |peer| {
            world.sleep(if late.contains(&peer) { dice.roll(3000..6000) } else { dice.scale(300) }).await;
            world.start(peer);
        };
        join_all(world.peers().map(start)).await;
    }

    /// A leader that is cut off still counts an acknowledgement whose sender has since lost its disk and rejoined.
    /// Unless it was fenced off, it commits on eight disks, and the loss of four of those leaves nine without.
    pub async fn count_on_a_forgotten_acknowledgement(&self) {
        let world = self.world;
        let voters = self.take_on_voters().await;
        let (cut_off, emptied, rest) = (&voters[..4], voters[4], &voters[5..]);
        let (rolled_back, ignorant) = rest.split_at(4);
        let append = || world.append(emptied, Send { batch: world.new_batch(None), superseded: false });
        append().await;
        let old_logs = self.logs_of(rolled_back);
        let script = async {
            let first_loss = async {
                // It alone reaches all, so its commit gets to the leader's side and to itself.
                world.within(300, append()).await;
                let rejoin = async {
                    self.put_back(vec![(emptied, Image::new())]);
                    world.start(emptied);
                    let limit = world.now() + 20_000;
                    while !self.has_written(emptied, "catalog/log") && world.now() < limit {
                        world.sleep(20).await;
                    }
                };
                // A leader that is awake gives up the lead long before that, and then counts nothing.
                let frozen = &cut_off[..usize::from(!self.dice.one_in(4))];
                self.worsen_until(between(cut_off, &[emptied]), CUT, self.pause_until(frozen, rejoin)).await;
            };
            self.worsen_until(between(cut_off, rolled_back), CUT, first_loss).await;
            // It has rejoined. The leader now reaches seven others, and nobody reaches enough to be elected.
            let links = [between(&[emptied], &voters), between(rolled_back, ignorant)].concat();
            // A census takes nine voters and ten fragments, so it is also asked of a peer that no cut touches. Its
            // first one may well time out, and the cut lasts for more.
            let askers = [voters[0]].into_iter().chain(world.peers().find(|peer| !voters.contains(peer)));
            let counts = askers.map(|peer| self.keep_counting(peer, 20_000));
            self.worsen_until(links, CUT, join_all(counts)).await;
            self.put_back(old_logs);
            rolled_back.iter().for_each(|&peer| world.start(peer));
            let count = self.keep_counting(ignorant[0], 16_000);
            self.worsen_until(between(cut_off, &voters[4..]), CUT, count).await;
        };
        self.worsen_until(between(cut_off, ignorant), CUT, script).await;
    }

    /// The client of that commit is long gone, so only queries can show that its rows came and went.
    async fn keep_counting(&self, peer: PeerId, span: Millis) {
        let ask = Ask { question: Question::CENSUS, snapshot: None, routing: Default::default() };
        let count = async {
            loop {
                join(self.world.ask(peer, ask.clone()), self.world.sleep(1000)).await;
            }
        };
        self.world.within::<()>(span, count).await;
    }

    /// The voters, with the leader first. Until the cluster has healed, any peer may fail a request.
    async fn take_on_voters(&self) -> Vec<PeerId> {
        let known = self.voters.borrow()[0];
        self.world.status(known).await.iter().for_each(|status| self.note_voters(status));
        self.world.peers().for_each(|peer| _ = self.impair(peer));
        self.voters.borrow().clone()
    }

    fn logs_of(&self, peers: &[PeerId]) -> Vec<(PeerId, Image)> {
        peers.iter().map(|&peer| (peer, self.files_of(peer, is_of_catalog))).collect()
    }

    /// Leaves those peers without power.
    fn put_back(&self, logs: Vec<(PeerId, Image)>) {
        for (peer, mut image) in logs {
            tracing::warn!(%peer, "its catalog goes back");
            image.extend(self.files_of(peer, |name| !is_of_catalog(name)));
            self.world.swap_disk(peer, image);
        }
    }
}
