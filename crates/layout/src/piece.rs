//! What one slot stores of one append, and the digest that a repaired copy must match.
//!
//! The digest is of logical symbols, so it outlives sealing and compression (invariant 3).

use std::sync::Arc;

use code::WIDTH;
use pack::Packed;
use serde::{Deserialize, Serialize};

use crate::{Digest, Directory, Error, Lane, Lanes, Slot};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub slot: Slot,
    pub directory: Arc<Directory>,
    pub lanes: Lanes,
    /// Of every slot's piece, so that any member can vouch for another's repair.
    pub digests: [Digest; WIDTH],
}

/// Recomputes, from a fragment's lanes, the [`Digest::mix`] of its pieces' digests in order.
pub fn content_digest<'a>(
    slot: Slot,
    directory: &Directory,
    lanes: impl IntoIterator<Item = (Lane, &'a Packed)>,
) -> Result<Digest, Error> {
    let pieces = piece_digests(slot, directory, lanes)?;
    Ok(pieces.iter().fold(Digest::EMPTY, |digest, piece| digest.mix(piece.0)))
}

/// Recomputes the digest of each of a fragment's pieces.
pub fn piece_digests<'a>(
    slot: Slot,
    directory: &Directory,
    lanes: impl IntoIterator<Item = (Lane, &'a Packed)>,
) -> Result<Vec<Digest>, Error> {
    let mut appends: Vec<_> = directory.appends().map(|zones| (zones, ContentHash::default())).collect();
    for (lane, symbols) in lanes.into_iter().filter(|(_, symbols)| !symbols.is_zero()) {
        if symbols.len() != directory.lane_len(lane) {
            return Err(Error::Malformed);
        }
        let symbols = symbols.to_vec();
        for (zones, hash) in &mut appends {
            hash.add(lane, &symbols[directory.span(lane, zones.clone())]);
        }
    }
    Ok(appends.into_iter().map(|(zones, hash)| hash.finish(slot, directory.digest(zones))).collect())
}

/// A sum of the lanes' hashes, so that neither their order nor a lane of zeros matters.
#[derive(Clone, Copy, Default)]
pub(crate) struct ContentHash(u64);

impl ContentHash {
    pub fn add(&mut self, lane: Lane, symbols: &[i64]) {
        const { assert!(cfg!(target_endian = "little"), "stored digests are of little-endian symbols") };
        if symbols.iter().any(|&symbol| symbol != 0) {
            let seed = Digest::EMPTY.mix(u64::from(lane.column.0) << 8 | lane.part as u64);
            self.0 = self.0.wrapping_add(seed.mix_bytes(bytemuck::cast_slice(symbols)).0);
        }
    }

    pub fn finish(self, slot: Slot, zones: Digest) -> Digest {
        zones.mix(slot.0.into()).mix(self.0)
    }
}
