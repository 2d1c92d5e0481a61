//! What one member's symbols take on their way, and the room that both ends ask for beforehand.
//!
//! A reply is made and arrives in one piece, and one that waits for a slow link or a busy peer stays in memory.
//! Very long strings are also read in one piece, so a step has their room set aside before it begins.

use catalog::View;
use host::Reservation;
use layout::{ColumnId, MAX_ZONE_LINES, StripeId, Summary, Table, Type, WORDS_TO_A_LINE};
use pack::Selection;
use tokio::sync::OwnedSemaphorePermit;

use crate::gather::Purpose;
use crate::lanes::Width;
use crate::{Context, Local, ReadError, Reader, Result, WAIT_FOR_ROOM};

/// Packed, as a rule.
const BYTES_TO_A_SYMBOL: usize = 4;
/// At either end, a reply is there both as a message and as symbols for a moment.
const COPIES: usize = 2;
/// The catalog closes a stripe at this. One append of long strings may have more.
const USUAL_HEAP_WORDS: u64 = 1 << 20;
/// With so many words of a member's heap for each of a stripe's rows, one batch of rows has all of a usual heap.
const HEAVY_WORDS_TO_A_ROW: u64 = 25;
/// A heap is held packed, unpacked, as bytes and as strings.
const BYTES_TO_READ_A_WORD: usize = 32;
/// So many steps at a time may read [heavy](Context::is_heavy) stripes. The others queue, and do not use up their wait for room.
pub(crate) const HEAVY_READS: usize = 2;

/// Whoever has it must wait for no other peer.
pub(crate) type RoomToRead = (Reservation, OwnedSemaphorePermit);

pub(crate) fn has_text(table: &Table, columns: &[ColumnId]) -> bool {
    columns.iter().any(|&id| table.schema.column(id).ty == Type::Varchar)
}

impl Local {
    /// Whether any of its stripes is [heavy](Context::is_heavy). Finding a folded stripe takes about as long as a small step
    /// spends on it, so ask only for a step that reads strings.
    pub(crate) fn is_heavy(&self) -> bool {
        self.fragments.iter().any(|fragment| Context::is_heavy_in(&self.view, fragment.name().id))
    }
}

impl Context {
    /// Whether reading a stripe's strings may take more than the room with which every task begins.
    pub(crate) fn is_heavy(&self, stripe: usize) -> bool {
        Context::is_heavy_in(&self.view, self.scan.stripes[stripe].id)
    }

    fn is_heavy_in(view: &View, stripe: StripeId) -> bool {
        view.stripe(stripe).is_some_and(|it| {
            let words = it.summary.weight * WORDS_TO_A_LINE as u64;
            it.summary.has_long_strings()
                && words
                    > USUAL_HEAP_WORDS.min((HEAVY_WORDS_TO_A_ROW * it.summary.rows).max(USUAL_HEAP_WORDS / 4))
        })
    }

    /// The words of strings that a member reads for `rows` of a stripe, at most, if they are far more than
    /// [`Width::guess`] has it. Otherwise none.
    pub(crate) fn long_strings(
        &self,
        stripe: usize,
        columns: &[ColumnId],
        rows: Option<&Selection>,
    ) -> usize {
        let summary = has_text(&self.table, columns)
            .then(|| Some(self.view.stripe(self.scan.stripes[stripe].id)?.summary))
            .flatten();
        let Some(summary) = summary.filter(Summary::has_long_strings) else { return 0 };
        let words = summary.weight as usize * WORDS_TO_A_LINE;
        // Strings are read by whole zones.
        let of_zones =
            |rows: &Selection| words.saturating_mul(rows.count() * MAX_ZONE_LINES) / rows.len().max(1);
        rows.map_or(words, |rows| words.min(of_zones(rows)))
    }

    /// A guess at whole columns of a sealed stripe of so many `lines`, as their holder has compressed them.
    pub(crate) fn stored_bytes(&self, stripe: usize, lines: usize, columns: &[ColumnId]) -> usize {
        lines * columns.len() * BYTES_TO_A_SYMBOL
            + self.long_strings(stripe, columns, None) * size_of::<i64>()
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
    /// For a step that reads `rows` of `columns`, one stripe after another. Steps that only asked would all be given the same room.
    pub(crate) async fn room_to_read(
        &self,
        context: &Context,
        columns: &[ColumnId],
        rows: &[Selection],
    ) -> Result<Option<RoomToRead>> {
        let reads_text = has_text(&context.table, columns);
        let heavy = (0..rows.len()).filter(|&at| reads_text && !rows[at].is_empty() && context.is_heavy(at));
        let Some(words) = heavy.map(|stripe| context.long_strings(stripe, columns, None)).max() else {
            return Ok(None);
        };
        let (memory, bytes) = (self.host.memory(), words * BYTES_TO_READ_A_WORD);
        let turn = self.heavy_reads.clone().acquire_owned().await.expect("it is never closed");
        memory.room(bytes, WAIT_FOR_ROOM).await?;
        Ok(Some((memory.reserve(bytes), turn)))
    }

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
