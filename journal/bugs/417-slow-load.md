# 417. A load is very slow when requests are

**Fixed.**

**How it showed.** Found by the check of promises. On an overloaded machine, `listener-and-load` ran out of its 180 s in most runs, and `load-across-recover` in one (promise 70). Every row was stored once in the end.

**Cause.** For each append a load reads its table, saves a mark and renews its claim, one after another (`load/send.rs`). So only one append is under way when those take as long as it does.

**Why it stayed open.** One mark could cover several appends. But resuming is exact only because a late mark is at most one append ahead, and three changes to that have lost or doubled rows ([267](267-resume-after-a-short-append.md)).

**What was tried.** The next chunk's table was read while the mark and the claim of this one were saved, which leaves two trips of three. With 0.1 s added to each request, 30 appends took 11.6 s in place of 15.2.
But on an overloaded machine, beside other writers, 200 appends took 12.0 s in place of 12.5, in the mean of five runs that spread from 9 to 16 s. The check's load would have had to be 2.6 times as fast.
And each chunk was checked against older closed times, which widens the race of [231](231-load-races-a-longer-retention.md). So it was undone.

The two commits that are left cannot overlap, with each other or with the next chunk's:

- A claim that goes beside its mark may arrive first. A resumption can then come between them and miss the mark, while the old run sends the chunk.
- A mark that goes beside the claim before it may end up two chunks beyond what a resumption found. It then outranks that run's own mark, and vouches for rows that were never sent.
- One producer cannot hold both, since a resumption would have to read and raise its sequence in one step.

**Fix.** A producer has a generation and a note, which is committed with its append. The marks are gone: see [resuming-loads.md](../resuming-loads.md#generations-and-notes).

**Tests.** `test_slow_load.py`.
