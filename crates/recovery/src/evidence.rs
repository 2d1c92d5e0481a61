//! Every reason for which a peer raises the alarm for lost commits.

use std::fmt;

/// What has an entry that was committed, and that the catalog lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    Log,
    View,
    Roster,
    LastHeard,
    Receipt,
    Fragment,
    LaterStart,
    EarlierAlarm,
}

impl fmt::Display for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Evidence::Log => "a peer's own history of the catalog",
            Evidence::View => "a running peer's view",
            Evidence::Roster => "a peer's list of voters",
            Evidence::LastHeard => "this peer's note of the last entry that it heard of",
            Evidence::Receipt => "the receipt of a piece on this peer's disk",
            Evidence::Fragment => "a fragment on this peer's disk",
            Evidence::LaterStart => {
                "this voter's note that the catalog served after the `recover` that has replaced it"
            }
            Evidence::EarlierAlarm => "an alarm from before this peer's start",
        })
    }
}
