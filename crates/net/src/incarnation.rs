//! Keeping apart the histories that a restore has divided. Peers of unequal incarnations greet each other, and exchange nothing more.
//!
//! This notes whom it has refused. What follows from that is for the peer to decide.
//!
//! A trial of a backup calls the real peers that it has no copies of, just as a restored cluster would. But it has its seeds at other
//! addresses. So a peer that refuses a later caller first shows it its own seeds, and is told whether the caller knows them there.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use host::Stream;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::handshake::Hello;
use crate::{Net, PeerId};

/// A peer that anybody needs is dialled every second.
const REMEMBERED: Duration = Duration::from_secs(10);

/// The number that the last `restore` was given, which is above every snapshot from before it. 0 if there has been none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    pub const FIRST: Incarnation = Incarnation(0);
    /// Far more elections than there can be for each snapshot. The highest number that a restore takes still leaves two bits.
    const TERMS_PER_NUMBER: u64 = 1 << 12;

    /// No voter of this incarnation takes part in a lower term of the catalog's log.
    pub fn first_term(self) -> u64 {
        self.0.saturating_mul(Self::TERMS_PER_NUMBER)
    }

    /// Whether an entry of that term was written since this restore. Any other is of the copies, or of the history that it abandoned.
    pub fn has_term(self, term: u64) -> bool {
        term >= self.first_term()
    }

    /// The lowest that lacks `term`.
    pub fn after_term(term: u64) -> Incarnation {
        Incarnation(term / Self::TERMS_PER_NUMBER + 1)
    }
}

/// What the hello of a restored peer says of that.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Restored {
    pub incarnation: Incarnation,
    /// Whether the catalog has ever worked in this incarnation, as far as the sender knows.
    pub has_served: bool,
    /// Whether the sender knows the receiver's id by another address than the receiver's.
    pub knows_you_elsewhere: bool,
}

/// A peer of another incarnation, as it last greeted.
#[derive(Clone, Copy, Debug)]
pub struct Outsider {
    pub peer: PeerId,
    pub said: Restored,
    /// Whether this peer has called it, at the address that it knows for that id. Otherwise it has called this one.
    pub was_dialled: bool,
    /// Whether it has called from another address than this peer knows for that id.
    pub is_elsewhere: bool,
    /// Whether it has called, and knows some of this peer's seeds at their addresses and none elsewhere.
    pub shares_seeds: bool,
}

#[derive(Default)]
pub(crate) struct Fence {
    own: Mutex<Restored>,
    seeds: Mutex<Vec<(PeerId, String)>>,
    refused: Mutex<BTreeMap<(PeerId, bool), (Instant, Outsider)>>,
    has_refused: Notify,
}

impl Net {
    /// Call it before any connection is made. Later only `has_served` may change.
    pub fn set_incarnation(&self, incarnation: Incarnation, has_served: bool) {
        *self.0.fence.own.lock() = Restored { incarnation, has_served, knows_you_elsewhere: false };
    }

    /// Those of this peer's file, for [`Outsider::shares_seeds`].
    pub fn set_seeds(&self, mut seeds: Vec<(PeerId, String)>) {
        seeds.retain(|&(seed, _)| seed != self.me());
        *self.0.fence.seeds.lock() = seeds;
    }

    pub fn incarnation(&self) -> Incarnation {
        self.0.fence.own.lock().incarnation
    }

    /// Whether this peer is of a restore whose catalog it has yet to see work.
    pub fn is_being_restored(&self) -> bool {
        let own = *self.0.fence.own.lock();
        own.incarnation != Incarnation::FIRST && !own.has_served
    }

    /// Those that were refused in the last seconds.
    pub fn outsiders(&self) -> Vec<Outsider> {
        let mut refused = self.0.fence.refused.lock();
        refused.retain(|_, (when, _)| when.elapsed() < REMEMBERED);
        refused.values().map(|&(_, outsider)| outsider).collect()
    }

    /// Resolves once an outsider has been refused since this last resolved. It is for one task.
    pub async fn met_an_outsider(&self) {
        self.0.fence.has_refused.notified().await;
    }

    /// For this peer's hello, which answers a `caller` or begins a call.
    pub(crate) fn restored(&self, caller: Option<&Hello>) -> Restored {
        let knows_you_elsewhere = caller.is_some_and(|it| self.knows_elsewhere(it.id, &it.address));
        Restored { knows_you_elsewhere, ..*self.0.fence.own.lock() }
    }

    /// Asks a caller whether it [shares](Outsider::shares_seeds) them. Version 4 hangs up instead.
    async fn show_seeds(&self, stream: &mut Box<dyn Stream>) -> io::Result<bool> {
        let seeds = postcard::to_stdvec(&*self.0.fence.seeds.lock()).map_err(io::Error::other)?;
        let len = u16::try_from(seeds.len()).map_err(io::Error::other)?;
        stream.write_all(&[&len.to_be_bytes()[..], &seeds].concat()).await?;
        stream.flush().await?;
        Ok(stream.read_u8().await? == 1)
    }

    async fn compare_seeds(&self, stream: &mut Box<dyn Stream>) -> io::Result<()> {
        let mut bytes = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut bytes).await?;
        let seeds: Vec<(PeerId, String)> = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        let known =
            |seed| if seed == self.me() { Some(self.address().to_owned()) } else { self.last_learned(seed) };
        let are_same = Vec::from_iter(seeds.into_iter().filter_map(|(seed, at)| Some(known(seed)? == at)));
        stream.write_u8((!are_same.is_empty() && !are_same.contains(&false)).into()).await?;
        stream.flush().await
    }

    /// Comes after both hellos.
    pub(crate) async fn check_incarnation(
        &self,
        stream: &mut Box<dyn Stream>,
        from: &Hello,
        said: Restored,
        was_dialled: bool,
    ) -> io::Result<()> {
        let mut shares_seeds = false;
        match (said.incarnation.cmp(&self.incarnation()), was_dialled) {
            (Ordering::Equal, _) => return Ok(()),
            (Ordering::Greater, false) => shares_seeds = self.show_seeds(stream).await.unwrap_or(false),
            (Ordering::Less, true) => _ = self.compare_seeds(stream).await,
            _ => {}
        }
        let is_elsewhere = !was_dialled && self.knows_elsewhere(from.id, &from.address);
        let outsider = Outsider { peer: from.id, said, was_dialled, is_elsewhere, shares_seeds };
        self.0.fence.refused.lock().insert((from.id, was_dialled), (Instant::now(), outsider));
        self.0.fence.has_refused.notify_one();
        Err(io::Error::other(format!("a restore divides {} from this peer", from.id)))
    }
}

#[cfg(test)]
mod tests {
    use host::Host;

    use super::*;
    use crate::Request;

    #[derive(Serialize, Deserialize)]
    struct Knock;

    impl Request for Knock {
        type Reply = ();
        const NAME: &'static str = "knock";
    }

    #[tokio::test]
    async fn only_peers_of_one_incarnation_exchange_calls() {
        let nets = Net::loopback(&Host::real("unused"), 4).await.unwrap();
        let incarnations = [0, 7, 7, 9].map(Incarnation);
        for (net, incarnation) in nets.iter().zip(incarnations) {
            net.set_incarnation(incarnation, true);
            net.serve(|_, Knock| async {});
        }
        for caller in &nets {
            for called in nets.iter().filter(|it| it.me() != caller.me()) {
                let is_served = caller.call(called.me(), Knock).await.is_ok();
                assert_eq!(is_served, caller.incarnation() == called.incarnation());
            }
        }
        let dialled = nets[0].outsiders().into_iter().filter(|it| it.was_dialled);
        assert_eq!(Vec::from_iter(dialled.map(|it| it.said.incarnation)), incarnations[1..]);
    }

    #[tokio::test]
    async fn both_ends_learn_that_the_caller_is_not_where_it_is_known() {
        let nets = Net::loopback(&Host::real("unused"), 2).await.unwrap();
        nets[1].set_incarnation(Incarnation(7), true);
        nets[1].learn(PeerId(0), "192.0.2.1:7402");
        assert!(nets[0].call(PeerId(1), Knock).await.is_err());
        nets[1].met_an_outsider().await;
        assert!(nets[0].outsiders()[0].said.knows_you_elsewhere && nets[1].outsiders()[0].is_elsewhere);
    }

    #[tokio::test]
    async fn a_caller_shares_the_seeds_only_if_it_knows_some_there_and_none_elsewhere() {
        let [here, there] = ["192.0.2.1:7402", "192.0.2.2:7402"];
        for (known, shares) in [(&[here][..], true), (&[here, there], false), (&[], false)] {
            let nets = Net::loopback(&Host::real("unused"), 2).await.unwrap();
            nets[0].set_incarnation(Incarnation(7), true);
            nets[1].set_seeds(vec![(PeerId(8), here.into()), (PeerId(9), here.into())]);
            (8..).zip(known).for_each(|(seed, address)| nets[0].learn(PeerId(seed), address));
            assert!(nets[0].call(PeerId(1), Knock).await.is_err());
            nets[1].met_an_outsider().await;
            assert_eq!(nets[1].outsiders()[0].shares_seeds, shares);
        }
    }
}
