//! `shardcount found`: the operator's word that a cluster from `init` is new.
//!
//! Seeds with empty disks cannot tell their first start from the loss of all their disks, so no peer's file allows a founding.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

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
    let formed = file.note_of_cluster(&args.config);
    ensure!(
        !formed.exists(),
        "this cluster has formed before, and its peers may be elsewhere; start this peer, and they will call it. \
         Only if all its disks are gone for good, delete {} and run this again",
        formed.display()
    );
    let note = file.note_of_founding(&args.config);
    let is_unused = file.permit().exists() || file.lapsed_permit().exists();
    ensure!(
        is_unused || !file.found_was_run && !note.exists(),
        "`found` was run for this cluster before, and its peers may be elsewhere; start this peer, and they will call it. \
         Only if the cluster never formed, remove `found_was_run` from {} and delete {}, and run this again",
        args.config.display(),
        note.display()
    );
    file.permit_founding(&boot())?;
    _ = fs::remove_file(file.lapsed_permit());
    let warn = |path: &Path, error: anyhow::Error| {
        eprintln!(
            "Cannot write {}: {error}. If `init` left a permit that a disk now hides, delete that permit.",
            path.display()
        );
    };
    if let Err(error) = File::create(&note).and_then(|note| note.sync_all()) {
        warn(&note, error.into());
    }
    if !file.found_was_run
        && let Err(error) = mark(&args.config)
    {
        warn(&args.config, error);
    }
    println!(
        "{} founds the cluster once all its peers have started. Run this again only if this machine reboots before then.",
        file.name()
    );
    Ok(())
}

/// Names this boot of the machine, which no image of a disk brings back. It is empty if the system does not tell.
fn boot() -> Vec<u8> {
    fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// Such a permit may be on an image of the disk, and have been used since that was taken.
pub fn void_permit_of_another_boot(file: &PeerFile) -> anyhow::Result<()> {
    let (named, now) = (fs::read(file.permit()).unwrap_or_default(), boot());
    if !named.is_empty() && !now.is_empty() && named != now {
        fs::rename(file.permit(), file.lapsed_permit())
            .context("cannot void the permit of an earlier boot")?;
        tracing::warn!(
            "the permit to found is from an earlier boot; only if the cluster never formed, run `shardcount found` again"
        );
    }
    Ok(())
}

/// Adds a last key to the peer's file. That is done in place, so whoever could read the file still can.
fn mark(path: &Path) -> anyhow::Result<()> {
    const ENDING: &[u8] = b",\n  \"found_was_run\": true\n}\n";
    ensure!(path.is_file(), "it is no plain file");
    let text = fs::read(path)?;
    let keys = text.trim_ascii_end().strip_suffix(b"}").context("it has changed")?.trim_ascii_end();
    let mut ending = ENDING.to_vec();
    ending.resize(ending.len().max(text.len() - keys.len()), b' ');
    let file = File::options().write(true).open(path)?;
    // Blanks take the room first, so that a full disk leaves the file valid.
    file.write_all_at(&[b' '; ENDING.len()], text.len() as u64)?;
    file.sync_all()?;
    file.write_all_at(&ending, keys.len() as u64)?;
    Ok(file.sync_all()?)
}
