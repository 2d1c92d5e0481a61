# 285. A change that was given up takes effect after a later one

**Fixed.**

**How it showed.** Found by a tester of the core, with slow links to a cell's feeders and with a paused peer. `SET (retention = '1 day')` got `timeout`. The client then set 90 days and appended older rows.
The first statement reached the catalog after that, and the rows were deleted. That breaks promise 1. By reading, the same held for views, drops, tokens, `forget-producers` and `drain --cancel`.

**Cause.** The catalog knew a second delivery of a change, but applied a first one however late it came. Of `drain` and `remove` it did not even know the second.

**Fix.** An operator's change carries the snapshot that its peer read from the voters when the request arrived, or the earlier one of its [ticket](266-browser-resends-a-drop.md), which `shardcount sql` now sends too.
The catalog notes when each name, retention, rollup, token and peer was last dealt with, and refuses a change that is older, unless it would change nothing (`state/order.rs`).
A peer proposes no statement after its time limit. `forget-producers` spares producers that have committed since it was asked for. `drain` commits once more before it says that a peer may be switched off.

A request without a ticket that may have waited through a pause of its peer carries the snapshot from before the pause, by the rule that [265](265-append-outlives-its-table.md) has for appends (`peer/src/pauses.rs`).
A drop is also older than a later retention, column, rollup or view of what it drops. A column, rollup or view is not added to a table that was made after it was asked for. A drop that finds nothing is noted too.

**The second fix.** A request without a ticket that was held up on its way, on a connection that stayed open, was still obeyed. Now each is dated by its connection, on both ports, and is refused once if it would undo a change since
(`records/src/state/late.rs`). The [trash](../trash.md) takes back a drop or a retention that gets through. [late-requests.md](../late-requests.md) has the options, and the requests that still pass for new ones.

A change of unknown outcome may still take effect as long as no other has dealt with the same thing.

**Cost.** Of two different changes of one thing at the same moment, one may get `overloaded` (SQLSTATE 40001), which the commands send again. A change by `shardcount sql` takes one more commit. The catalog keeps up to 4,096 more records, and its formats change.
For half a second after a pause, a peer gives `overloaded` for a change without a ticket of anything that has been dealt with since just before the pause, even through that peer. At first that held for statements that only add something too, which `test_fuzz.py` met; those are now left out, and the suspicion ends as soon as the peer has answered a query. A drop that finds nothing takes a commit.

**Tests.** `test_late_changes.py`, `late/test_changes_without_a_ticket.py`, and `order.rs` and `late.rs` in `crates/records/src/state/tests`.

**Attacked.** Scripts on three interfaces, eight concurrent copies of one set-up script, and drain, cancel and remove were never refused. While four clients repeated `CREATE TABLE IF NOT EXISTS`, 12 of 40 drops and 13 of 278 creates got `overloaded`.
That tester also found these holes, which were mended afterwards. A retention without a ticket that waited in a paused peer's socket undid a later one and deleted rows, on both ports. With a ticket, a late drop went through after a later retention, column
or view of its table, a late `CREATE` after `DROP ... IF EXISTS`, and a late column went into the next table of that name.

**Attacked again.** Seven retentions that waited at a paused peer were refused, and scripts on four interfaces never were. But a drop whose ticket named the snapshot that `CREATE TABLE` had answered with was refused wrongly, since the default rollups came after that.
They no longer count as later work. The check of promises then found [330](330-late-drop-after-a-removal.md) and [331](331-order-ends-after-a-pause.md).
