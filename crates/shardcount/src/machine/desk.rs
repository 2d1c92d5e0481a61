//! Where the founding machine admits the others, with one join token for them all.
//!
//! Both ends derive a throwaway certificate authority from the token, and meet under mutual TLS as two peers would.
//! So the token never travels, neither end talks to one who lacks it, and learning it later opens no recording.
//! The desk is no peer: the cluster's own authority stays with the process that supervises them.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use client::{Client, Failure};
use host::Host;
use itertools::Itertools;
use net::identity::Authority;
use net::{Net, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::config::{Admitted, ConfigDir, PeerFile, Site, write_secret};

const DESK: PeerId = PeerId(0);
/// The seeds and the first voters are spread over so many machines. The cluster is founded once they have come.
const FOUNDERS: usize = 14;
const RETRY: Duration = Duration::from_millis(500);
const WARN_EVERY: Duration = Duration::from_secs(300);
/// In a machine's directory, until it has its files.
const NUMBER: &str = "application.json";
const MOST_WAITING: usize = 1024;
/// How many ids a founder that has restarted passes over before its first newcomer. It cannot tell whether it was restored, and has
/// forgotten machines that are off. The number is drawn, since the forgotten run may have leapt from the same id.
const LEAP: Range<u32> = 10_000..1_000_000;

/// A machine's request for its peers' files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Application {
    /// Sent again, it gets the same ids. Otherwise the cluster would wait for peers that never start.
    number: u64,
    sites: Vec<Site>,
}

/// The files in JSON, as they will be stored, or why there are none. `None` is to ask again.
type Decision = Option<Result<String, String>>;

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
    /// It is the same after a restart.
    pub fn new(sites: Vec<Site>, home: &Path) -> anyhow::Result<Self> {
        let path = home.join(NUMBER);
        if !path.exists() {
            write_secret(&path, &rand::random::<u64>())?;
            File::open(home)?.sync_all()?;
        }
        Ok(Self { number: serde_json::from_slice(&fs::read(path)?)?, sites })
    }

    /// Whoever knew its number could ask for the same ids.
    pub fn forget(home: &Path) {
        _ = fs::remove_file(home.join(NUMBER));
    }

    /// A copy of a machine's directory has the same number, but not the same address.
    fn name(&self) -> String {
        let first = self.sites.first().map(|site| site.first.to_string()).unwrap_or_default();
        format!("{:016x} {first} {}", self.number, self.sites.len())
    }

    /// Machines start in any order, so the desk may not be there yet. It is looked for until `patience` runs out.
    pub async fn submit(
        self,
        seed: SocketAddr,
        token: &str,
        patience: Duration,
    ) -> anyhow::Result<Vec<PeerFile>> {
        let net = meet(token, PeerId(rand::random_range(1..=u32::MAX)), "127.0.0.1:0".into()).await?;
        net.learn(DESK, seed);
        eprintln!("Asking {seed} to be admitted.");
        let (mut waited, mut warned) = (Duration::ZERO, Instant::now());
        let decision = loop {
            let why = match net.call(DESK, self.clone()).await {
                Ok(Some(decision)) => break decision,
                Ok(None) => format!("{seed} admits no machine until it reaches its cluster"),
                Err(_) => format!("nobody at {seed} admits machines with this join token"),
            };
            // Time in the desk's queue does not count: the founder may restart after any of it.
            ensure!(waited < patience.max(WARN_EVERY), why);
            if warned.elapsed() >= WARN_EVERY {
                eprintln!("Still asking: {why}.");
                warned = Instant::now();
            }
            sleep(RETRY).await;
            waited += RETRY;
        };
        net.shutdown();
        Ok(serde_json::from_str(&decision.map_err(|why| anyhow!("{seed} refused: {why}"))?)?)
    }
}

pub struct Desk {
    queue: mpsc::Receiver<(Application, oneshot::Sender<Decision>)>,
}

impl Desk {
    pub async fn open(address: SocketAddr, token: &str) -> anyhow::Result<Self> {
        let (applications, queue) = mpsc::channel(MOST_WAITING);
        meet(token, DESK, address.to_string()).await?.serve(move |_, application: Application| {
            let (applications, (reply, decision)) = (applications.clone(), oneshot::channel());
            async move {
                _ = applications.send((application, reply)).await;
                decision.await.ok().flatten()
            }
        });
        Ok(Self { queue })
    }

    /// Waits for the first few of `machines`, and answers them with the files that `found` makes for their sites.
    pub async fn gather_founders(
        &mut self,
        own: Application,
        machines: usize,
        found: impl FnOnce(Vec<Site>, Admitted) -> anyhow::Result<Vec<PeerFile>>,
    ) -> anyhow::Result<()> {
        let mut founders = vec![(own, None)];
        while founders.len() < machines.min(FOUNDERS) {
            let (application, reply) = self.queue.recv().await.context("the desk has closed")?;
            // One that has gone would be a seed that never answers. If it comes back, it applies again.
            founders.retain(|(earlier, reply)| {
                !reply.as_ref().is_some_and(oneshot::Sender::is_closed)
                    && earlier.name() != application.name()
            });
            founders.push((application, Some(reply)));
        }
        // Machine by machine in turn, since the first peers are the seeds.
        let turns = founders.iter().enumerate().flat_map(|(founder, (application, _))| {
            application.sites.iter().enumerate().map(move |(turn, site)| (turn, founder, site.clone()))
        });
        let (owners, sites): (Vec<_>, Vec<_>) =
            turns.sorted_by_key(|&(turn, ..)| turn).map(|(_, founder, site)| (founder, site)).unzip();
        let names = owners.iter().map(|&founder| founders[founder].0.name());
        let admitted = names.zip((0..).map(PeerId)).into_group_map().into_iter().collect();
        let files = owners.into_iter().zip(found(sites, admitted)?).into_group_map();
        for (founder, (_, reply)) in founders.into_iter().enumerate() {
            let files = serde_json::to_string(&files.get(&founder))?;
            reply.map(|reply| reply.send(Some(Ok(files))));
        }
        Ok(())
    }

    /// Admits all who come until `token` has been honoured for `lifetime`, counting earlier runs.
    /// `cluster` is asked which ids are taken. There is none to ask in the run that founds it.
    pub fn keep_open(
        mut self,
        dir: &ConfigDir,
        token: &str,
        lifetime: Duration,
        cluster: Option<Client>,
    ) -> anyhow::Result<()> {
        let (expires, dir) = (dir.expiry_of(token, lifetime)?, ConfigDir(dir.0.clone()));
        let runtime = tokio::runtime::Handle::current();
        let mut leap = if cluster.is_some() { rand::random_range(LEAP) } else { 0 };
        let next_peer = move || cluster.as_ref().map_or(Ok(Some(0)), |it| runtime.block_on(next_peer_in(it)));
        // Issuing is slow work for the thread that watches the peers.
        std::thread::spawn(move || {
            while let Some((application, reply)) = self.queue.blocking_recv() {
                let decision = match SystemTime::now() < expires {
                    true => {
                        admit(&dir, application, &next_peer, &mut leap).map_err(|error| format!("{error:#}"))
                    }
                    false => Err("the join token has expired".into()),
                };
                _ = reply.send(decision.transpose());
            }
        });
        Ok(())
    }
}

/// The lowest id that may be given out, or `None` while the cluster does not answer. It is asked for each newcomer: the founder's
/// directory may be from a backup, and a restored cluster learns of later machines only as they join again.
async fn next_peer_in(cluster: &Client) -> anyhow::Result<Option<u32>> {
    match cluster.anywhere().next_peer().await {
        Err(Failure::Refused { status: 401 | 403, .. }) => {
            Err(anyhow!("give the founding machine an administrator's --token"))
        }
        answer => Ok(answer.ok()),
    }
}

fn admit(
    dir: &ConfigDir,
    application: Application,
    next_peer: &impl Fn() -> anyhow::Result<Option<u32>>,
    leap: &mut u32,
) -> anyhow::Result<Option<String>> {
    let (mut admitted, name) = (dir.admitted()?, application.name());
    if !admitted.contains_key(&name) {
        let Some(next_peer) = next_peer()? else { return Ok(None) };
        let ids = dir.take_ids(application.sites.len(), next_peer, *leap)?;
        *leap = 0;
        admitted.insert(name.clone(), ids);
        dir.note_admitted(&admitted)?;
    }
    let files = dir.issue(&admitted[&name], &application.sites)?;
    let (first, last) = files.first().zip(files.last()).context("it names no peer")?;
    eprintln!("Admitted {} to {} at {}.", first.name(), last.name(), first.reached_at(first.http).ip());
    Ok(Some(serde_json::to_string(&files)?))
}
