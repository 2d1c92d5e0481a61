//! How the client commands find a cluster.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use client::{Client, Description, Trust};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connect {
    /// The cluster.json that `shardcount dev` wrote, or its directory
    #[arg(long, global = true, value_name = "FILE", env = "SHARDCOUNT_CLUSTER")]
    cluster: Option<PathBuf>,
    /// A peer's HTTP address. Give several, and a failing one is passed over
    #[arg(long, global = true, value_name = "HOST:PORT", env = "SHARDCOUNT_PEER", value_delimiter = ',')]
    peer: Vec<String>,
    /// The token to show [default: the one in cluster.json]
    #[arg(long, global = true, env = "SHARDCOUNT_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Speak TLS, and trust this certificate authority [default: the one in cluster.json]
    #[arg(long, global = true, value_name = "PEM", env = "SHARDCOUNT_AUTHORITY")]
    authority: Option<PathBuf>,
}

/// Runs a command on this thread alone.
pub fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

pub fn read_authority(path: &Path) -> anyhow::Result<Trust> {
    let trust = || anyhow::Ok(Trust::try_from(std::fs::read_to_string(path)?)?);
    trust().with_context(|| format!("cannot read {}", path.display()))
}

impl Connect {
    /// The `cluster.json` that was given.
    pub fn description(&self) -> Option<PathBuf> {
        self.cluster.as_deref().map(Description::file)
    }

    /// A client whose first peer is chosen at random.
    pub fn client(&self) -> anyhow::Result<Client> {
        self.client_without(None)
    }

    /// Leaves out the peer of this id, if `cluster.json` lists it. Those that are revoked are asked only if `--peer` names them.
    pub fn client_without(&self, shunned: Option<&str>) -> anyhow::Result<Client> {
        let (mut peers, mut ids, mut token) = (self.peer.clone(), Vec::new(), self.token.clone());
        let mut authority = self.authority.as_deref().map(read_authority).transpose()?;
        if let Some(path) = self.description() {
            let description = Description::read(&path)?;
            authority = authority.or(description.authority);
            token.get_or_insert(description.token);
            if peers.is_empty() {
                let trusted =
                    description.peers.iter().filter(|peer| !peer.revoked && Some(&*peer.id) != shunned);
                (peers, ids) = trusted.map(|peer| (peer.http.clone(), peer.id.clone())).unzip();
            } else if let Some(shunned) = description.peers.iter().find(|peer| Some(&*peer.id) == shunned) {
                peers.retain(|address| *address != shunned.http);
            }
            ensure!(!peers.is_empty(), "only revoked peers are left to ask; name another with --peer");
        }
        let (Some(token), false) = (token, peers.is_empty()) else {
            bail!("say where the cluster is: --cluster DIR/cluster.json, or --peer HOST:PORT and --token");
        };
        Ok(Client::wary(authority, peers, ids, &token).anywhere())
    }
}
