//! Why the catalog could not serve a request.

use consensus::TimedOut;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogError {
    /// A proposal may or may not have taken effect.
    #[error("too few of the catalog's voters can be reached; try again")]
    NoQuorum,
    /// The proposal was not sent.
    #[error("too many proposals are waiting for the catalog; try again later")]
    Overloaded,
}

impl From<TimedOut> for CatalogError {
    fn from(_: TimedOut) -> CatalogError {
        CatalogError::NoQuorum
    }
}
