# 150. Seven voters that are cut off miss commits, if three of them also run on the other side

**Fixed.**

**How it showed.** Of 18 peers, nine were paused, seven of them voters. Three of those voters were started again at other addresses, on empty disks. With the other six they were nine, and
created a table. The first nine were woken while the rest were paused, and said that there was no such table. Nobody had run `recover`.

**Cause.** A read took 7 voters and a commit 9, so the two could share only three. A voter that has restarted gives no marks until it has caught up, so bad disks do no harm there. But a first process that runs on has not restarted.
The seven cannot acknowledge anything, and no row is lost.

**The first fix.** Voters do not go on without a leader if those that are silent, and those that answer from a new address without a log, are together a majority (`voter/rejoin.rs`). That takes `recover`, which waits out the others' lease or is refused.
Second processes on copies of the first ones' disks cannot be told from voters that have moved. Against those, a lease now takes over half of the arbiters, where half would do. From 16 arbiters on, any two leases then share
a process that is in one place, or five arbiters. So only one side of a cut has a lease, while at most four peers run twice.

That left two cases.

- With 14 or 15 arbiters, a fourth peer runs twice too. Eight first processes then have a lease, and so have the other six with the four second ones. The ten must serve, since they look like a cluster after a blackout with four peers out.
  The eight look like a cluster with six dead, in which a query must name the range that it cannot read.
- Some arbiters reach both sides, and lend to both. If the second processes have the same addresses, the roster does not change, and nothing ends the seven's lease.

**The fix.** A snapshot is given out only once nine voters have its mark, and is read from nine (`catalog/src/latest`). Two nines share five voters, so one of them is in one place and knows.
But with 5 of 14 peers lost, as a rule five voters are, and the brief has a query name its range then. So a read of seven remains, as `Catalog::probably_latest`, for what gives nothing out:

| voters | who reads |
| --- | --- |
| nine | every answer and acknowledgement; `unknown_table` and every other refusal that rests on the catalog; the check of a token that is unknown, an administrator's, or a cursor's; a peer that discards fragments or settles its earlier pieces; the end of `recover` |
| seven | a query that can only fail with its ranges; a running query that follows moved or deleted stripes; status, whose "0 degraded" takes all 13 anyway; a voter that learns of a commit; the description of a statement, if it succeeds |

A query that has waited half a second for nine is run at the snapshot of seven meanwhile (`find_unreadable` in `peer/src/statement.rs`). All but `range_unavailable` is thrown away.
So seven voters that lag can still show an old status, name a range that the other side can read, or describe a statement by old columns, also under a token that the other side has revoked. They give no rows.

**The promises.** With four voters out nine are left, so 23 holds, and 27 too: a blackout always needed nine. A root or feeder whose own links reach only eight got `no_quorum` at first, which
`test_half_cut_relay.py` showed. It now has a voter read for it, after a quarter of a second. Promise 51 now holds as it is written, but for the ranges of 21 and 22.
If a fifth voter restarts while four are out, five are out until it has caught up (25). That took 13 s, of which 10 are its wait for the silent. The eight answered meanwhile, and no longer do:
they look just like eight of whom four also run on the other side.

**Cost.** No query is answered with five or six voters out, nor in those 13 s. Unreadable ranges are then named half a second later, and other queries run to their end before they get `no_quorum`.
A read and an acknowledgement wait for the ninth voter, not the seventh, and a read writes back more often. That was not measured. The alert `ShardcountCatalogReadOnly` is now `ShardcountCatalogShortOfQuorum`.
With three or four voters silent, and so many more started afresh at new addresses that they make seven, the catalog needs `recover`. When exactly half of the peers go out at once, the rest no longer serve.

**Tests.** `test_voters_on_both_sides.py` has both cases, the second with seven and with eight voters left behind, and what seven still do. The last test in `catalog/src/latest/model.rs` has the count.

**Attacked.** The first fix, with copied disks on 18 peers, cut nine to nine and ten to eight, and on 14. The first failed until the lease was changed.

**Attacked again,** after reads took nine. Up to four voters were killed, wiped, paused or cut off 44 times, on 14 and 22 peers. None of 21,400 answers was stale or wrong, and none of 3,400 appends was lost.
With five voters dead, HTTP, the shell, views, transactions and cursors all named the range.
