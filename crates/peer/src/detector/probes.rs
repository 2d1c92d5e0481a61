//! Each peer times its own disk and link, and tells the detector in answer to each heartbeat.
//!
//! The detector's own calls would not do: if its link were the slow one, it would find everyone slow but itself. Nor would
//! the times of real work, since a peer that has lost its fragments has none, and must be seen to recover.

use std::io;
use std::time::Duration;

use futures::future::join_all;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Peer;

/// In the time for which a peer may be slow.
const PROBES: u64 = 20;
/// The quickest of them counts, so that a peer is not blamed for another's link.
const FELLOWS: usize = 3;
const LONGEST_ECHO: Duration = Duration::from_secs(5);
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
        loop {
            sleep(period).await;
            let link = self.time_link().await;
            let began = Instant::now();
            readings.send_modify(|readings| readings.writing = Some(began));
            // A disk that fails is the store's to report.
            let disk = self.use_disk().await.map_or(Duration::ZERO, |()| began.elapsed());
            readings.send_replace(Readings { latest: Timings { disk, link }, writing: None });
        }
    }

    async fn use_disk(&self) -> io::Result<()> {
        let disk = self.0.host.disk().clone();
        let probe = move || {
            let (file, mut block) = (disk.open(PROBE_FILE).or_else(|_| disk.create(PROBE_FILE))?, [0; 512]);
            file.write_at(&block, 0)?;
            file.sync()?;
            file.read_at(&mut block, 0)
        };
        self.0.host.blocking(probe).await
    }

    /// Zero if nobody answers: a peer that is cut off is the heartbeats' business.
    async fn time_link(&self) -> Duration {
        let (view, me) = (self.0.catalog.view(), &self.0.config);
        let mut fellows: Vec<_> = view.peers_of(view.cell()).filter(|it| it.up && it.id != me.id).collect();
        fellows.sort_by_key(|fellow| (fellow.domain == me.domain, fellow.id.0.wrapping_sub(me.id.0)));
        let echoes = fellows.iter().take(FELLOWS).map(|fellow| timeout(LONGEST_ECHO, self.echo(fellow.id)));
        join_all(echoes).await.into_iter().flatten().flatten().min().unwrap_or_default()
    }

    async fn echo(&self, fellow: PeerId) -> Option<Duration> {
        // The first may have to dial.
        self.0.net.call(fellow, Echo).await.ok()?;
        let began = Instant::now();
        self.0.net.call(fellow, Echo).await.ok().map(|()| began.elapsed())
    }
}
