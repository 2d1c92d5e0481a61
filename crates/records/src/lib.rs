//! What the catalog records: tables, peers, groups and stripes, and the commands that change them.
//!
//! - `placement` chooses who gets which slot, on the peer that proposes. The log holds only what it chose.
//! - `state` checks and applies commands, and says what changed.
//! - `view` is one cell's part of the state, and `history` holds the changes that keep a view current.
//! - `stripes` indexes a cell's stripes, so that nothing has to pass over all of them.
//! - `volumes` packs a cell's old stripes into a few bytes each.
//! - `zones` says which machines may fail together, and `batches` which may be restarted together.
//! - `panel` says which peers decide between the voters and a `recover` that would give them up.
//!
//! Nothing here does I/O, reads a clock or knows Raft, so the same commands give the same records on every peer.

mod access;
mod batches;
mod change;
pub mod changeover;
mod clock;
mod command;
mod dates;
mod entries;
mod feeders;
mod forks;
mod generation;
mod history;
mod labels;
mod lookups;
mod numbering;
mod outages;
pub mod panel;
mod passed_over;
mod placement;
mod proposer;
mod records;
mod replaced;
mod retention;
mod rollups;
mod runs;
mod salvage;
mod settings;
mod state;
mod stripes;
mod texts;
mod trash;
mod view;
mod volumes;
mod zones;

pub use access::{Access, AccessChange, Author, Fingerprint, Invitation, ROOT_TOKEN, Role, Verifier};
pub use batches::{Batches, GroupOutline};
pub use change::{Change, CommonChange};
pub use clock::{Clock, Hold, Tick};
pub use command::{
    AppendRequest, Behind, Command, Commit, Creation, Outcome, Pieces, Proposal, Purpose, Receipt, Refusal,
    Target, Ticket, Undated,
};
pub use feeders::seniority;
pub use generation::{Fenced, Generation, Note};
pub use history::{History, Update};
pub use lookups::MAX_LOOKUP_BYTES;
pub use numbering::{Breaks, HIGHEST_RESTORABLE};
pub use panel::{Panel, Panels};
pub use placement::Loads;
pub use proposer::Proposer;
pub use records::{CellId, Condition, Group, Members, PeerInfo, Stripe, seats};
pub use replaced::{draft_name, is_draft};
pub use retention::{Expired, Floor, Retention, due_horizon, unconfirmed};
pub use rollups::{Build, BuildId, Rechain, Rollup, RollupId, SheetSize};
pub use runs::Run;
pub use salvage::{Cuts, Find, Finds, Found, Remainder, Salvage, Tail};
pub use settings::Settings;
pub use state::Sealed;
pub use state::{Part, State, UpgradeStep};
pub use stripes::{Cohort, Tally, by_placement};
pub use texts::{EndedText, MOST_TEXT_BYTES, Text, TextListing, Texts, WantedTexts};
pub use trash::{Cause, Purged, Trashed};
pub use view::{Common, View};
pub use volumes::StripeRef;
pub use zones::{BadZoneName, FailureZone, Geography};

/// The slots of a group.
pub const WIDTH: usize = 14;
