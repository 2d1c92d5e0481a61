# 1024. The formats of 5a180357 counted as drafts

**Fixed.** A review of the promises found it, by reading.

**Cause.** Nobody had done the steps of a release. Messages had no recorded shapes at all.

**Fix.** Its stored shapes and those of all its messages are in `crates/format/shapes/released`. Its own binary made a golden cluster, and its own code 15,000 entries of random commands. Changes belong to version 3, and wait for the gate.
A released shape may gain variants at the end of an enum, since no old value then reads otherwise. That spares a frozen copy of the whole catalog for each new command.
The made-up next version of the promise check is gone: `one-by-one` now starts from the real 5a180357.

**Cost.** A fix that changes a command's effect begins only when the upgrade is finalized.

**Tests.** `tests/golden`, `records::state::upgrade`, and each crate's `stored_shapes`.
