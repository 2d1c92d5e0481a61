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
    /// Names all the appends of a sealed stripe by a byte of their digest. That is enough where every sealed fragment with
    /// this id has the same appends, and the byte is there to notice if one does not after all.
    #[must_use]
    pub fn short(self) -> StripeName {
        StripeName { appends: 0, digest: Digest(self.digest.0 % 256), ..self }
    }

    pub fn is_short(&self) -> bool {
        self.appends == 0
    }

    /// Whether it names all of the fragment that was sealed under this name.
    pub fn is_all_of(&self, sealed: &StripeName) -> bool {
        self == sealed || *self == sealed.short()
    }

    /// With one more append.
    #[must_use]
    pub fn then(self, entry: Entry) -> StripeName {
        StripeName { appends: self.appends + 1, digest: self.digest.then(entry), ..self }
    }
}
