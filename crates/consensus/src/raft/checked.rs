//! Noticing that a file has changed, at a cost that does not grow with it.

use std::sync::Arc;

use format::files::{self, Written};
use host::{Disk, Version};
use parking_lot::Mutex;

/// The version at which a file was last read and found as it was left, and how much of it that was.
#[derive(Clone, Default)]
pub(super) struct Checked(pub Arc<Mutex<Option<(Version, u64)>>>);

impl Checked {
    /// Like [`Written::is_lost`], but the file is read again only once its version has changed. Any other read would come from
    /// the kernel's cache, and so find no rot.
    pub fn is_lost(&self, disk: &dyn Disk, name: &str, written: &Written) -> bool {
        let now = files::version(disk, name).map(|version| (version, written.len));
        let is_known = now.is_some() && now == *self.0.lock();
        let note = |&is_sound: &bool| *self.0.lock() = now.filter(|_| is_sound);
        !is_known && files::has_changed(disk, name, |file| written.begins(file).inspect(note))
    }
}
