//! The cluster's [`Gate`] as every peer keeps it on disk, so that a program which is too old ends before it changes a file.
//!
//! The file lies outside `catalog/`, since it must last as long as the fragments do. A peer writes a format only once the
//! file has that floor. If the file is lost, a record's own version still keeps an older program from misreading it.

use std::io;
use std::sync::Arc;

use consensus::Link;
use format::{Gate, Kind, Program, Version, files};
use host::{Disk, Host};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::views::Views;

/// Every program must be able to read what any later one writes here, so this never changes.
const FILE: Kind<Gate> = Kind::first("upgrade/gate", 23);

/// A file that cannot be read counts as lost.
pub(crate) fn read_from(disk: &dyn Disk) -> io::Result<Option<Gate>> {
    Ok(files::parse(&files::read_bytes(disk, FILE.name).unwrap_or_default(), FILE)?.records.pop())
}

async fn read(host: &Host) -> io::Result<Option<Gate>> {
    let disk = host.disk().clone();
    host.blocking(move || read_from(&*disk)).await
}

/// Keeps programs that lack `version` off the disk of a stopped peer, until it has heard from the catalog again.
pub fn demand_version(disk: &dyn Disk, version: Version) -> io::Result<()> {
    let gate = read_from(disk)?.unwrap_or_default();
    if gate.active < version {
        files::replace(disk, FILE, [Gate { active: version, ..gate }])?;
    }
    Ok(())
}

/// Fails if `program` must not run on this disk. Otherwise it gives the floor that the disk has noted.
pub async fn check_saved_gate(host: &Host, program: Program) -> io::Result<Option<Version>> {
    let Some(gate) = read(host).await? else { return Ok(None) };
    program.check(gate).map_err(io::Error::other)?;
    Ok(Some(gate.floor))
}

pub(crate) struct GateFile {
    link: Arc<Link>,
    views: Arc<Views>,
    pub saved: watch::Sender<Option<Gate>>,
}

impl GateFile {
    pub async fn open(link: Arc<Link>, views: Arc<Views>) -> io::Result<GateFile> {
        let saved = watch::Sender::new(read(&link.host).await?);
        Ok(GateFile { link, views, saved })
    }

    /// Brings each change of the view's gate to the disk, and then into effect.
    pub async fn keep(self: Arc<Self>) {
        let (mut views, net, mut followed) = (self.views.watch(), &self.link.net, None);
        loop {
            // A gate that this program lacks is a stale view's, or else the peer is about to end.
            let is_news = |gate| followed != Some(gate) && net.program().check(gate).is_ok();
            let changed = views.wait_for(|view| view.snapshot().0 > 0 && is_news(view.gate()));
            let Ok(gate) = changed.await.map(|view| view.gate()) else { return };
            // Messages need not wait for a disk that is slow or full.
            net.set_gate(Gate { floor: gate.floor.min(net.gate().floor), ..gate });
            match self.save(gate).await {
                Ok(()) => {
                    net.set_gate(gate);
                    followed = Some(gate);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot note the cluster's version");
                    followed = None;
                    sleep(files::WRITE_AGAIN).await;
                }
            }
        }
    }

    /// The file's floor stays even if `recover` has given it up, since this disk may have that version's formats.
    async fn save(&self, gate: Gate) -> io::Result<()> {
        let saved = *self.saved.borrow();
        let floor = saved.map_or(gate.floor, |saved| saved.floor.max(gate.floor));
        let (disk, gate) = (self.link.host.disk().clone(), Gate { active: gate.active.max(floor), floor });
        if saved != Some(gate) {
            self.link.host.blocking(move || files::replace(&*disk, FILE, [gate])).await?;
            self.saved.send_replace(Some(gate));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(super::FILE);
    }
}
