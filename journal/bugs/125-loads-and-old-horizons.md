# 125. `shardcount load` does not see that a row is behind an old horizon

**Fixed.**

**How it showed.** Since [bug 8](08-rows-behind-an-old-horizon.md) was fixed, an append is refused if it has a row from before a horizon that the present retention may keep.
A load failed at such a row with later ones stored. `--bad-rows` did not set it aside, and `--resume` refused a file from which it had been deleted.

**Cause.** A load checked its rows only against the table's columns, so it learnt of the row from the peer's refusal, with later appends under way.

**Fix.** A table's description gives its `closed_times`, and a load checks each chunk against them before it sends it. They can change before a load is resumed.
So the load's mark also covers the rows that were set aside for their times, and a closed time is no error in a chunk that an earlier run had sent.

**Cost.** The description has another field. If the closed times have changed in between, a resumed load counts the earlier run's rows, and sets them aside, by the new ones.
Only rows behind the horizon, which no query sees, are affected.

**While a load runs.** It reads the description before each append anyway, and checks the chunk again if the closed times have changed. That leaves the appends that are on their way
at that moment, which are [bug 231](231-load-races-a-longer-retention.md). `--bad-rows` now also sets such rows of Arrow and Parquet aside, as an Arrow stream.
After such a change each chunk is checked twice.

**Tests.** The five tests of loads in `test_horizon.py`.

**Attacked.** With the fix taken out, the first two fail. The third, of times that were closed before a resumption, passes: it guards against the fix's own risk. A retention that was lifted under a
load from a pipe left later rows stored, and a load of Parquet could never be finished. Both are mended, as above, and have the last two tests. A load of Parquet that had been refused with later rows stored was resumed to the exact count.
Loads of CSV and of Parquet were each killed and resumed 12 times, while the retention was lifted and set again under them. Both ended with the exact count and sum.
