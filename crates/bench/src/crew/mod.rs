//! The bench processes of one run, one on each machine.
//!
//! All run the same code in step, and meet in calls that each must make in the same order. Machine 0 leads: the
//! others are linked only to it, and what it alone needs to do or know, it does in the closures of those calls. A
//! crew of one has no sockets, and every call hands its value straight back.
//!
//! Only data travels. What a process does is decided by its own command line. Only those with the same token can join.
//!
//! No call waits for the dead: a machine that is silent for a minute is left out from then on.

mod exchange;
mod link;
mod meet;
mod wire;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;

pub use meet::Meeting;

use crate::error::Error;
use link::Link;

/// A machine's number, from its command line.
pub type Machine = usize;

const LEADER: Machine = 0;

pub struct Crew {
    me: Machine,
    /// The leader's to all others, or another's to the leader.
    links: BTreeMap<Machine, Link>,
    /// Where parcels arrive. A crew of one needs none.
    door: Option<(TcpListener, wire::Key)>,
}

impl Crew {
    pub fn me(&self) -> Machine {
        self.me
    }

    pub fn leads(&self) -> bool {
        self.me == LEADER
    }

    /// Gives the leader the value of every machine that is still there, and the others nothing.
    pub async fn gather<T: Serialize + DeserializeOwned>(&mut self, own: T) -> BTreeMap<Machine, T> {
        if !self.leads() {
            self.links[&LEADER].send(pack(&own));
            return BTreeMap::new();
        }
        let mut all = BTreeMap::from([(LEADER, own)]);
        for (&machine, link) in &mut self.links {
            all.extend(link.receive().await.and_then(|bytes| unpack(&bytes)).map(|value| (machine, value)));
        }
        self.links.retain(|machine, _| all.contains_key(machine));
        all
    }

    /// Gives each machine what the leader has for it.
    pub async fn scatter<T: Serialize + DeserializeOwned>(
        &mut self,
        mut share: impl FnMut(Machine) -> T,
    ) -> Result<T, Error> {
        if !self.leads() {
            return self.hear().await;
        }
        self.links.iter().for_each(|(&machine, link)| link.send(pack(&share(machine))));
        Ok(share(LEADER))
    }

    /// Gives every machine the leader's value.
    pub async fn announce<T: Serialize + DeserializeOwned>(
        &mut self,
        value: impl FnOnce() -> T,
    ) -> Result<T, Error> {
        if !self.leads() {
            return self.hear().await;
        }
        let value = value();
        let bytes = pack(&value);
        self.links.values().for_each(|link| link.send(bytes.clone()));
        Ok(value)
    }

    /// Waits for all, and gives each what the leader makes of their values.
    pub async fn agree<T: Serialize + DeserializeOwned, U: Serialize + DeserializeOwned>(
        &mut self,
        own: T,
        decide: impl FnOnce(BTreeMap<Machine, T>) -> U,
    ) -> Result<U, Error> {
        let all = self.gather(own).await;
        self.announce(|| decide(all)).await
    }

    /// Waits for all, and names those that are still there.
    pub async fn roll_call(&mut self) -> Result<Vec<Machine>, Error> {
        self.agree((), |all| all.into_keys().collect()).await
    }

    /// Returns once all that was sent has arrived.
    pub async fn part(self) {
        futures::future::join_all(self.links.into_values().map(Link::close)).await;
    }

    async fn hear<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let link = self.links.get_mut(&LEADER).expect("whoever does not lead is linked to the leader");
        link.receive().await.and_then(|bytes| unpack(&bytes)).ok_or(Error::LeaderGone)
    }
}

pub(crate) fn pack(value: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_stdvec(value).expect("a Vec takes every write");
    bytes.shrink_to_fit();
    bytes.into()
}

pub(crate) fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
