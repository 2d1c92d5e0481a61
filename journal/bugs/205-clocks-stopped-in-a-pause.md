# 205. Voters whose clocks stood still during a `recover` answer from the old catalog

**Fixed.**

**How it showed.** Found by reading the documents against the list of promises: [bug 22](22-paused-voters-after-recover.md) names it as a limit of its fix. Of 20 peers, seven voters were paused, given up by `recover`, and woken with all their
clocks where they had stopped, as under some hypervisors. One answered at a snapshot from before the recovery, though a client had been given a later one. That breaks promises 16 and 32. Nine such voters acknowledged a `CREATE TABLE`, which was lost.

**Cause.** A voter's lease was timed by its own clock, so what was left of the 5 s was still left when it woke.

**Fix.** The lease is gone, and so are its clock and the recovery's wait. Each read and each commit is *confirmed* instead (`catalog/src/voter/confirm.rs`): a quorum of the arbiters, asked after it began, knows of no recovery.
The panel and its quorums are as they were. Where other files here speak of a lease, read a confirmation.

- A read asks the voters and the arbiters side by side. Only voters call the arbiters: a voter does so itself, and any other peer asks the leader, or the next voter if that one stalls or takes 50 ms.
  All who wait at a voter share its next round, which ends with the quickest quorum. So there are 13 callers at most, however large the cluster, and dead or slow arbiters count only if they are half.
- A commit is confirmed before it is written, since peers act on what is committed whether or not it is acknowledged. It is confirmed again while its mark is spread. Barriers, admissions and changes of the voters or the panel are confirmed first.
  A join is written without, as before, and not acknowledged.

**Why it is safe.** A new catalog says nothing until a quorum has its claim, and that quorum shares an arbiter that remembers with any that confirms (bug 22). So a confirmed read began before the new catalog said anything,
and an acknowledged entry was committed before the claim was complete. A confirmation names the last recovery of the voter that gave it, and counts for no mark from before that.

A request that was confirmed before the claim may still be collecting marks after it. The recovery's wait used to cover that. Now it tells every voter that answers of the claim, after which that voter takes no mark, and only then reads the logs for the last time.
So it keeps whatever such a request can return, unless all nine voters with the mark are silent or have restarted. That is the loss which the operator accepts.

**What no fix can do.** A reply that was decided before the recovery can still arrive after it. And a leader that is paused between the confirmation and the write commits that one entry when it wakes. It was asked for before the claim, and is neither acknowledged nor read.

**Cost.** A read makes up to 127 more calls, or 14 on 14 peers, unless it shares them. At a peer that is no voter it takes two round trips in place of one. A commit takes one more round trip, and two rounds of calls.
A request may also wait for the round before its own. If half of the peers are slow or pause, every request now does so at once, where the lease hid up to 5 s. `recover` is 5 s quicker, and an idle cluster quieter. One message is new, and one is gone.

**Tests.** Both in `test_stopped_clocks.py` fail without the fix. A request that is confirmed before the claim and takes its marks after it was not brought about.
`lost_voters_are_replaced_until_none_of_the_first_is_left` killed 13 of 26 arbiters and marked none down, which is [bug 206](206-more-than-half.md). It had passed by ending within the last lease. It now marks them down once they are replaced, as detectors would.

**Attacked.** About 40 recoveries claimed a working catalog under load, with slow disks and links, and lost nothing. With the leader's disk stalled one did, before this fix too: that is bug 310.

**What it broke.** The suite showed two things, both mended. A read's future had grown, and with it an idle PostgreSQL session from 57 to 137 KB, which took a peer past its memory (`test_slow_clients.py`). It is now boxed.
And with half of the peers dead a query no longer named its ranges, which the lease had allowed for 5 s (`test_sql_names_the_unreadable_range_whichever_peers_it_tries`). The read that serves only to fail with ranges now takes just half of the arbiters, which still meets every claim. At first it asked none, and an attack showed that seven voters who had been given up
then told a revoked token a table's columns and times (`test_given_up_voters_and_tokens.py`). With over half out a query names no range, which is part of [bug 206](206-more-than-half.md).

With half of 14 or 18 peers out, also after a blackout, both ports then named the lost ranges, and nine peers that had been given up told a revoked token nothing. Arbiters that run twice were not tried.
