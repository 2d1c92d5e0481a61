//! Exact names for coded objects, so that only like replies are decoded (invariant 5).
//!
//! Digests guard against accidents, such as an old disk. They are not cryptographic.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{AppendId, Snapshot, StripeId};

/// One committed append, as its stripe lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub append: AppendId,
    pub snapshot: Snapshot,
}

/// A hash of a sequence, which can be extended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    pub const EMPTY: Digest = Digest(0);

    #[must_use]
    pub fn then(self, entry: Entry) -> Digest {
        self.mix(entry.append.0).mix(entry.snapshot.0)
    }

    #[must_use]
    pub fn mix(self, word: u64) -> Digest {
        self.mix_bytes(&word.to_le_bytes())
    }

    #[must_use]
    pub fn mix_bytes(self, bytes: &[u8]) -> Digest {
        Digest(xxh3_64_with_seed(bytes, self.0))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A stripe's first `appends` appends: which attempt of each, and in which order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StripeName {
    pub id: StripeId,
    pub appends: u32,
    pub digest: Digest,
}

impl StripeName {
    /// Of a short name's digest. The highest is always set, which tells it from a [single byte](Self::by_one_byte).
    pub const SHORT_BITS: u32 = 40;

    /// Names all the appends of a sealed stripe by a part of their digest. A catalog that has gone back to a backup gives out its
    /// ids again, so this must tell the stripe from one of the abandoned history.
    #[must_use]
    pub fn short(self) -> StripeName {
        let highest = 1 << (Self::SHORT_BITS - 1);
        let digest = Digest(self.digest.0 % highest + highest);
        if self.is_short() { self } else { StripeName { appends: 0, digest, ..self } }
    }

    /// The short name of a stripe that was folded before version 3.
    #[must_use]
    pub fn by_one_byte(self) -> StripeName {
        StripeName { appends: 0, digest: Digest(self.digest.0 % 256), ..self }
    }

    /// One fragment in 256 of an abandoned history passes for such a name, so no rows are read by it.
    pub fn is_narrow(&self) -> bool {
        *self == self.by_one_byte()
    }

    pub fn is_short(&self) -> bool {
        self.appends == 0
    }

    /// Whether it names all of the fragment that was sealed under this name.
    pub fn is_all_of(&self, sealed: &StripeName) -> bool {
        [*sealed, sealed.short(), sealed.by_one_byte()].contains(self)
    }

    /// With one more append.
    #[must_use]
    pub fn then(self, entry: Entry) -> StripeName {
        StripeName { appends: self.appends + 1, digest: self.digest.then(entry), ..self }
    }
}
