//! A list of the sealed fragments' headers, so that a peer with a year of them need not open each one to start.
//!
//! It is derived, and may be old, damaged or missing. An entry counts only while its file has the same [`Version`] as when
//! its header was read, which nothing that writes or replaces the file can leave. So all that the start no longer sees is rot
//! under the file system, which the first read or the scrub finds, as it does in the rest of the file.

use std::collections::BTreeSet;

use format::Kind;
use host::{Disk, Version};
use layout::{Slot, StripeId, StripeName};
use serde::{Deserialize, Serialize};

use crate::index::{Generation, Held};
use crate::open::Extent;
use crate::publish::{self, FileName};
use crate::room::Purpose;
use crate::sealed::Sealed;
use crate::{Shared, Store, StoreError, envelope};

const FILE: &str = "register/fragments";
const DRAFT: &str = "register/unfinished";
/// With a new version of the fragments' headers this needs one too, or an older program would start on fragments that it
/// cannot read. Any other version is passed over.
const REGISTER: Kind<Vec<Line>> = Kind::first("register", 1);
/// Fewer are soon opened.
const LEAST_FRAGMENTS: usize = 512;
/// It is written anew once one in so many fragments has come or gone.
const STALE_ONE_IN: usize = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Line {
    name: StripeName,
    slot: Slot,
    lines: usize,
    zones: usize,
    bytes: u64,
    version: u64,
}

/// By stripe.
#[derive(Default)]
pub struct Register(Vec<Line>);

fn version_of(disk: &dyn Disk, stripe: StripeId) -> Option<u64> {
    disk.version(&FileName::Usual.path(stripe)).map(|Version(hash)| hash)
}

impl Line {
    fn read(disk: &dyn Disk, stripe: StripeId) -> Option<Line> {
        let version = version_of(disk, stripe)?;
        let Sealed { name, slot, extent: Extent { lines, zones }, bytes, file_name, .. } =
            publish::find(disk, stripe, Generation::default()).ok()?;
        (file_name == FileName::Usual).then_some(Line { name, slot, lines, zones, bytes, version })
    }
}

impl Register {
    pub fn load(disk: &dyn Disk) -> Register {
        let read = || {
            let file = disk.open(FILE).ok()?;
            envelope::open(REGISTER, &*file, 0, file.len().ok()? as usize).ok()
        };
        Register(read().unwrap_or_default())
    }

    fn line(&self, stripe: StripeId) -> Option<Line> {
        Some(self.0[self.0.binary_search_by_key(&stripe, |line| line.name.id).ok()?])
    }

    /// What the stripe's usual file has, if that is known without opening it.
    pub fn find(&self, disk: &dyn Disk, stripe: StripeId, generation: Generation) -> Option<Sealed> {
        let Line { name, slot, lines, zones, bytes, version } = self.line(stripe)?;
        let (extent, file_name, wanted) = (Extent { lines, zones }, FileName::Usual, true.into());
        (version_of(disk, stripe)? == version).then_some(Sealed {
            name,
            slot,
            extent,
            bytes,
            generation,
            file_name,
            wanted,
        })
    }

    /// Whether the file of this name is one that the register's owner has read as its own.
    pub fn knows(&self, disk: &dyn Disk, path: &str) -> bool {
        let id = path.strip_prefix(publish::DIR).and_then(|rest| rest.strip_prefix('/')?.parse().ok());
        id.is_some_and(|id| self.find(disk, StripeId(id), Generation::default()).is_some())
    }
}

impl Store {
    /// Writes the register anew if enough has changed.
    pub(crate) async fn keep_register(&self) {
        let (changed, count) = {
            let index = &mut *self.0.index.lock();
            let count = index.stripes.len();
            if index.unregistered.len() * STALE_ONE_IN < count.max(LEAST_FRAGMENTS) {
                return;
            }
            (std::mem::take(&mut index.unregistered), count)
        };
        let shared = self.0.clone();
        let write = move || match count {
            ..LEAST_FRAGMENTS => Ok(publish::remove_if_there(&**shared.host.disk(), FILE)?),
            _ => shared.write_register(&changed),
        };
        if let Err(error) = self.0.host.blocking(write).await {
            tracing::debug!(%error, "cannot write the register of fragments");
        }
    }
}

impl Shared {
    /// A file that is too new to have a version is left for the next time.
    fn write_register(&self, changed: &BTreeSet<StripeId>) -> Result<(), StoreError> {
        let (disk, is_sealed) =
            (&**self.host.disk(), |(&id, held): (&StripeId, &Held)| held.sealed().map(|_| id));
        let stripes = Vec::from_iter(self.index.lock().stripes.iter().filter_map(is_sealed));
        let earlier = Register::load(disk);
        let line = |id| earlier.line(id).filter(|_| !changed.contains(&id)).or_else(|| Line::read(disk, id));
        let bytes = envelope::wrap(REGISTER, &Vec::from_iter(stripes.into_iter().filter_map(line)));
        // It need not be synced, since it has a checksum.
        let written = Purpose::Upkeep.write(disk, &*disk.create(DRAFT)?, &bytes, 0);
        written.inspect_err(|_| _ = disk.remove(DRAFT))?;
        Ok(disk.rename(DRAFT, FILE)?)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(super::REGISTER);
    }
}
