# 511. A slip in a retention cannot be taken back

**Fixed.**

**How it showed.** On f03f0682, `'3 m'` was meant as months and read as minutes. It was corrected after 10 s, while the stripe was still there, and the stripe was deleted all the same.

**Cause.** The floor followed the horizon after 30 s, whatever the period had become.

**Fix.** Expired rows stay for a day, and a longer retention brings them back. The unit `m` is refused. See [trash.md](../trash.md).

**Cost.** Disk for one more day of rows.

**Tests.** `tests/trash/test_longer_retention.py`, `simulate --trash`, and the scenario `reset-retention`.
