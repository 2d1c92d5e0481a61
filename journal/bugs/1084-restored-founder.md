# 1084. A restored founder gives out the ids of a living machine

**Partly fixed.** Found by an independent tester of the operator's tools. The living machine's peers ended.

**Cause.** The founder asked which ids were taken only as it started, before the later machine had joined again.

**Fix.** It asks for each newcomer.

**Cost.** One request for each.

A second tester kept the later machine off. Nothing that was restored knows its ids, so only a leap of the ids after each blackout could spare them. That has not been tried.

**What is left.** After the founder is restored from a backup, a new machine can get the ids of a later one that is still off. One of the two then ends the other's peers. **Meanwhile.** Start all machines that joined after the backup before you add any, or empty their whole directories.

**Tests.** `recovery/test_restored_founder_gives_ids_again.py`.
