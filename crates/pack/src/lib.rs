//! Compressed integer vectors that are scanned without being unpacked first, and the bitmaps that select from them.
//!
//! A [`Packed`] has the same bytes on disk and on the wire. Its structure is checked once, when it is taken from
//! bytes, so that hostile input can give wrong values but never a panic. It carries no checksum: that is the job of
//! whoever stores or sends it. This crate knows nothing of columns, parity or types.

mod bits;
mod block;
mod blocks;
mod dictionary;
mod eights;
mod frame;
mod framed;
mod growing;
mod outline;
mod packed;
mod places;
mod plan;
mod plane;
mod presence;
mod scatter;
mod selection;
mod skewed;
mod text;
mod tiers;
mod varint;

pub use growing::Growing;
pub use outline::Outline;
pub use packed::Packed;
pub use places::{Ranked, bits_where, pick, places, word_where};
pub use presence::Presence;
pub use selection::Selection;
pub use skewed::Skew;

/// The most values in a [`Packed`], and the most lines in a [`Selection`].
pub const MAX_LEN: usize = 1 << 26;

/// Bytes that no encoder of this version can have written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a packed vector or selection is malformed, or in a newer format")]
pub struct Malformed;
