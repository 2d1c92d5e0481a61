//! How processes that were started at about the same time find each other.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{SinkExt, StreamExt};
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::link::Link;
use super::wire::{Key, Wire};
use super::{Crew, LEADER, Machine, pack, unpack};
use crate::error::Error;
use crate::progress::Progress;

const ANY: Ipv4Addr = Ipv4Addr::UNSPECIFIED;
const KNOCK_EVERY: Duration = Duration::from_millis(200);

pub struct Meeting<'a> {
    pub me: Machine,
    pub machines: usize,
    pub token: &'a str,
    /// The leader's `HOST:PORT`. A crew of one needs none.
    pub place: Option<&'a str>,
    /// What the command line asks for. A machine with other terms would fall out of step, and is turned away.
    pub terms: String,
    /// After this long the leader goes on with those who have come.
    pub limit: Duration,
    pub progress: &'a Arc<Progress>,
    pub interrupted: &'a CancellationToken,
}

impl Meeting<'_> {
    pub async fn hold(self) -> Result<Crew, Error> {
        let Some(place) = self.place else {
            return Ok(Crew { me: self.me, links: BTreeMap::new(), door: None });
        };
        self.hold_at(place).await.map_err(|cause| Error::NoMeeting { place: place.into(), cause })
    }

    async fn hold_at(&self, place: &str) -> io::Result<Crew> {
        let (name, key) = (place, Key::of(self.token)?);
        let place = lookup_host(name).await?.find(SocketAddr::is_ipv4).ok_or(io::ErrorKind::NotFound)?;
        let links = match self.me {
            LEADER => self.welcome(listen(name, place).await?, &key).await,
            _ => BTreeMap::from([(
                LEADER,
                self.link(timeout(self.limit, self.knock(place, &key)).await??, LEADER),
            )]),
        };
        Ok(Crew { me: self.me, links, door: Some((first_free_port(place.port()).await?, key)) })
    }

    async fn welcome(&self, listener: TcpListener, key: &Key) -> BTreeMap<Machine, Link> {
        let (mut links, mut greetings) = (BTreeMap::new(), FuturesUnordered::new());
        let greeting = async |mut wire: Wire| {
            let (machine, terms): (Machine, String) = unpack(&wire.next().await?.ok()?)?;
            Some((machine, terms, wire))
        };
        let mut callers = key.callers(&listener);
        let mut limit = std::pin::pin!(sleep(self.limit));
        while links.len() + 1 < self.machines {
            tokio::select! {
                Some(wire) = callers.next() => greetings.push(greeting(wire)),
                Some(greeted) = greetings.next() => match greeted {
                    Some((machine, terms, wire)) if terms == self.terms && !links.contains_key(&machine) => {
                        links.insert(machine, self.link(wire, machine));
                    }
                    Some((machine, ..)) => {
                        self.progress.say(format_args!("Machine {machine} came twice, or with other flags"));
                    }
                    None => {}
                },
                () = &mut limit => break,
            }
        }
        links
    }

    async fn knock(&self, place: SocketAddr, key: &Key) -> io::Result<Wire> {
        loop {
            if let Ok(stream) = TcpStream::connect(place).await {
                let mut wire = key.call(stream).await?;
                wire.send(pack(&(self.me, &self.terms))).await?;
                return Ok(wire);
            }
            sleep(KNOCK_EVERY).await;
        }
    }

    fn link(&self, wire: Wire, to: Machine) -> Link {
        Link::open(wire, to, self.progress.clone(), self.interrupted.clone())
    }
}

/// At every address if the meeting's is not this machine's own, or was given by a name, which here often stands for a loopback address.
async fn listen(name: &str, place: SocketAddr) -> io::Result<TcpListener> {
    if name.parse() == Ok(place)
        && let Ok(listener) = TcpListener::bind(place).await
    {
        return Ok(listener);
    }
    TcpListener::bind((ANY, place.port())).await
}

/// Near the meeting's port and not any that is free, as a firewall may let only a range through.
async fn first_free_port(above: u16) -> io::Result<TcpListener> {
    for port in (above..=u16::MAX).skip(1) {
        if let Ok(listener) = TcpListener::bind((ANY, port)).await {
            return Ok(listener);
        }
    }
    Err(io::ErrorKind::AddrInUse.into())
}
