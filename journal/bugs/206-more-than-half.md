# 206. `recover` and the voters need more peers than was promised

**Open.**

**How it showed.** By reading the fixes of bugs [22](22-paused-voters-after-recover.md) and [150](150-voters-on-both-sides-of-a-cut.md) against the list of promises. Promise 53 asks over half of the peers for a recovery,
and it is refused with 8 of 14. Promise 51 has returning voters go on by themselves, and they do not while half of the peers are away. With over half away a query gets `no_quorum`, and names no lost range: its peer cannot know that its token is still good.
The same promise refuses a recovery while there is a majority of the voters. It is now refused while they can commit, which takes 9 of 13: refusing it with 7 or 8 would leave no way out.

**Cause.** Both need a quorum of the arbiters: nine at least for a recovery, and up to five more than half if they have restarted. [recovery.md](../../docs/recovery.md#when-the-catalog-has-lost-its-quorum) has the table.

**Why it stays.** With a bare majority, four bad disks or twins let given-up voters acknowledge appends that are then lost, which is worse. Bug 22's file has the argument. No way to keep both was found.
Peers on empty disks count, so starting more of them always ends it.

**Tests.** `test_recover.py::test_over_half_of_the_peers_are_enough` is expected to fail.
