# 1215. Four slow machines of several peers stop all appends

**Fixed.** The check of promises found it, in the scenario `machines`. Each of 18 machines ran two peers, and four had disks that took 2 s for a sync. No append succeeded for 100 s.

**Cause.** A writer went round at most four slow *peers*. With five, it took the cause for load, and went round none. Its appends then queued at the slow disks until they ran out of time.
It also learned of each slow peer by trying it, and a detour often gave the slot to the other peer of the same machine.

**Fix.** In a cell of 14 machines or more, the limit is four machines (`append::deliver::lags`). An append's further attempts do without all peers of a slow member's machine, if 14 machines are left.

**Cost.** Such an attempt may form a detour where an existing group would have done.

**Tests.** `tests/partitions/test_slow_machines.py`, and `all_peers_of_four_machines_can_lag`.
