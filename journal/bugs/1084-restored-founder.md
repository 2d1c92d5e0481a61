# 1084. A restored founder gives out the ids of a living machine

**Partly fixed.** Found by an independent tester of the operator's tools. The living machine's peers ended.

**Cause.** The founder asked which ids were taken only as it started, before the later machine had joined again.

**Fix.** It asks for each newcomer.

**Cost.** One request for each.

A second tester kept the later machine off. Nothing that was restored knows its ids, and the founder cannot tell a restore from a restart. So after any restart it passes over 10,000 to 1,000,000 ids before its first newcomer.
The number is drawn, since the forgotten run may have leapt from the same id. Two machines of four peers then collide about once in 140,000 such restores. The cost is ids of up to ten digits, which last for some 8,000 restarts that are followed by a newcomer.

**Left to try.** `invite` does not leap, since each invitation is a run of its own. It could leap once after each blackout, if the cluster told it of those.

**What is left.** After a cluster is restored from a backup, and the directory that `invite` uses is too, an invited machine can get the ids of a later one that is still off. One of the two then ends the other's peers. With `host` that takes a rare chance. **Meanwhile.** Start all machines that joined after the backup before you add any, or empty their whole directories.

**Tests.** `recovery/test_ids_of_a_machine_that_is_off.py`.
