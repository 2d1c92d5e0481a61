//! What the catalog knows of a look-up table beyond what it knows of any: how full it is, and when it last changed.
//!
//! Its rows are in stripes like a log's. Every peer hears of each append, so a root can tell whether its copy is current.

use layout::{Snapshot, TableId, Type};
use serde::{Deserialize, Serialize};

use crate::View;

/// A root may hold all of a look-up table's rows while it answers a query.
pub const MAX_LOOKUP_BYTES: u64 = 40 << 20;

/// No query reads more rows of one. Under the limit of version 22 no table could have more.
pub(crate) const MAX_LOOKUP_ROWS: u64 = 16 << 20;

/// A command from a log of version 22 keeps the limit that it was decided by.
pub(crate) fn lookup_limit(is_of_version_22: bool) -> u64 {
    if is_of_version_22 { 16 << 20 } else { MAX_LOOKUP_BYTES }
}

/// What a value counts towards the limit, NULL or not. A string counts its length too.
pub(crate) fn lookup_width(ty: Type) -> u64 {
    match ty {
        Type::Boolean | Type::Varchar => 1,
        Type::SmallInt => 2,
        Type::Int | Type::Date => 4,
        Type::BigInt | Type::Decimal { .. } | Type::Double | Type::Timestamp | Type::TimestampTz => 8,
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    pub bytes: u64,
    pub last_append: Snapshot,
}

impl View {
    /// As they count towards [`MAX_LOOKUP_BYTES`].
    pub fn lookup_bytes(&self, table: TableId) -> u64 {
        self.lookup_contents(table).map_or(0, |contents| contents.bytes)
    }

    fn lookup_contents(&self, table: TableId) -> Option<&Contents> {
        self.common.lookups.get(&table).or_else(|| self.trashed(table)?.lookup.as_ref())
    }

    /// The earliest snapshot that is known to see the same rows of a look-up table as `snapshot`.
    pub fn lookup_unchanged_since(&self, table: TableId, snapshot: Snapshot) -> Snapshot {
        match self.lookup_contents(table) {
            Some(contents) if snapshot <= self.snapshot => snapshot.min(contents.last_append),
            _ => snapshot,
        }
    }
}
