# 1210. A load that outlasts a restore skips the rows that were rolled back

**Fixed.** Found by an independent tester who recorded clients while the operator worked. `--resume` said that the table had all 60,000 rows, and it had 54,900.

**Cause.** A load notices a rollback by `recovered_at`, which a restore left as it was. Its later notes then covered the gap.

**Fix.** Each append names the sequence that it `follows`, and its peer first reads the producer's record. A restore ends that peer, so none comes between the check and the commit.
At its end a load reads all its producers again. Nothing here has to know that there was a restore. A [leap of the log](../restores.md), which tried to know, had been taken out again.

**Cost.** One more entry in the catalog's log for each of a load's appends. A peer of version 2 refuses `follows`, so the loader makes the check itself, and sends that chunk a second time.

**Attacked.** A restore that gave up only a few appends let the other producers go on for two rounds, and `--resume` refused such gaps. It now fills them. And a producer's first append followed nothing; it now follows its fence.

**Tests.** `recovery/test_load_across_a_restore.py` and `recovery/test_slow_load_across_a_restore.py`.
