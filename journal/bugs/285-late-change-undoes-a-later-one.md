# 285. A change that was given up takes effect after a later one

**Fixed.**

**How it showed.** Found by a tester of the core, with slow links to a cell's feeders and with a paused peer. `SET (retention = '1 day')` got `timeout`. The client then set 90 days and appended older rows.
The first statement reached the catalog after that, and the rows were deleted. That breaks promise 1. By reading, the same held for views, drops, tokens, `forget-producers` and `drain --cancel`.

**Cause.** The catalog knew a second delivery of a change, but applied a first one however late it came. Of `drain` and `remove` it did not even know the second.

**Fix.** An operator's change carries the snapshot that its peer read from the voters when the request arrived, or the earlier one of its [ticket](266-browser-resends-a-drop.md), which `shardcount sql` now sends too.
The catalog notes when each name, retention, rollup, token and peer was last dealt with, and refuses a change that is older, unless it would change nothing (`state/order.rs`).
A peer proposes no statement after its time limit. `forget-producers` spares producers that have committed since it was asked for. `drain` commits once more before it says that a peer may be switched off.

A request without a ticket that reaches its peer late, on a connection that is still open, cannot be told from a new one. And a change of unknown outcome may still take effect as long as no other has dealt with the same thing.

**Cost.** Of two different changes of one thing at the same moment, one may get `overloaded` (SQLSTATE 40001), which the commands send again. A change by `shardcount sql` takes one more commit. The catalog keeps up to 4,096 more records, and its formats change.

**Tests.** `test_late_changes.py`, and `crates/catalog/src/state/tests/order.rs`.
