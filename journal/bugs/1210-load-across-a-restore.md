# 1210. A load that outlasts a restore skips the rows that were rolled back

**Open.** Found by an independent tester who recorded clients while the operator worked. `--resume` said that the table had all 60,000 rows, and it had 54,900.

**Cause.** A load notices a rollback by `recovered_at`, which a restore left as it was. Its later notes then covered the gap.

**Fix.** A [leap of the log](../restores.md) mended it, and was taken out again since it could destroy the catalog.

**What is left.** A load that outlasts a restore, or is resumed after it, may skip the rows that were rolled back. **Meanwhile.** Stop all loads before you restore, and count their tables' rows.

**Tests.** `recovery/test_load_across_a_restore.py`.
