//! What peers before version 5 still send, and this version has no use for.

use std::sync::Arc;

use layout::{ColumnId, Digest};
use net::{PeerId, Request};
use pack::Presence;
use serde::{Deserialize, Serialize};

use crate::{Reader, Result, Scan};

/// A holder's Bloom filters, for its stand-in.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    scan: Scan,
    column: ColumnId,
    filters: Vec<Arc<Presence>>,
    digest: Digest,
}

impl Request for Summary {
    type Reply = Result<()>;
    const NAME: &'static str = "rebuild.summary";
}

impl Reader {
    pub(crate) async fn serve_summary(self, _: PeerId, _: Summary) -> Result<()> {
        Ok(())
    }
}
