//! How a peer's own files are laid out on disk.

pub mod files;
