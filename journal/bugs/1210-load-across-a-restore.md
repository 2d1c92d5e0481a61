# 1210. A load that outlasts a restore skips the rows that were rolled back

**Fixed.** Found by an independent tester who recorded clients while the operator worked. `--resume` said that the table had all 60,000 rows, and it had 54,900.

**Cause.** A load notices a rollback by `recovered_at`, which a restore left as it was. Its later notes then covered the gap.

**Fix.** The leap of [1211](1211-restore-reuses-numbers.md) raises `recovered_at` before any append commits. The restores that go unnoticed are what is left of that bug.

**Cost.** None of its own.

**Tests.** `recovery/test_load_across_a_restore.py`.
