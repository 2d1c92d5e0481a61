# 300. A load that runs across `recover` claims rows that were given up

**Fixed.**

**How it showed.** Found by a tester of the clients. A `recover` gave up 300 of 900 rows while a load was running. The load ended with "has all 900 rows", and `--resume` said the same and added nothing, against promise 70.

**Cause.** A recovery takes a load's mark back together with its appends. But a running load has its mark in memory, and saved the next one over the gap. An append that arrived after the recovery did likewise to its producer's sequence.

**Fix.** A table's description has `recovered_at`, which grows with each recovery. An append that names it is refused after a later one. The peer checks that once the commit is born, and the catalog takes no commit that was born before
a recovery, so no race is left. A load names it in each append and mark, and looks again at its end and when it stops at a bad row. It then fails and says why, and `--resume` sends what was given up.

A look before each mark would not do. A busy load has requests on their way when the catalog fails, and sends them again until the recovery is over.

**Cost.** Any recovery stops a running load, also one that gave up nothing. What came from a pipe must be given again. There is one more key in the description, and one more parameter of an append.
A load that is interrupted, or cannot reach the cluster, still tells how many rows were acknowledged, without a look at whether they were kept.

**Tests.** `test_load_across_recover.py`, which also holds a mark and an append in a proxy until after the recovery.

**Attacked.** A load of 12,000 rows across two recoveries failed with the right message both times, and `--resume` ended with each row once.
