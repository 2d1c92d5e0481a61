# 1263. One unsealed stripe outlasted its retention in the simulation

**Fixed.** The simulation found it at commit 9d2af418, as `simulate 169 --alter`. With four of 15 peers destroyed and after a blackout, one unsealed stripe stayed, though the trash was empty and no search was open.

**Cause.** The check was wrong, and not the cluster. No tick was committed for 84 s of faults, and the blackout then stopped every stopwatch. Such time delays expiry, as [retention.md](../../docs/retention.md#clocks) says.
The stripe had rows of second 81, which were thus due at 165. The check allows for that delay, but read it at 95, before the first tick after the blackout had recorded it. It gave up at 155.

**Fix.** Before it gives up, the check reads the delay again, and waits for just as much as that has grown.

**Cost.** None.

**Tests.** `simulate --alter`. The times above are from the log of that seed at that commit, which was not run again with the new check.
