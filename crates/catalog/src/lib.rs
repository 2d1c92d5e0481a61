//! The catalog: the cluster's replicated record of tables, peers, groups and stripes.

mod access;
mod change;
mod command;
mod handle;
mod placement;
mod records;
mod rollups;
mod settings;
mod state;
mod view;

pub use access::{Access, AccessChange, Fingerprint, Invitation, ROOT_TOKEN, Role};
pub use command::{Command, Commit, Outcome, Refusal};
pub use handle::{Catalog, CatalogError};
pub use records::{CellId, Group, Members, PeerInfo, Stripe, seats};
pub use rollups::{Build, BuildId, Rechain, Rollup, RollupId, SheetSize};
pub use settings::{Config, Settings};
pub use view::View;

/// The slots of a group.
const WIDTH: usize = 14;
