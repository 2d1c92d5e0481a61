//! `cluster.json`, in which `shardcount dev` describes the cluster that it runs.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Deserialize;

use crate::{Client, Trust};

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Description {
    pub token: String,
    /// Absent from a cluster that speaks no TLS to clients.
    pub authority: Option<Trust>,
    pub peers: Vec<Process>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    pub id: String,
    pub pid: i32,
    pub http: String,
    pub dir: PathBuf,
    pub argv: Vec<String>,
    /// The file that says how slow its disk and link are, if `dev` was given `--drag`.
    pub drag: Option<PathBuf>,
    /// Set by `shardcount revoke`. Whoever answers at its address must not be shown a token.
    #[serde(default)]
    pub revoked: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("{path}: {cause}")]
pub struct Unreadable {
    pub path: PathBuf,
    pub cause: io::Error,
}

impl Description {
    /// The `cluster.json` that a user means, who may have named its directory.
    pub fn file(path: &Path) -> PathBuf {
        if path.is_dir() { path.join("cluster.json") } else { path.into() }
    }

    pub fn read(path: &Path) -> Result<Description, Unreadable> {
        let read = || {
            let description: Description = serde_json::from_slice(&fs::read(path)?)?;
            if description.peers.is_empty() {
                Err(io::Error::other("it lists no peers"))
            } else {
                Ok(description)
            }
        };
        read().map_err(|cause| Unreadable { path: path.into(), cause })
    }

    pub fn client(&self) -> Client {
        self.client_of(self.peers.iter().map(|peer| peer.http.clone()).collect())
    }

    pub fn client_of(&self, addresses: Vec<String>) -> Client {
        Client::trusting(self.authority.clone(), addresses, &self.token)
    }
}
