//! Each peer times its own disk and link, and tells the detector in answer to each heartbeat.
//!
//! The detector's own calls would not do: if its link were the slow one, it would find everyone slow but itself. Nor would
//! the times of real work, since a peer that has lost its fragments has none, and must be seen to recover.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use catalog::Command;
use futures::future::join_all;
use host::File;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use store::StoreError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Peer;

/// In the time for which a peer may be slow.
const PROBES: u64 = 20;
/// The quickest of them counts, so that a peer is not blamed for another's link.
const FELLOWS: usize = 3;
/// After a quicker one no other fellow is asked.
const PROMPT_ECHO: Duration = Duration::from_millis(10);
const LONGEST_ECHO: Duration = Duration::from_secs(5);
/// A disk that takes longer over one block counts as failing, since seals and moves would wait for it without end.
const LONGEST_WRITE: Duration = Duration::from_secs(30);
const PROBE_FILE: &str = "probe";

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Timings {
    /// To write a block, sync it and read it.
    pub disk: Duration,
    /// A round trip to another machine.
    pub link: Duration,
}

/// The latest probes' times.
#[derive(Clone, Copy, Default)]
pub(super) struct Readings {
    latest: Timings,
    /// When the probe of the disk began, if it has not ended.
    writing: Option<Instant>,
}

impl Readings {
    pub fn timings(&self) -> Timings {
        let so_far = self.writing.map(|began| began.elapsed()).unwrap_or_default();
        Timings { disk: self.latest.disk.max(so_far), ..self.latest }
    }
}

#[derive(Serialize, Deserialize)]
struct Echo;

impl Request for Echo {
    type Reply = ();
    const NAME: &'static str = "echo";
}

impl Peer {
    pub(super) fn start_probing(&self) -> watch::Receiver<Readings> {
        self.0.net.serve(|_, Echo| async {});
        let (sender, readings) = watch::channel(Readings::default());
        tokio::spawn(host::vital(self.clone().keep_probing(sender)));
        readings
    }

    async fn keep_probing(self, readings: watch::Sender<Readings>) {
        let period = Duration::from_millis(self.0.config.settings.slow_ms / PROBES).max(super::ROUND);
        // The peers of a machine start together, and should not all sync together.
        sleep(period * (self.0.config.id.0.wrapping_mul(37) % 64) / 64).await;
        let mut file = None;
        loop {
            sleep(period).await;
            let link = self.time_link().await;
            let began = Instant::now();
            readings.send_modify(|readings| readings.writing = Some(began));
            file = self.check_disk(file).await;
            // A disk that fails is not slow, but in trouble.
            let disk = if file.is_some() { began.elapsed() } else { Duration::ZERO };
            readings.send_replace(Readings { latest: Timings { disk, link }, writing: None });
            _ = self.0.store.check_room().await;
        }
    }

    /// Tells the store of a failure, which nothing else would find on an idle peer. Otherwise it gives the probe's file.
    async fn check_disk(&self, file: Option<Arc<dyn File>>) -> Option<Arc<dyn File>> {
        let mut probe = std::pin::pin!(self.use_disk(file));
        let outcome = match timeout(LONGEST_WRITE, &mut probe).await {
            Ok(outcome) => outcome,
            Err(_) => {
                // Upkeep says this as a rule, but may be waiting for the disk itself.
                self.0.store.note_trouble(StoreError::Busy);
                while !self.propose_all(vec![Command::SetFull { peer: self.id(), full: true }]).await {
                    sleep(super::ROUND).await;
                }
                probe.await
            }
        };
        match outcome {
            Ok(file) => return Some(file),
            Err(error) => self.0.store.note_trouble(error.into()),
        }
        self.0.store.notice_missing().await;
        None
    }

    async fn use_disk(&self, file: Option<Arc<dyn File>>) -> io::Result<Arc<dyn File>> {
        let disk = self.0.host.disk().clone();
        let probe = move || {
            let (file, mut block) = (file.map_or_else(|| disk.create(PROBE_FILE), Ok)?, [0; 512]);
            file.write_at(&block, 0)?;
            file.sync()?;
            file.read_at(&mut block, 0).map(|()| file)
        };
        self.0.host.blocking(probe).await
    }

    /// Zero if nobody answers: a peer that is cut off is the heartbeats' business.
    async fn time_link(&self) -> Duration {
        let (view, me) = (self.0.catalog.view(), &self.0.config);
        let mut fellows: Vec<_> = view.peers_of(view.cell()).filter(|it| it.up && it.id != me.id).collect();
        fellows.sort_by_key(|fellow| (fellow.domain == me.domain, fellow.id.0.wrapping_sub(me.id.0)));
        let fellows = Vec::from_iter(fellows.iter().take(FELLOWS).map(|fellow| fellow.id));
        let echo = async |fellow| timeout(LONGEST_ECHO, self.echo(fellow)).await.ok().flatten();
        let Some((&first, others)) = fellows.split_first() else { return Duration::ZERO };
        let first = echo(first).await;
        if let Some(prompt) = first.filter(|&took| took < PROMPT_ECHO) {
            return prompt;
        }
        let others = join_all(others.iter().copied().map(echo)).await;
        others.into_iter().chain([first]).flatten().min().unwrap_or_default()
    }

    async fn echo(&self, fellow: PeerId) -> Option<Duration> {
        if self.0.net.connected_at(fellow).is_none() {
            self.0.net.call(fellow, Echo).await.ok()?;
        }
        let began = Instant::now();
        self.0.net.call(fellow, Echo).await.ok().map(|()| began.elapsed())
    }
}
