# 125. `shardcount load` does not see that a row is behind an old horizon

**Fixed.**

**How it showed.** Since [bug 8](08-rows-behind-an-old-horizon.md) was fixed, an append is refused if it has a row from before a horizon that the present retention may keep.
A load failed at such a row with later ones stored. `--bad-rows` did not set it aside, and `--resume` refused a file from which it had been deleted.

**Cause.** A load checked its rows only against the table's columns, so it learnt of the row from the peer's refusal, with later appends under way.

**Fix.** A table's description gives its `closed_times`, and a load checks each chunk against them before it sends it. They can change before a load is resumed.
So the load's mark also covers the rows that were set aside for their times, and a closed time is no error in a chunk that an earlier run had sent.

**Cost.** The description has another field. If the closed times have changed in between, a resumed load counts the earlier run's rows, and sets them aside, by the new ones.
Only rows behind the horizon, which no query sees, are affected.

**Limit.** A load reads the description once. If the retention is lengthened while it runs, it still learns of such a row from the refusal. A load of CSV or NDJSON can then be
resumed with `--bad-rows`. One of Arrow or Parquet cannot, as those have no `--bad-rows`.

**Tests.** The three tests of loads in `test_horizon.py`.
