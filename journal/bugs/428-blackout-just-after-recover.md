# 428. A blackout within seconds of `recover` stops the cluster, if a few peers stay away

**Open.**

**How it showed.** Found by a tester of the fix of [415](415-panel-of-the-retired.md). All peers lost power 2 s after a recovery, and one to three stayed away. Nothing was committed for the minute that was waited.
Nothing was lost, and status had called the catalog neither complete nor robust. After a wait of 25 s it did not happen. That breaks promise 27.

**Cause.** There are two, and both were only read.
- `recover` returns with one voter, and adds one in about 0.4 s. Five or six can spare none. A second `recover` mends that.
- If the kept log lists up to four retired peers as up, they are made arbiters until they are marked as down. Such a panel needs more after a blackout than are left, and so does a second `recover`.

**Why it is open.** No fix was tried. The second could be mended by taking no silent newcomer at the cost of the reserve, but each change to that rule has brought a new way to get stuck. The first would stay.

**What is left.** A blackout within seconds of `recover` stops the cluster again, if a few peers stay away. **Meanwhile.** Start those peers, or run `recover` again.

**Tests.** `test_blackout_after_recover.py`, which is expected to fail.
