//! A fragment in memory, on its way to a sealed file.

use layout::{Digest, Directory, Edition, Entry, Lane, Slot, StripeId, StripeName, WIDTH};
use pack::Packed;
use serde::{Deserialize, Serialize};

/// What all 14 fragments of a stripe know of it, beside its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub name: StripeName,
    /// Of each slot's symbols, folded from the digests that the encoder gave every piece.
    pub digests: [Digest; WIDTH],
    /// Half of the digest in the name of each prefix of the stripe.
    pub checks: Vec<u32>,
    /// `None` if it has pieces of version 2, and none that was written after their commits.
    pub edition: Option<Edition>,
}

impl Manifest {
    /// That of a stripe, from the manifests of its single appends' scraps.
    pub fn of_pieces(id: StripeId, pieces: &[(Entry, Manifest)]) -> Manifest {
        let (mut name, mut checks) = (StripeName { id, appends: 0, digest: Digest::EMPTY }, Vec::new());
        for (entry, _) in pieces {
            name = name.then(*entry);
            checks.push(check_of(name.digest));
        }
        let digests = Vec::from_iter(pieces.iter().map(|(_, piece)| piece.digests));
        let editions = pieces.iter().map(|(_, piece)| piece.edition.clone());
        let edition = editions.reduce(|all, next| Some(all?.union(&next?))).flatten();
        Manifest { name, digests: crate::open::fold([Digest::EMPTY; WIDTH], &digests), checks, edition }
    }
}

pub fn check_of(digest: Digest) -> u32 {
    digest.0 as u32
}

/// Everything that one slot holds of a stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whole {
    pub manifest: Manifest,
    pub slot: Slot,
    pub directory: Directory,
    /// In order. Lanes of zeros may be left out.
    pub lanes: Vec<(Lane, Packed)>,
}
