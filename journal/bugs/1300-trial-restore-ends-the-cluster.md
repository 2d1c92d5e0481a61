# 1300. A trial of a backup on other machines ends the real peers

**Partly fixed.** Found by an independent tester of the operator's tools. The copies, at other addresses, ended 13 of the 14 real peers.

**Cause.** Of two processes with one id the newer won, so that a peer can be moved. The copies knew the real addresses from their disks.

**Fix.** A directory notes where its id last ran. A process at another address asks there before it calls anybody, and does not start if its id answers (`catalog::whereabouts`).
A process that gives way notes the other's address in the same file, which ends the twins of [1090](1090-twins-nuls-and-inodes.md) too.
A second tester showed that the peer may have moved since the backup, so the voters are asked where it is listed, too.

**Why the rest has no fix.** One operator starts a peer's backup elsewhere because its machine is silent. Another does so to try the backup, while the machine happens to be silent. All files and messages are the same, and only the wish differs.
The manual promises the first that the peer starts, so a refusal or a new flag would break the way to replace a machine. A paused process could be told from a dead one, since its kernel accepts connections. But a peer that hangs is the usual reason for a move.

**Cost.** The first start after a move waits up to 5 s if the old address is silent.

**The command.** `shardcount restore` now says which wish it is. A trial that has had it is another [incarnation](../incarnations.md): it takes no place, and the real cluster never follows it, whether that runs, is paused or is off.

**What is left.** A copy of a peer's directory that is started at another address without `shardcount restore` takes that peer's place, if the peer is off, paused or cut off just then. So does a moved peer's old machine, if it starts after the new one in a blackout. **Meanwhile.** Run `restore` on the copies of a trial.

**Tests.** `recovery/test_trial_restore.py`.
