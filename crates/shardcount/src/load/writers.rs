//! Whether a file that has been read to its end is still being written.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// The link of a descriptor in `/proc` has this permission if the file is open for writing.
const FOR_WRITING: u32 = 0o200;

/// The length is looked at last, since a writer may finish its line and close the file at any time.
pub fn may_grow(mut file: &File) -> io::Result<bool> {
    Ok(has_a_writer(file) || file.metadata()?.len() > file.stream_position()?)
}

/// Among the processes that this one may look into.
fn has_a_writer(file: &File) -> bool {
    let own = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
    let is_for_writing =
        |link: &PathBuf| link.symlink_metadata().is_ok_and(|it| it.mode() & FOR_WRITING != 0);
    // A writer that gives its own descriptor as standard input has handed the file over.
    let Some(path) = own.read_link().ok().filter(|_| !is_for_writing(&own)) else { return false };
    let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let is_same = |other: fs::Metadata| {
        file.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (other.dev(), other.ino()))
    };
    // The names are compared first, since looking at another file can wait for its server.
    entries("/proc".into()).flat_map(|process| entries(process.join("fd"))).any(|link| {
        link.read_link().is_ok_and(|it| it.file_name() == path.file_name())
            && is_for_writing(&link)
            && link.metadata().is_ok_and(is_same)
    })
}
