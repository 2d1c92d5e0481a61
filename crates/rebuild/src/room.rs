//! What one member's symbols take on their way, and the room that both ends ask for beforehand.
//!
//! A reply is made and arrives in one piece, and one that waits for a slow link or a busy peer stays in memory.

use host::Reservation;
use layout::{ColumnId, MAX_ZONE_LINES, Type, WORDS_TO_A_LINE};
use pack::Selection;

use crate::gather::Purpose;
use crate::lanes::Width;
use crate::{Context, ReadError, Reader, Result, WAIT_FOR_ROOM};

/// Packed, as a rule.
const BYTES_TO_A_SYMBOL: usize = 4;
/// At either end, a reply is there both as a message and as symbols for a moment.
const COPIES: usize = 2;

impl Context {
    /// The words of strings that a member reads for `rows` of a stripe, at most, if they are far more than
    /// [`Width::guess`] has it. Otherwise none.
    pub(crate) fn long_strings(
        &self,
        stripe: usize,
        columns: &[ColumnId],
        rows: Option<&Selection>,
    ) -> usize {
        let has_text = columns.iter().any(|&id| self.table.schema.column(id).ty == Type::Varchar);
        let summary =
            has_text.then(|| Some(self.view.stripe(self.scan.stripes[stripe].id)?.summary)).flatten();
        // Otherwise its weight may be that of its lines.
        let Some(summary) = summary.filter(|it| it.weight > it.rows / 4) else { return 0 };
        let words = summary.weight as usize * WORDS_TO_A_LINE;
        // Strings are read by whole zones.
        let of_zones =
            |rows: &Selection| words.saturating_mul(rows.count() * MAX_ZONE_LINES) / rows.len().max(1);
        rows.map_or(words, |rows| words.min(of_zones(rows)))
    }

    /// A guess at one member's reply for a stripe of so many `lines`.
    pub(crate) fn reply_bytes(
        &self,
        stripe: usize,
        lines: usize,
        columns: &[ColumnId],
        rows: Option<&Selection>,
    ) -> usize {
        let symbols =
            rows.map_or(lines, Selection::count) * Width::guess(&self.table.schema, columns).symbols;
        symbols * BYTES_TO_A_SYMBOL + self.long_strings(stripe, columns, rows) * size_of::<i64>()
    }
}

impl Reader {
    /// Keep the result until the reply is in memory, where the budget sees it.
    pub(crate) async fn room_for_reply(&self, bytes: usize, purpose: Purpose) -> Result<Reservation> {
        let room = self.host.memory().room(COPIES * bytes, WAIT_FOR_ROOM).await;
        // No load of queries may stop repair.
        if room.is_err() && purpose != Purpose::Repair {
            return Err(ReadError::NoRoom);
        }
        Ok(self.host.memory().reserve(COPIES * bytes))
    }
}
