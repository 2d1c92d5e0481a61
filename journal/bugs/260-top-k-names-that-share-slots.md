# 260. Through a rollup, `approx_top_k` drops the heaviest values

**Fixed.**

**How it showed.** Found by a tester of answers, on a healthy cluster. Of 10,001 rows, 9,000 had `GB` and one had `GE`. Once a rollup was built, the top three lacked `GB`, with a bound of 14.
Of the 100 names `sw00osl` to `sw99osl`, 64 or more were missing. That breaks promises 12, 18 and 45.

**Cause.** A rollup writes each name at two slots, which came from XXH3 under the seeds 0 and 1. For short inputs the seed only flips bits of the input, so names come in pairs that have each other's hashes.
Such a pair shared both slots and spoilt both, and a slot that could not be read was passed over.

**Fix.** The slots are two parts of one hash. And a reading must account for everything: each name that is read is taken out of both its slots, and if anything is left the rollup is not used (`aggregate/src/state/frequent.rs`).
So no choice of names can make the answer wrong in this way, and only slower. The other uses of seeded hashes draw lots, have a hash for their seed, or compare the values afterwards.

**Cost.** The slots are part of a rollup's stored form. One that was written earlier fails the reading, and its rows are scanned.

**Tests.** `test_top_k_from_rollups.py`, and two in `frequent.rs`.

**Attacked.** Five families of names gave the true top 100 after a rollup, also with four peers dead. The longest names fell back to scanning.
