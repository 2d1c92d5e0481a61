//! How the client commands find a cluster.

use std::path::PathBuf;

use anyhow::{Context, bail};
use bench::cluster::Description;
use client::{Client, Trust};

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

impl Connect {
    /// A client whose first peer is chosen at random.
    pub fn client(&self) -> anyhow::Result<Client> {
        self.client_without(None)
    }

    /// Leaves out the peer of this id, if `cluster.json` lists it.
    pub fn client_without(&self, shunned: Option<&str>) -> anyhow::Result<Client> {
        let (mut peers, mut token) = (self.peer.clone(), self.token.clone());
        let read = |path: &PathBuf| {
            let trust = || anyhow::Ok(Trust::try_from(std::fs::read_to_string(path)?)?);
            trust().with_context(|| format!("cannot read {}", path.display()))
        };
        let mut authority = self.authority.as_ref().map(read).transpose()?;
        if let Some(path) = &self.cluster {
            let description = Description::read(&Description::file(path))?;
            authority = authority.or(description.authority);
            token.get_or_insert(description.token);
            if peers.is_empty() {
                let others = description.peers.into_iter().filter(|peer| Some(&*peer.id) != shunned);
                peers = others.map(|peer| peer.http).collect();
            }
        }
        let (Some(token), false) = (token, peers.is_empty()) else {
            bail!("say where the cluster is: --cluster DIR/cluster.json, or --peer HOST:PORT and --token");
        };
        Ok(Client::trusting(authority, peers, &token).anywhere())
    }
}
