//! `shardcount invite` and `shardcount join`: adding a machine's peers with a token that works once, for a while.
//!
//! No peer holds the authority's key, so none can be stolen with it. The operator issues the newcomers' files,
//! seals them under the join token, and leaves them with the cluster. The token yields two unrelated values: a
//! *ticket*, which the newcomer shows to get the sealed files, and the key that opens them, which never travels.
//! So the cluster cannot read what it keeps, and an impostor cannot hand out files of its own.

use std::net::IpAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use client::{Client, Failure, Policy};
use itertools::Itertools;
use net::PeerId;
use rand::seq::{IndexedRandom, SliceRandom};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde_json::{Value, json};

use crate::config::{ConfigDir, DESCRIPTION, PeerFile, SEEDS, Site, Tuning};
use crate::connect::{block_on, read_authority};
use crate::inventory::ZoneOfMachine;
use crate::supervisor::{Supervisor, placed};

const PREFIX: &str = "join1";
/// How many peers' addresses a token carries, in case some are down.
const CONTACTS: usize = 5;
/// `invite` takes other ids so many times.
const MOST_REFUSALS: u32 = 16;
const MAX_FILES_BYTES: usize = 16 << 20;
const BRIEF: Policy = Policy { retry_for: Duration::from_secs(10), ..Policy::RELAXED };

struct Secret(String);

impl Secret {
    fn derive(&self, purpose: &str) -> [u8; 32] {
        peer::fingerprint(&format!("{purpose} {}", self.0)).0
    }

    fn ticket(&self) -> String {
        BASE64.encode(self.derive("ticket"))
    }

    /// A secret seals one message, so its nonce can be fixed.
    fn key(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &self.derive("key")).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }

    fn seal(&self, files: &[PeerFile]) -> anyhow::Result<String> {
        let ((key, nonce), mut bytes) = (self.key(), zstd::bulk::compress(&serde_json::to_vec(files)?, 9)?);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes)
            .map_err(|_| anyhow!("too much to seal"))?;
        Ok(BASE64.encode(bytes))
    }

    fn open(&self, sealed: &str) -> anyhow::Result<Vec<PeerFile>> {
        let ((key, nonce), mut bytes) = (self.key(), BASE64.decode(sealed)?);
        let opened = key.open_in_place(nonce, Aad::empty(), &mut bytes);
        let opened = opened.map_err(|_| anyhow!("the reply is not from the cluster that made this token"))?;
        Ok(serde_json::from_slice(&zstd::bulk::decompress(opened, MAX_FILES_BYTES)?)?)
    }
}

#[derive(clap::Args)]
pub struct InviteArgs {
    /// What `init`, `dev` or the founding `host` wrote, which holds the certificate authority
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The new machine's address
    #[arg(long, value_name = "IP")]
    machine: IpAddr,
    /// How many peers it will run
    #[arg(long, value_name = "N", default_value = "1")]
    peers: NonZero<u16>,
    /// Each takes three ports from here on
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    first_port: u16,
    /// Their failure domain [default: the machine's address]
    #[arg(long, value_name = "NAME")]
    domain: Option<String>,
    #[command(flatten)]
    zone: ZoneOfMachine,
    /// How long the join token is good for
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    expires_in: u64,
    /// A living peer's HTTP address, as the new machine reaches it [default: those in cluster.json]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    peer: Vec<String>,
    /// An administrator's token [default: the one in cluster.json]
    #[arg(long, env = "SHARDCOUNT_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Trust this certificate authority, if the peers show certificates of your own [default: the one in cluster.json]
    #[arg(long, value_name = "PEM", env = "SHARDCOUNT_AUTHORITY")]
    authority: Option<PathBuf>,
}

pub fn invite(args: InviteArgs) -> anyhow::Result<()> {
    let mut cluster = client::Description::read(&args.dir.join(DESCRIPTION))?;
    cluster.token = args.token.unwrap_or(cluster.token);
    cluster.authority = args.authority.as_deref().map(read_authority).transpose()?.or(cluster.authority);
    cluster.peers.retain(|peer| !peer.revoked);
    let domain = args.domain.unwrap_or_else(|| args.machine.to_string());
    let sites = Site::several(
        args.machine,
        args.first_port,
        args.peers,
        &domain,
        args.zone.at(args.machine)?.as_ref(),
    )?;
    let listed = || cluster.peers.iter().map(|peer| (peer.http.clone(), peer.id.clone())).unzip();
    let (asked, ids) = if args.peer.is_empty() { listed() } else { (args.peer.clone(), Vec::new()) };
    ensure!(!asked.is_empty(), "the peers in cluster.json are revoked; name another with --peer");
    let client =
        || Client::wary(cluster.authority.clone(), asked.clone(), ids.clone(), &cluster.token).anywhere();
    let dir = ConfigDir(args.dir.join("config"));
    let next_peer = || block_on(async { Ok(client().with(BRIEF).next_peer().await?) });
    let hint =
        "cannot ask the cluster (if the peers in cluster.json are gone, name a living one with --peer)";
    let (mut first_free, mut refusals) = (next_peer().context(hint)?, 0);
    let living = block_on(async { living_peers(&client()).await })?;
    let secret = Secret(BASE64.encode(rand::random::<[u8; 24]>()));
    let files = loop {
        let ids = dir.take_ids(sites.len(), first_free, 0)?;
        let mut files = dir.issue(&ids, &sites)?;
        // The founders may all have been retired, and nobody calls a peer that has yet to join.
        for file in &mut files {
            file.peer.seeds = living.sample(&mut rand::rng(), SEEDS).cloned().collect();
        }
        let offer = json!({
            "ticket": peer::fingerprint(&secret.ticket()),
            "sealed": secret.seal(&files)?,
            "seconds": args.expires_in,
            "first_peer": ids.first(),
            "next_peer": ids.last().map(|last| last.0 + 1),
        });
        match block_on(async { Ok(client().post_once("/v1/invitations", &offer).await) })? {
            // Another `invite` has come first, or one of the ids is revoked. These files never leave this process.
            Err(failure) if failure.code() == Some("bad_request") && refusals < MOST_REFUSALS => {
                (first_free, refusals) = (next_peer()?, refusals + 1);
            }
            reply => break reply.map(|_| files)?,
        }
    };
    cluster.peers.shuffle(&mut rand::rng());
    cluster.peers.sort_by_cached_key(|peer| living.iter().all(|(id, _)| id.to_string() != peer.id));
    let contacts =
        args.peer.iter().chain(cluster.peers.iter().map(|peer| &peer.http)).take(CONTACTS).join(",");
    eprintln!(
        "For {}. On {}, run `shardcount join --dir DIR` with:",
        files.iter().map(PeerFile::name).join(", "),
        args.machine
    );
    crate::output::hand_over(&format!("{PREFIX}@{}@{contacts}", secret.0))
}

/// The peers that are up and staying, with the addresses at which other peers reach them.
async fn living_peers(client: &Client) -> anyhow::Result<Vec<(PeerId, String)>> {
    let map = client.get("/v1/map").await?;
    let cells = map["cells"].as_array().into_iter().flatten();
    let peers = cells.flat_map(|cell| cell["peers"].as_array().into_iter().flatten());
    let seed = |peer: &Value| {
        let id = peer["id"].as_str()?.strip_prefix('p')?.parse().ok()?;
        Some((PeerId(id), peer["address"].as_str()?.to_owned()))
    };
    let staying = peers.filter(|peer| peer["state"] != "down" && peer["state"] != "draining");
    let living: Vec<_> = staying.filter_map(seed).collect();
    ensure!(!living.is_empty(), "no peer is up; see `shardcount status`");
    Ok(living)
}

#[derive(clap::Args)]
pub struct JoinArgs {
    /// What `invite` printed. Not needed once DIR has joined
    #[arg(env = "SHARDCOUNT_JOIN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Where this machine's peers keep their files and directories
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    #[command(flatten)]
    zone: ZoneOfMachine,
}

pub fn join(args: JoinArgs) -> anyhow::Result<()> {
    Supervisor::run(&args.dir, async |supervisor| {
        let mut files = if supervisor.fresh {
            let files =
                redeem(&args.token.context("give the token that `shardcount invite` printed")?).await?;
            supervisor.dir.install(files, &supervisor.home, &Tuning::default())?
        } else {
            supervisor.dir.read()?
        };
        // Only now, since a flaw in the list of machines must not waste the token.
        args.zone.give_to(&mut files)?;
        let files = supervisor.dir.tune(files, &supervisor.home, &Tuning::default())?;
        supervisor.keep(&files, ("", false), placed).await
    })
}

async fn redeem(token: &str) -> anyhow::Result<Vec<PeerFile>> {
    let Some((PREFIX, secret, contacts)) = token.trim().split('@').collect_tuple() else {
        anyhow::bail!("that is not a join token");
    };
    let (secret, client) =
        (Secret(secret.into()), Client::new(contacts.split(',').map(str::to_owned).collect(), ""));
    let reply = client.post_once("/v1/join", &json!({"ticket": secret.ticket()})).await;
    ensure!(
        !matches!(reply, Err(Failure::Refused { status: 401, .. })),
        "the join token has expired or has been used; get another with `shardcount invite`"
    );
    secret.open(reply?["sealed"].as_str().unwrap_or_default())
}
