# 22. After `recover`, voters that were only paused answer from the old catalog

**Fixed.** The timed lease that is described here has since given way to asking the arbiters for each request ([bug 205](205-clocks-stopped-in-a-pause.md)). The quorums and the argument are the same.

**How it showed.** Paused voters were given up by `recover`, woke, and were a majority of their old roster. Queries at them missed acknowledged appends, and appends that they
acknowledged were lost.

**Cause.** A voter answered for its roster however long it had been away. The first fix gave it a lease from half of a panel of arbiters, over half of whom take a recovery's claim.
But each side drew the panel from its own log, so the two could differ, and new peers could join the old side. And the halves might share one arbiter only, which could forget the claim or run twice.

**Fix.** A voter gives marks only under a lease of 5 s, and a recovery waits that long after its claim (`catalog/src/voter/lease.rs`). The lease is timed by a clock that counts
suspension. Without it a leader commits nothing but a join, which it does not acknowledge: no barrier, no admission and no change of voters.

The panel is now numbered state in the log (`panel.rs`, `voter/arbiter.rs`). It changes in two commits. From the first, everything needs a quorum of both the old panel and the new. The second comes only
once a quorum has the first on disk, which an arbiter refuses after a claim. Every reply tells of any newer panels, and whoever hears of them starts again with those. A claim, too, is on disk before the reply.

**Why it is safe.** Take the newest panels that a claim has met. If the old voters had gone past them, a quorum of them would have stored that before it took the claim, and the claim would have met newer ones.
A voter that lags is sent forward in the same way. So every lease is asked of a panel that took the claim, and needs only that two quorums share an arbiter that remembers.

For that, a panel names the process that each arbiter runs, and the leader keeps that up to date. A process forgets nothing and is in one place, so among the named ones over half are enough, for a lease and
for a claim. A quorum that counts any other process is larger, so that it shares five arbiters with the other side's: on 24 peers it is 16. Four bad disks or twins leave one.
A claim takes nine at least, or a lease could not spare four after a blackout. A change takes as many as a claim, but never more than all but four, or the dead could not be replaced.
Under 16 arbiters it can therefore miss seven lagging voters, if four peers run on both sides. Seven give no answer, since [bug 150](150-voters-on-both-sides-of-a-cut.md).

**The limit.** It is four arbiters that have forgotten a claim or a change of the panel, or run twice. One that is still on the panel counts only until the leader has told it again, which takes seconds.
No design can bear five. Four of 14 peers may stay out after a blackout, so ten must be able to serve. A recovery is for five voters that are gone, so nine must be able to recover. The two sets may share just five.
If those go back to their earlier disks, the ten have exactly what they would have had if there had been no recovery, and they must serve. For the same reason a recovery cannot make do with a bare majority of restarted peers:
four of them may be second processes of peers on the other side.
And no lease can notice a pause that stops every clock, as some hypervisors do. Only asking the arbiters for every single read does, which is the fix of bug 205.

**Cost.** If half of the peers go out at once, every request gets `no_quorum` until enough are back, even with all voters alive. Nor can those peers be marked down, drained or removed meanwhile.
After a blackout it takes up to five more than half, and so does a recovery: [recovery.md](../../docs/recovery.md#when-the-catalog-has-lost-its-quorum) has the table. `recover` takes 5 to 7 s longer.
The leader makes a small call to each arbiter once a second, and each voter one to the leader. When an arbiter comes, goes or restarts, there are two commits, and each arbiter syncs a small file twice.
`drain` waits for that, about half a second. The messages, the catalog's state and the file `catalog/panels` are new.

**Tests.** The first eight in `test_after_recover.py`: voters that are paused, paused and then alone, cut off alive, ahead of the recovered log, and joined by new peers; four peers that forget the recovery, four that
run on both sides, and a claim that cannot be stored. The unit tests in `panel.rs` check the quorums for every size.

**Attacked.** The argument was read against the code, and no way was found for two claims, or a claim and a later lease, to miss each other. What comes before and after the claim had three holes, and a fourth is mended here:
[199](199-a-lost-recovery-outranks-later-ones.md), [200](200-recover-of-a-working-catalog.md) and the rest of [198](198-recover-drops-the-last-append.md). A leader that was paused while it spread a mark follows the new roster when it wakes,
and the new voters took that mark. Only leaving its seat in time kept it from acknowledging a lost entry. They now refuse the mark of a snapshot that was given up
(`the_new_voters_help_to_acknowledge_no_entry_that_was_given_up` in `catalog/tests/faults.rs` sends one; the race itself was not brought about).
These were run and did no harm: 13 recoveries spread over 10 s, of which one succeeded; a recovery as soon as an arbiter had stored a change of the panel, on 24 peers, with two arbiters emptied afterwards;
and a blackout of 15 peers with every `catalog/panels` damaged, followed by a recovery. Nothing was run with over 127 peers.
If its client hangs up during the wait, a recovery ends with the old catalog stopped and no new one. Running it again works.
