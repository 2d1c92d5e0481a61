# 428. A blackout within seconds of `recover` stops the cluster, if a few peers stay away

**Fixed.** Found by a tester of the fix of [415](415-panel-of-the-retired.md). All peers lost power 2 s after a recovery, and one to three stayed away. Nothing was committed for the minute that was waited.
Nothing was lost, and status had called the catalog neither complete nor robust. After a wait of 25 s it did not happen. That breaks promise 27.

**Cause.** There are two, and both were only read.
- `recover` returned with one voter, and added one in about 0.4 s. Five or six can spare none. A second `recover` mends that.
- If the kept log lists up to four retired peers as up, they are made arbiters until they are marked as down. Such a panel needs more after a blackout than are left, and so does a second `recover`.

**Fix.** `recover` answers only when there are 13 voters again, or none has been added for five seconds, which it then says. A blackout before that interrupts the command, which is then run again like any that was interrupted.
It also marks as down the peers that would become arbiters and do not answer. The rule for changing a panel stays as it is, since each change to it has brought a new way to get stuck.

**Cost.** The command takes about five seconds longer. The catalog serves as early as before.

**Tests.** `test_blackout_after_recover.py`.
