//! `shardcount restore`: the operator's word that a peer's directory has gone back to a backup, like all the others.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use host::LocalDisk;
use net::Incarnation;
use peer::Declared;

use crate::config::PeerFile;
use crate::connect::block_on;
use crate::daemon;

#[derive(clap::Args)]
pub struct Args {
    /// The peer's file. Run this on its machine, for every peer, also for those whose copies are missing
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A number above every snapshot that the cluster has given out, also since the backup. The same for all peers
    #[arg(long, value_name = "N")]
    after: u64,
}

pub fn run(Args { config, after }: Args) -> anyhow::Result<()> {
    ensure!(
        config.exists(),
        "there is no {}; if this peer's file is lost, make it again with `shardcount reissue`",
        config.display()
    );
    let file = PeerFile::read(&config)?;
    let (name, dir) = (file.name(), &file.dir);
    // The lock would not show a process whose directory has been replaced under it.
    ensure!(
        is_free(&file.peer.listen),
        "{name} is running, or something else listens on {}; stop it, put its copy back, and run this again",
        file.peer.listen
    );
    // Root may do this for a peer that runs as the user who was given its directory, or one above.
    let owner = dir.ancestors().find_map(|it| it.metadata().ok());
    let new = Vec::from_iter(dir.ancestors().take_while(|it| !it.exists()));
    daemon::keep_private(dir);
    let _alone = block_on(daemon::lock(dir))?;
    let declared = peer::declare_restore(&file.peer, Arc::new(LocalDisk::new(dir)), Incarnation(after));
    if let Some(owner) = owner {
        let written = Declared::PATHS.map(|name| dir.join(name));
        for path in written.iter().map(PathBuf::as_path).chain(new) {
            give_to(owner.uid(), owner.gid(), path)?;
        }
    }
    match declared.with_context(|| format!("cannot restore {name} in {}", dir.display()))? {
        Declared::OnACopy => {
            println!("{name} goes on from its copy in {}, with snapshots above {after}.", dir.display())
        }
        Declared::WithoutACopy => println!(
            "{name} has no copy in {}, and will rebuild what it lacks. Up to four peers may have none.",
            dir.display()
        ),
    }
    println!("Run this with --after {after} for every other peer too, and then start them all.");
    Ok(())
}

/// A process that was killed a moment ago may still have the port.
fn is_free(address: &str) -> bool {
    (0..20).any(|attempt| {
        std::thread::sleep(Duration::from_millis(if attempt == 0 { 0 } else { 100 }));
        !TcpListener::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
    })
}

fn give_to(user: u32, group: u32, path: &Path) -> anyhow::Result<()> {
    if rustix::process::geteuid().is_root() && path.symlink_metadata().is_ok_and(|it| it.uid() != user) {
        lchown(path, Some(user), Some(group))
            .with_context(|| format!("cannot give {} to the peer's user", path.display()))?;
    }
    Ok(())
}
