# 411. `recover` passes over the best log, though its peer answers

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. All voters lost their disks, and the best log left was that of a drained former voter that still ran. At any other peer, `recover`
went on from an older log, and gave up acknowledged appends without need (promises 1 and 52). In random runs it also said that no peer had a copy while one did, and that too few peers answered while all were up.

**Cause.** It sought logs and panels only at the seeds, the last voters, those whom their logs named, and the arbiters of the best of those logs.

**Fix.** It also asks every peer in its own view, the arbiters of the newest panel that any of them has stored, and every peer that the best log lists, until no better log turns up (`catalog/src/voter/search.rs`).
The check of the operator's token does the same. A peer that has restarted has no view, so it also asks all that are connected to it. Of one that nothing names and that has not called, it cannot know.
[recovery.md](../../docs/recovery.md#when-the-catalog-has-lost-its-quorum) says where to run it then.

**Cost.** A recovery calls every peer, 256 at a time, once for the token and once for the log. While the catalog is down, a request to recover with a wrong token causes the first round too, but only one at a time, and 2 s apart if it finds a log.

**Tests.** `test_recover_finds_the_best_log.py`.

**Attacked.** A restarted peer still missed a drained newcomer's log, and was refused for too few peers when only newcomers had the newest panel. Asking the connected peers mended both cases, which have tests. With 41 of 90 peers frozen or dead, a recovery took 11 s.
