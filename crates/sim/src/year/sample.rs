//! What the cluster holds on one day, and whether any of that grows.

use super::{DAY, is_spared};
use crate::allocator::bytes_of;
use crate::world::{Millis, World};

/// The largest of a figure in the last third of a run may be this much above that in the middle third.
const NOISE: f64 = 1.25;
/// Some buffers are bounded by a count or by the peers' timers, and take months of this pace to fill. Checkpoints are as rare.
const SETTLED_AFTER: usize = 300;

/// Each figure's name, by how much more it may rise by chance, and how many days a run must have to judge it.
const FIGURES: [(&str, usize, usize); 10] = [
    ("catalog_bytes", 0, SETTLED_AFTER),
    ("stripes", 0, 0),
    ("groups", 8, 0),
    ("most_memory_bytes", 0, SETTLED_AFTER),
    ("least_memory_bytes", 0, SETTLED_AFTER),
    ("files", 0, SETTLED_AFTER),
    ("mirror_files", 0, SETTLED_AFTER),
    ("fragment_bytes", 0, 0),
    ("rollup_bytes", 0, 0),
    ("disk_bytes", 0, SETTLED_AFTER),
];

pub struct Sample([usize; FIGURES.len()]);

impl World {
    pub(super) async fn sample_daily(&self, until: Millis) -> Result<Vec<Sample>, String> {
        let mut samples = Vec::new();
        println!("day,{}", FIGURES.map(|(name, ..)| name).join(","));
        while self.now() < until {
            self.sleep(DAY - self.now() % DAY).await;
            let day = self.now() / DAY;
            let status = self.eventually("there is a status", async || self.status(self.any_running()).await);
            let sample = self.sample(&status.await?);
            println!("{day},{}", sample.0.map(|figure| figure.to_string()).join(","));
            samples.push(sample);
        }
        Ok(samples)
    }

    /// The catalog is its largest checkpoint, and memory is that of one peer that has never been restarted. Files and their
    /// bytes are of all peers together.
    fn sample(&self, status: &peer::Status) -> Sample {
        let memory = || self.peers().filter(|&peer| is_spared(peer)).map(bytes_of);
        let files: Vec<_> = self.peers().flat_map(|peer| self.site(peer).disk.sizes()).collect();
        let sizes =
            |prefix| files.iter().filter(move |(name, _)| name.starts_with(prefix)).map(|(_, size)| *size);
        Sample([
            sizes("catalog/checkpoint").max().unwrap_or(0),
            status.stripes.total,
            status.groups,
            memory().max().unwrap_or(0),
            memory().min().unwrap_or(0),
            files.len(),
            sizes("mirrors/").count(),
            sizes("fragments/").sum(),
            sizes("rollups/").sum(),
            self.peers().map(|peer| self.site(peer).disk.write_back()).sum(),
        ])
    }
}

pub fn check_growth(samples: &[Sample]) -> Result<(), String> {
    let (middle, last) = samples[samples.len() / 3..].split_at(samples.len() / 3);
    let grown = FIGURES.into_iter().enumerate().filter_map(|(figure, (name, slack, least_days))| {
        let [before, after] =
            [middle, last].map(|days| days.iter().map(|day| day.0[figure]).max().unwrap_or(0));
        (samples.len() >= least_days && after as f64 > before as f64 * NOISE + slack as f64)
            .then(|| format!("{name} grew from {before} to {after}"))
    });
    let grown = Vec::from_iter(grown);
    if grown.is_empty() { Ok(()) } else { Err(grown.join(", and ")) }
}
