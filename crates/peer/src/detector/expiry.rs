//! Which rows to let expire, by a time that `clocks` is sure of. No I/O.

use catalog::{Command, View, due_horizon};

/// A horizon moves only to pass some rows, so a table with none so old costs the log nothing.
pub(super) fn plan(view: &View, time: i64) -> impl Iterator<Item = Command> {
    view.retentions().filter_map(move |(table, retention)| {
        let period = retention.in_force()?;
        let horizon = due_horizon(period, time);
        let passes_rows = view.has_rows_between(table, retention.horizon(), horizon);
        passes_rows.then_some(Command::Expire { table, period, horizon, seen: Some(view.snapshot()) })
    })
}
