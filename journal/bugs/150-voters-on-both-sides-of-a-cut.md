# 150. Seven voters that are cut off miss commits, if three of them also run on the other side

**Partly fixed.**

**How it showed.** Of 18 peers, nine were paused, seven of them voters. Three of those voters were started again at other addresses, on empty disks. With the other six they were nine, and
created a table. The first nine were woken while the rest were paused, and said that there was no such table. Nobody had run `recover`.

**Cause.** A read takes 7 voters and a commit 9, so the two may share only three. A voter that has restarted gives no marks until it has caught up, so bad disks do no harm there. But a first process that runs on has not restarted.
The seven cannot acknowledge anything, and no row is lost.

**Fix.** Voters do not go on without a leader if those that are silent, and those that answer from a new address without a log, are together a majority (`voter/rejoin.rs`). That takes `recover`, which waits out the others' lease or is refused.
Second processes on copies of the first ones' disks cannot be told from voters that have moved. Against those, a lease now takes over half of the arbiters, where half would do. From 16 arbiters on, any two leases then share
a process that is in one place, or five arbiters. So only one side of a cut has a lease, while at most four peers run twice.

**What is left.** Two cases, and both need three voters that run twice.

- With 14 or 15 arbiters, a fourth peer runs twice too. Eight first processes then have a lease, and so have the other six with the four second ones. The ten must serve, since they look like a cluster after a blackout with four peers out.
  The eight look like a cluster with six dead, in which a query must name the range that it cannot read, and status must count the unreadable stripes. They keep their lease even past a later `recover`.
- Some arbiters reach both sides, and lend to both. If the second processes have new addresses, the roster changes, and that ends the seven's lease within some seconds. With the same addresses nothing does. This case follows from the code, and was not run.

**What would close it.** A read of nine voters' marks would close both, and a lease of nine arbiters the first. But with 5 of 14 peers lost, as a rule five voters are, and a query would get `no_quorum` and name no range.
That breaks a promise of the brief under a fault that it does name, for one that it does not: its peers stop, restart or come back with an old disk, and never run twice.
So it is not impossible. A query could go on with seven marks as far as *failing* with its ranges, and need nine to answer. Every other user of a mark would have to be sorted in the same way, and no query would be answered with five voters out. That has not been tried.

**Cost.** With three or four voters silent, and so many more started afresh at new addresses that they make seven, the catalog needs `recover`. When exactly half of the peers go out at once, the rest no longer serve.

**Tests.** `test_voters_on_both_sides.py`. Its case of 14 peers is expected to fail.

**Attacked.** With copied disks on 18 peers, cut nine to nine and ten to eight, and on 14. The first failed until the lease was changed.
