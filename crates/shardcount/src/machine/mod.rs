//! `shardcount host`: one machine's share of a cluster's peers. The same command runs on every machine.
//!
//! The machine at the seed's address founds the cluster and keeps its authority. The others get their peers' files
//! from its [`desk`]. Once a machine has its files it needs neither again.

mod desk;

use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use client::Client;

use self::desk::{Application, Desk};
use crate::config::{Charter, PeerFile, Site, Tuning};
use crate::inventory::ZoneOfMachine;
use crate::supervisor::{ONCE, Supervisor, placed};

/// As many characters of base64 hold 128 bits.
const SHORTEST_SECRET: usize = 22;

#[derive(clap::Args)]
pub struct Args {
    /// Where this machine's peers live. Given again, it brings the same peers back
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Where the founding machine admits the others. Not needed once DIR has joined
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve)]
    seed: Option<SocketAddr>,
    /// Any 22 or more random characters, the same on all machines. Not needed once DIR has joined
    #[arg(long, value_name = "SECRET", env = "SHARDCOUNT_JOIN_TOKEN", hide_env_values = true, value_parser = secret)]
    join_token: Option<String>,
    /// For how long the founding machine honours a join token, from when it is first given it
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    join_seconds: u64,
    /// How many machines start together, each with as many peers. Only the founding machine needs it
    #[arg(long, value_name = "N")]
    machines: Option<NonZero<usize>>,
    /// How many peers this machine runs
    #[arg(long, value_name = "N", default_value = "1")]
    peers: NonZero<u16>,
    /// Where other machines reach this one [default: its address on the way to the seed]
    #[arg(long, value_name = "HOST", value_parser = resolve_host)]
    address: Option<IpAddr>,
    /// Where it listens [default: its address]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// Each peer takes three ports from here on: HTTP, PostgreSQL, and for other peers
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    first_port: u16,
    /// Its failure domain [default: its address]
    #[arg(long, value_name = "NAME")]
    domain: Option<String>,
    #[command(flatten)]
    zone: ZoneOfMachine,
    /// The first administrator's token. Only the founding machine uses and keeps it [default: a new one]
    #[arg(long, env = "SHARDCOUNT_TOKEN", hide_env_values = true, value_parser = secret)]
    token: Option<String>,
    // Off by default, and only for tests: see `PeerFile::may_drag`, and journal/slow-peers.md.
    /// Let a benchmark or a test slow each peer's disk and link, through the file that cluster.json names as its `drag`
    #[arg(long)]
    drag: bool,
    #[command(flatten)]
    tuning: Tuning,
}

fn resolve(name: &str) -> anyhow::Result<SocketAddr> {
    name.to_socket_addrs()?.next().context("it has no address")
}

fn resolve_host(name: &str) -> anyhow::Result<IpAddr> {
    Ok((name, 0).to_socket_addrs()?.next().context("it has no address")?.ip())
}

fn secret(text: &str) -> anyhow::Result<String> {
    ensure!(text.len() >= SHORTEST_SECRET, "give {SHORTEST_SECRET} or more random characters");
    Ok(text.into())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Supervisor::run(&args.dir.clone(), async |supervisor| {
        let (dir, home) = (&supervisor.dir, &supervisor.home);
        let mut files = match supervisor.fresh {
            true => args.first_files(supervisor).await?,
            false => dir.read()?,
        };
        Application::forget(home);
        files.iter_mut().for_each(|file| file.may_drag = args.drag);
        args.zone.give_to(&mut files)?;
        let files = dir.tune(files, home, &args.tuning)?;
        // Every machine may be given the token, but only the one that has the authority anyway writes it down.
        let given = args.token.clone().filter(|_| dir.has_authority());
        let token = given.or_else(|| dir.root_token().ok()).unwrap_or_default();
        if let (false, true, Some(seed), Some(join_token)) =
            (supervisor.fresh, dir.has_authority(), args.seed, &args.join_token)
        {
            let cluster = Some(client_of(&files, &token)?);
            args.desk(seed, join_token).await?.keep_open(dir, join_token, args.join_time(), cluster)?;
        }
        supervisor.awaits_others = true;
        supervisor.founds = supervisor.fresh && dir.has_authority();
        supervisor.keep(&files, (&token, args.drag), placed).await
    })
}

impl Args {
    async fn first_files(&self, Supervisor { dir, home, .. }: &Supervisor) -> anyhow::Result<Vec<PeerFile>> {
        let (seed, token) =
            self.seed.zip(self.join_token.as_ref()).context("give --seed and a join token")?;
        let address = self.address.map_or_else(|| address_towards(seed), Ok)?;
        let domain = self.domain.clone().unwrap_or_else(|| address.to_string());
        let mut sites =
            Site::several(address, self.first_port, self.peers, &domain, self.zone.at(address)?.as_ref())?;
        sites.iter_mut().for_each(|site| site.listen = self.listen);
        let (own, tuning) =
            (Application::new(sites, home)?, self.tuning.sharing_this_machine(self.peers.get().into()));
        if address != seed.ip() {
            return dir.install(own.submit(seed, token, self.join_time()).await?, home, &tuning);
        }

        let machines = self.machines.context("this is the founding machine: give --machines")?.get();
        let expected = machines * usize::from(self.peers.get());
        let mut desk = self.desk(seed, token).await?;
        eprintln!("Founding a cluster of {machines} machines; they are admitted at {seed}.");
        let found = |sites: Vec<Site>, admitted| {
            let mut charter =
                Charter::new(&sites, expected, Default::default(), &tuning, self.token.clone())?;
            charter.admitted = admitted;
            dir.plan(&charter, |file| file.reached_at(file.http).ip() == address, home)?;
            Ok(charter.files)
        };
        tokio::time::timeout(self.join_time(), desk.gather_founders(own, machines, found))
            .await
            .context("too few machines came before the join token expired")??;
        desk.keep_open(dir, token, self.join_time(), None)?;
        dir.read()
    }

    async fn desk(&self, seed: SocketAddr, token: &str) -> anyhow::Result<Desk> {
        let address = SocketAddr::new(self.listen.unwrap_or(seed.ip()), seed.port());
        Desk::open(address, token).await.with_context(|| format!("cannot listen on {address}"))
    }

    fn join_time(&self) -> Duration {
        Duration::from_secs(self.join_seconds)
    }
}

fn client_of(files: &[PeerFile], token: &str) -> anyhow::Result<Client> {
    let trust = PeerFile::trust_in(files)?;
    let addresses = files.iter().map(|file| file.reached_at(file.http).to_string()).collect();
    Ok(Client::trusting(Some(trust), addresses, token).with(ONCE))
}

/// Connecting a datagram socket chooses a route, and sends nothing.
fn address_towards(seed: SocketAddr) -> anyhow::Result<IpAddr> {
    let socket = UdpSocket::bind(if seed.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(seed).context("there is no route to the seed; give --address")?;
    Ok(socket.local_addr()?.ip())
}
