//! The loops over stored rows: narrowing them, evaluating expressions on them, and numbering their groups.

pub(crate) mod batch;
pub(crate) mod group;
pub(crate) mod probe;
mod text;
pub(crate) mod words;
