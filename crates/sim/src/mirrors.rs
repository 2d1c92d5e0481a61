//! Once all is mended, every mirror is there, and no disk keeps one that its peer has given up or that is of another slot.

use catalog::View;
use layout::{StripeId, class_of};
use net::PeerId;

use crate::world::{Millis, World};

/// That of its owner, at the start of every file.
const STAMP_BYTES: usize = 24;
const PATIENCE: Millis = 5000;

/// Whether the peer's slot is a mirror of the slice that a file is named after.
fn belongs_at(view: &View, peer: PeerId, file: &str) -> Option<bool> {
    let mut numbers = file.strip_prefix("mirrors/")?.split('.').map(|number| number.parse::<u64>().ok());
    let (stripe, slice) = (view.stripe(StripeId(numbers.next()??))?, numbers.next()??);
    let (table, slot) = (view.table_by_id(stripe.table)?, view.group(stripe.group)?.slot_of(peer)?);
    Some(table.schema.diagonal().mirrored_at(class_of(stripe.id), slot).any(|it| u64::from(it.1.0) == slice))
}

impl World {
    pub async fn check_mirrors(&self) {
        let is_sound = async || self.flaw_of_mirrors().await?.is_none().then_some(());
        if self.eventually("mirrors are in place", is_sound).await.is_err() {
            let flaw = self.flaw_of_mirrors().await.flatten();
            self.history.borrow_mut().not_mirrored = flaw;
        }
    }

    /// The outer `None` is for a peer that does not answer.
    async fn flaw_of_mirrors(&self) -> Option<Option<String>> {
        let (mirrors, mut on_disks) = (self.status(self.any_running()).await?.mirrors, 0);
        for peer in self.running() {
            let view = self.request(peer, PATIENCE, |peer| async move { peer.catalog().view() }).await?;
            let files = self.site(peer).disk.sizes();
            for (file, size) in files.iter().filter(|(name, _)| name.starts_with("mirrors/")) {
                if belongs_at(&view, peer, file) != Some(true) {
                    return Some(Some(format!("{peer} has {file}")));
                }
                on_disks += size.saturating_sub(STAMP_BYTES) as u64;
            }
        }
        // A file that has rotted away is noticed only when it is read.
        let is_sound = mirrors.pending == 0 && mirrors.kept == mirrors.wanted && on_disks <= mirrors.bytes;
        Some((!is_sound).then(|| format!("the status has {mirrors:?}, and the disks have {on_disks} bytes")))
    }
}
