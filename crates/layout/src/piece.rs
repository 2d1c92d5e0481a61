//! What one slot stores of one append, and the digest that a repaired copy must match.
//!
//! The digest is of logical symbols, so it outlives sealing and compression (invariant 3).

use std::ops::Range;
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
    Ok(Digest::of_pieces(&piece_digests(slot, directory, lanes)?))
}

impl Digest {
    /// That of a fragment, from those of its pieces in order.
    pub fn of_pieces(pieces: &[Digest]) -> Digest {
        pieces.iter().fold(Digest::EMPTY, |digest, piece| digest.mix(piece.0))
    }
}

/// Recomputes the digest of each of a fragment's pieces.
pub fn piece_digests<'a>(
    slot: Slot,
    directory: &Directory,
    lanes: impl IntoIterator<Item = (Lane, &'a Packed)>,
) -> Result<Vec<Digest>, Error> {
    let mut hashes = PieceHashes::new(directory);
    for (lane, symbols) in lanes.into_iter().filter(|(_, symbols)| !symbols.is_zero()) {
        if symbols.len() != directory.lane_len(lane) {
            return Err(Error::Malformed);
        }
        hashes.add(directory, lane, &symbols.to_vec());
    }
    Ok(hashes.finish(slot, directory))
}

/// The digests of a fragment's pieces, in the making. Every call must be given the same directory.
pub struct PieceHashes(Vec<(Range<usize>, ContentHash)>);

impl PieceHashes {
    pub fn new(directory: &Directory) -> PieceHashes {
        PieceHashes(directory.appends().map(|zones| (zones, ContentHash::default())).collect())
    }

    /// Takes a whole lane.
    pub fn add(&mut self, directory: &Directory, lane: Lane, symbols: &[i64]) {
        for (zones, hash) in &mut self.0 {
            hash.add(lane, &symbols[directory.span(lane, zones.clone())]);
        }
    }

    pub fn finish(self, slot: Slot, directory: &Directory) -> Vec<Digest> {
        self.0.into_iter().map(|(zones, hash)| hash.finish(slot, directory.digest(zones))).collect()
    }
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
