# 22. After `recover`, voters that were only paused answer from the old catalog

**Partly fixed.**

**How it showed.** Paused voters were given up by `recover`, woke, and were a majority of their old roster. Queries at them missed acknowledged appends.

**Cause.** A voter answered for its roster however long it had been away.

**Fix.** It gives marks only under a lease of 5 s, and a recovery waits that long after its claim (`catalog/src/voter/lease.rs`). Acknowledgements need marks too.
At first a quorum of voters could renew its own lease, so nine that were cut off together went on. Now every lease rests on the arbiters. The leader asks them, and the
others borrow what is left of its lease. A voter that runs low tries the other way too.

The arbiters are two panels of up to 127 (`claim.rs`): one drawn from all peers, and one from those that are up and not drained. Half of either give a lease, and a
claim takes over half of each, so the two meet. The second panel keeps peers that were drained, or died one by one, from stopping the catalog. A leader without a lease commits
no proposal but a join, or its side would mark the rest as down and so make a panel of its own. A recovery's log may be older than the old voters', so it also needs
the panels of the newest view that any of its arbiters has.

**Cost.** If over half of the peers go out at once, every request gets `no_quorum` until enough are back, even with all voters alive. Nor can those peers be marked down, drained or
removed meanwhile. `recover` takes 5 to 7 s longer, and also needs over half of the peers that were last up. The leader makes a small call to each arbiter once a second, and each
voter one to the leader. The messages are new.

**What is left.** The panels need not meet if the recovery knows nothing of the old voters' own: many peers came or went after its log, and every peer on its side that had
heard of that has been restarted, since views are not stored. So it is with changes that nobody on that side can have heard of: those in the 5 s after a cut, and peers that join
the old voters later. To close it, a panel would have to count only once half of the one before had it on disk, and an emptied disk would still forget.
Reading the code showed two more ways, neither of them tried. An arbiter that took a claim forgets it if it restarts with an empty or old disk, or before the claim is on disk,
and may then make up the old voters' half. And a cut-off peer that is started a second time, on the recovery's side, counts on both sides.
In all these cases the old voters can also acknowledge appends, which are lost when the sides meet.
The lease also trusts the monotonic clock to go on during a pause, which it does not on a machine that is suspended.

**Tests.** The first four in `test_after_recover.py`: voters that are paused, paused and then alone, cut off alive, and ahead of the recovered log. The last one's case
`forgotten` shows what is left, and is expected to fail.

**Attacked.** The present lease was only read. The first form was run. Nine given-up voters were started with their old disks while all others were paused for 6 s, and then gave only right answers. A second recovery that began
during the first one's wait was refused. If its client hangs up during that wait, a recovery ends with the old catalog stopped and no new one. Running it again works.
