//! What a cluster was loaded with. The first run decides it, and the ledger keeps it for later ones.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use crate::logs::{Feed, HOUR, MINUTE, World};
use crate::mix::Span;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Load {
    /// Large appends, and small ones for the last rows
    #[default]
    Bulk,
    /// From each switch what it logged in 5 s, its errors apart
    Feed,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Past {
    pub span: Span,
    /// Unless the load is in bulk.
    pub feed: Option<Feed>,
}

impl Past {
    pub fn load(self) -> Load {
        if self.feed.is_some() { Load::Feed } else { Load::Bulk }
    }

    pub fn world(self, seed: u64) -> World {
        World::spanning(seed, self.span.length(), self.feed)
    }
}

/// It follows a number of rows.
impl Display for Past {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Some(feed) = self.feed else { return write!(out, "of a {} in bulk", self.span) };
        let (unit, name) = if feed.length() < HOUR { (MINUTE, "minutes") } else { (HOUR, "hours") };
        let Feed { switches, speed, .. } = feed;
        let length = feed.length() as f64 / unit as f64;
        write!(out, "of {length:.1} {name} as a feed from {switches} switches at speed {speed}")
    }
}
