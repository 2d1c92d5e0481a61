# 1214. One late row keeps full disks from purging its table's aged rows

**Open.** An independent tester of the tools for operators found it in the fix of [1004](1004-acknowledged-and-deleted.md). The disks stayed full.

**Cause.** A row that arrives behind the horizon must have its day in the trash, and a table's floor cannot pass over it.

**Fix.** None. Each way trades a refused append for something worse. Only the first was built:

- Letting full disks purge the late row brings 1004 back. With that the test passed, but the late row was gone within half a minute, and a retention of 30 days did not bring it back. It was undone.
- Freeing only the stripes after it leaves a hole in time. A longer retention brings rows back by moving one bound, so it would either stop at the hole, which loses the late row all the same, or show those rows of the hole that share stripes with others.
- Refusing such rows on arrival would fail senders with a backlog on every day on which the disks are not full.

So no format of the catalog would do. The late row must come back with a longer retention (promise 82), and every answer is exact from its `retained_from` on (promise 37). That time is then before the late row's, so every later row must be there.
Failing the queries that touch a hole breaks promise 38, for all that have no bound on time. Moving the late row to a table of its own would take a copy, since its append may have live rows too, and the disks are full.
The brief lets appends be refused, and does not let acknowledged rows be lost.

**Cost.** None.

**What is left.** For a day after a row has arrived already expired, full disks do not purge its table's later expired rows, so appends are refused sooner. **Meanwhile.** Run `PURGE EXPIRED FROM` that table.

**Tests.** `tests/trash/test_full_disks_beside_a_late_row.py`.
