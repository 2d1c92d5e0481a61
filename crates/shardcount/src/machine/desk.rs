//! Where the founding machine admits the others, with one join token for them all.
//!
//! Both ends derive a throwaway certificate authority from the token, and meet under mutual TLS as two peers would.
//! So the token never travels, neither end talks to one who lacks it, and learning it later opens no recording.
//! The desk is no peer: the cluster's own authority stays with the process that supervises them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use host::Host;
use itertools::Itertools;
use net::identity::Authority;
use net::{Net, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::config::{ConfigDir, PeerFile, Site};

const DESK: PeerId = PeerId(0);
/// The seeds and the first voters are spread over so many machines. The cluster is founded once they have come.
const FOUNDERS: usize = 14;
const RETRY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(300);
const MOST_WAITING: usize = 1024;

/// A machine's request for its peers' files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Application {
    /// Sent again, it gets the same files.
    number: u64,
    sites: Vec<Site>,
}

/// The files in JSON, as they will be stored, or why there are none.
type Decision = Result<String, String>;

impl Request for Application {
    type Reply = Decision;
    const NAME: &'static str = "desk.apply";
}

async fn meet(token: &str, id: PeerId, listen: String) -> anyhow::Result<Net> {
    let authority = Authority::from_secret(peer::fingerprint(&format!("desk {token}")).0)?;
    let config = net::Config { id, listen, advertise: None, credentials: Some(authority.issue(id)?) };
    Ok(Net::start(config, Host::real("")).await?)
}

impl Application {
    pub fn new(sites: Vec<Site>) -> Self {
        Self { number: rand::random(), sites }
    }

    /// Machines start in any order, so the desk may not be there yet.
    pub async fn submit(self, seed: SocketAddr, token: &str) -> anyhow::Result<Vec<PeerFile>> {
        let net = meet(token, PeerId(rand::random_range(1..=u32::MAX)), "127.0.0.1:0".into()).await?;
        net.learn(DESK, seed);
        eprintln!("Asking {seed} to be admitted.");
        let began = Instant::now();
        let decision = loop {
            match net.call(DESK, self.clone()).await {
                Ok(decision) => break decision,
                Err(_) if began.elapsed() < PATIENCE => sleep(RETRY).await,
                Err(_) => anyhow::bail!("nobody at {seed} admits machines with this join token"),
            }
        };
        net.shutdown();
        Ok(serde_json::from_str(&decision.map_err(|why| anyhow!("{seed} refused: {why}"))?)?)
    }
}

pub struct Desk {
    queue: mpsc::Receiver<(Application, oneshot::Sender<Decision>)>,
    /// In case a reply is lost: the cluster would wait for peers that never start.
    given: BTreeMap<u64, String>,
}

impl Desk {
    pub async fn open(address: SocketAddr, token: &str) -> anyhow::Result<Self> {
        let (applications, queue) = mpsc::channel(MOST_WAITING);
        meet(token, DESK, address.to_string()).await?.serve(move |_, application: Application| {
            let (applications, (reply, decision)) = (applications.clone(), oneshot::channel());
            async move {
                _ = applications.send((application, reply)).await;
                decision.await.unwrap_or_else(|_| Err("it admits no more machines".into()))
            }
        });
        Ok(Self { queue, given: BTreeMap::new() })
    }

    /// Waits for the first few of `machines`, and answers them with the files that `found` makes for their sites.
    pub async fn gather_founders(
        &mut self,
        own: Application,
        machines: usize,
        found: impl FnOnce(Vec<Site>) -> anyhow::Result<Vec<PeerFile>>,
    ) -> anyhow::Result<()> {
        let mut founders = vec![(own, None)];
        while founders.len() < machines.min(FOUNDERS) {
            let (application, reply) = self.queue.recv().await.context("the desk has closed")?;
            // One that has gone would be a seed that never answers. If it comes back, it applies again.
            founders.retain(|(_, reply)| !reply.as_ref().is_some_and(oneshot::Sender::is_closed));
            founders.push((application, Some(reply)));
        }
        // Machine by machine in turn, since the first peers are the seeds.
        let turns = founders.iter().enumerate().flat_map(|(founder, (application, _))| {
            application.sites.iter().enumerate().map(move |(turn, site)| (turn, founder, site.clone()))
        });
        let (owners, sites): (Vec<_>, Vec<_>) =
            turns.sorted_by_key(|&(turn, ..)| turn).map(|(_, founder, site)| (founder, site)).unzip();
        let files = owners.into_iter().zip(found(sites)?).into_group_map();
        for (founder, (application, reply)) in founders.into_iter().enumerate() {
            let files = serde_json::to_string(&files.get(&founder))?;
            self.given.insert(application.number, files.clone());
            reply.map(|reply| reply.send(Ok(files)));
        }
        Ok(())
    }

    /// Admits all who come until `token` has been honoured for `lifetime`, counting earlier runs.
    pub fn keep_open(mut self, dir: &ConfigDir, token: &str, lifetime: Duration) -> anyhow::Result<()> {
        let (expires, dir) = (dir.expiry_of(token, lifetime)?, ConfigDir(dir.0.clone()));
        // Issuing is slow work for the thread that watches the peers.
        std::thread::spawn(move || {
            while let Some((application, reply)) = self.queue.blocking_recv() {
                let decision = match SystemTime::now() < expires {
                    true => self.admit(&dir, application).map_err(|error| format!("{error:#}")),
                    false => Err("the join token has expired".into()),
                };
                _ = reply.send(decision);
            }
        });
        Ok(())
    }

    fn admit(
        &mut self,
        dir: &ConfigDir,
        Application { number, sites }: Application,
    ) -> anyhow::Result<String> {
        if let Some(files) = self.given.get(&number) {
            return Ok(files.clone());
        }
        let files = dir.enrol(sites)?;
        let (first, last) = files.first().zip(files.last()).context("it names no peer")?;
        eprintln!("Admitted {} to {} at {}.", first.name(), last.name(), first.reached_at(first.http).ip());
        Ok(self.given.entry(number).or_insert(serde_json::to_string(&files)?).clone())
    }
}
