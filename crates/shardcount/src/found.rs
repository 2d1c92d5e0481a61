//! `shardcount found`: the operator's word that a cluster from `init` is new.
//!
//! Seeds with empty disks cannot tell their first start from the loss of all their disks, so no peer's file allows a founding.

use std::fs::File;
use std::path::PathBuf;

use anyhow::ensure;

use crate::config::PeerFile;

#[derive(clap::Args)]
pub struct Args {
    /// The first peer's file. Run this on its machine, before or after it has started
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let file = PeerFile::read(&args.config)?;
    ensure!(!file.dir.join("catalog/roster").exists(), "{} holds a cluster already", file.dir.display());
    file.permit_founding()?;
    let note = file.note_of_founding(&args.config);
    if let Err(error) = File::create(&note).and_then(|note| note.sync_all()) {
        eprintln!(
            "Cannot write {}: {error}. If `init` left a permit that a disk now hides, delete that permit.",
            note.display()
        );
    }
    println!(
        "{} founds the cluster once all its peers have started. Never run this again for it.",
        file.name()
    );
    Ok(())
}
