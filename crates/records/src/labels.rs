//! One budget for the labels of all tables, since every peer keeps them all for good. A string that finds no room is
//! stored as it is.

use layout::TableId;

use crate::View;
use crate::view::Common;

/// About 90,000 labels. Larchmont's tables have room for 2,048 in each of their columns.
const LABEL_BYTES: usize = 16 << 20;

impl Common {
    /// A table must leave as much free as it holds, so that one cannot take all from the others.
    pub(crate) fn room_for_labels(&self, table: TableId) -> usize {
        // The former versions of a look-up table would each keep theirs.
        if self.tables.get(&table).is_some_and(|table| crate::replaced::is_draft(table)) {
            return 0;
        }
        let stored = self.tables.values().chain(self.trash.values().map(|trashed| &trashed.table));
        let all: usize = stored.map(|table| table.labels.bytes()).sum();
        let own = self.tables.get(&table).map_or(0, |table| table.labels.bytes());
        LABEL_BYTES.saturating_sub(all + own) / 2
    }
}

impl View {
    /// In the bytes that [`layout::Labels::charge`] counts.
    pub fn room_for_labels(&self, table: TableId) -> usize {
        self.common.room_for_labels(table)
    }
}
