//! Up to version 3, listeners counted each report of a running flow. Its final total would count those bytes again.
//!
//! So a table that they may have filled has a mark, with a time by which the last of them had gone. It must be stored while the
//! cluster can still go back to version 3. It is therefore the generation of a producer that never appends, and only rises.

/// No client may use this name, since it begins as a listener's.
pub const PRODUCER: &str = "listener-p0-changeover";
/// A mark of the same kind, with the time from which the reports of totals that can wrap have had notes. Version 5 began those.
pub const OF_NOTES: &str = "listener-p0-notes";
/// The mark until somebody has read a clock. Any higher one is in milliseconds since 1970.
pub const UNDATED: u64 = 1;

pub(crate) const OF_ANY_LISTENER: &str = "listener-p";
