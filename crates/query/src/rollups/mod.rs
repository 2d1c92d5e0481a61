//! Rollups at work: built in the background, kept by the members, and read in place of stripes.
//!
//! All of it is derived data (invariant 7). Nothing here is synced, and whatever fails leaves the
//! stripes to answer. What keeps answers right is that a reader names builds from the catalog, and
//! that a build's id is never used for other contents.

mod build;
mod cover;
mod store;
mod tend;
mod trim;

pub(crate) use cover::{Candidate, Cover};
pub(crate) use store::{Merge, Put, Read, RollupStore};
pub(crate) use tend::tend;
