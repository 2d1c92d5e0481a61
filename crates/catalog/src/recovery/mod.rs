//! `recover`: going on from the best log that is left, on the operator's word.

pub(crate) mod claim;
mod periods;
mod recover;
mod search;

pub(crate) use self::recover::GAP;
pub use self::recover::{RecoverError, Recovered};
