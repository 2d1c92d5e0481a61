//! What relays and members work out alike, from the job, the schema and the directories.

mod place;
mod section;
mod share;
mod steps;

pub(crate) use place::{
    candidates, failure_of_all, first_place, is_blind_lead, leads, prefers_mirrors, usual_lead,
};
pub(crate) use section::Section;
pub(crate) use share::{
    Bounds, Cut, Grain, Reach, Share, Span, contains, hour_of, is_whole_hours, overlaps, share_of,
};
pub(crate) use steps::{KeySet, Needs, Steps, Tally, Test, fits};

/// Steps over fewer rows than this do not queue behind scans.
pub(crate) const SMALL_STEP: u64 = 100_000;
/// Towards that, each stripe counts as so many rows more. Opening it takes longer than scanning those.
pub(crate) const STRIPE_ROWS: u64 = 128;

/// A relay has called so many members before a head would have begun, and soon notices one that stalls.
pub(crate) const FEW_MEMBERS: usize = 56;
