//! The loops over stored rows: narrowing them, evaluating expressions on them, and numbering their groups.

pub(crate) mod batch;
mod cast;
mod choice;
pub(crate) mod group;
mod memo;
pub(crate) mod probe;
pub(crate) mod sightings;
mod text;
pub(crate) mod words;
