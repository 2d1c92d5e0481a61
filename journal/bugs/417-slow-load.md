# 417. A load is very slow when requests are

**Open.**

**How it showed.** Found by the check of promises. On an overloaded machine, `listener-and-load` ran out of its 180 s in most runs, and `load-across-recover` in one (promise 70). Every row was stored once in the end.

**Cause.** For each append a load reads its table, saves a mark and renews its claim, one after another (`load/send.rs`). So only one append is under way when those take as long as it does.

**Why it is open.** One mark could cover several appends. But resuming is exact only because a late mark is at most one append ahead, and three changes to that have lost or doubled rows ([267](267-resume-after-a-short-append.md)). No fix was tried.

**Tests.** `test_slow_load.py`, which is expected to fail.
