# 125. `shardcount load` does not see that a row is behind an old horizon

**Open.**

Since [bug 8](08-rows-behind-an-old-horizon.md) was fixed, an append is refused if it has a row from before a horizon that the present retention may keep.
A load checks its rows only against the table's columns, so it learns of such a row from the peer's refusal, with later appends under way.

It then fails with `bad_rows`, and says how many rows are stored and how many are in doubt. But rows after the bad one may be stored, `--bad-rows` does not set it aside,
and `--resume` refuses a file from which it has been deleted, as that row had been sent. Nothing that was acknowledged is lost. Before, such rows were lost silently.

No fix was tried. A table's description would have to give the closed times, and a resumed load would have to cope with their having changed.

`test_a_load_treats_a_row_behind_an_old_horizon_as_any_bad_row` in `test_horizon.py` shows it, and is expected to fail.
