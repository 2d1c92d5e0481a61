//! A certificate of the operator's own for clients, which can be renewed while the peer runs.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use front::Door;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

const LOOK_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    key: PathBuf,
}

impl TlsFiles {
    /// The certificate and its key, in PEM.
    pub fn read(&self) -> anyhow::Result<(String, String)> {
        let read =
            |path: &Path| fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
        Ok((read(&self.certificate)?, read(&self.key)?))
    }
}

/// Has `door` show whatever the files hold, within seconds, or at once after SIGHUP. That signal no longer ends the process.
pub fn keep_current(files: Option<TlsFiles>, door: Door) -> std::io::Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    let Some(files) = files else { return Ok(()) };
    tokio::spawn(async move {
        let mut complaint = None;
        loop {
            _ = timeout(LOOK_EVERY, hangups.recv()).await;
            let (files, door) = (files.clone(), door.clone());
            let renew =
                move || files.read().and_then(|(certificate, key)| Ok(door.renew(&certificate, &key)?));
            let Ok(renewed) = tokio::task::spawn_blocking(renew).await else { return };
            // The two files may be replaced one after the other, and do not fit in between.
            let before =
                std::mem::replace(&mut complaint, renewed.as_ref().err().map(|error| format!("{error:#}")));
            if let Some(error) = complaint.as_ref().filter(|_| complaint != before) {
                tracing::warn!(error, "cannot use the new certificate for clients, so the last one stays");
            } else if matches!(renewed, Ok(true)) {
                tracing::info!("clients are shown a new certificate");
            }
        }
    });
    Ok(())
}
