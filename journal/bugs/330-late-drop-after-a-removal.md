# 330. A drop that was given up goes through after a later change of its table

**Fixed.**

**How it showed.** Found by the check of promises. `shardcount sql "DROP TABLE t CASCADE"` was held on its way, and failed. Then a rollup or view of the table was dropped, a view was replaced by one that does not read it,
or `ADD COLUMN IF NOT EXISTS` found its column there. A row was acknowledged, the drop arrived, and the row was gone. That breaks promise 1, and what docs/http.md says of drops.
A late `CREATE OR REPLACE VIEW` also brought back a view that `DROP ... CASCADE` had taken.

**Cause.** The fix of [285](285-late-change-undoes-a-later-one.md) looked for later work among the parts that the table has now. What was removed, or changed nothing, left no trace there.

**Fix.** Each change of a table's parts is noted on the table itself, and a drop looks only at that (`state/order.rs`). A cascade notes the names of the views that it drops.

**Cost.** An `ADD COLUMN IF NOT EXISTS` that finds its column takes a commit. Of two cascades at the same moment that share a view, one may get `overloaded`.

**Tests.** Five cases of `test_so_is_one_that_a_change_of_another_kind_has_overtaken` in `test_late_changes.py`.
