//! A script against an acknowledgement that comes before the 14th piece is synced.
//!
//! Chance hardly brings that about for a postman. A writer posts only once it has all members' keys, and a postman refuses
//! letters for a member that it knows to be slow.

use futures::future::join;

use super::harm::Blow;
use super::{MOST_LOSSES, Nemesis};
use crate::history::Send;
use crate::wires::Condition;

impl Nemesis<'_> {
    /// A peer stops hearing just as a writer sends its second append. The moment that is answered, the deaf one loses power, and
    /// four others their disks. It needs a cluster that is whole.
    pub async fn lose_four_beside_a_deaf_peer(&self) {
        let (world, dice) = (self.world, &self.dice);
        let chosen = dice.some(2 + MOST_LOSSES, world.running());
        let (writer, deaf, four) = (chosen[0], [chosen[1]], &chosen[2..]);
        let append = || world.append(writer, Send { batch: world.new_batch(None), superseded: false });
        append().await;
        world.sleep(300).await;
        tracing::warn!(%writer, ?deaf, ?four, "a peer is deaf");
        let links = world.peers().filter(|peer| !deaf.contains(peer)).map(|peer| (peer, deaf[0])).collect();
        let script = async {
            self.worsen_until(links, Condition { cuts: 1, delay: 0 }, append()).await;
            let losses = self.strike_all(four, &[Blow::EmptyDisk], || dice.scale(2000));
            join(losses, self.strike_all(&deaf, &[Blow::PowerLoss], || dice.scale(2000))).await;
        };
        self.impairing(&deaf, script).await;
    }
}
