# 65. Full disks moved most votes to one machine

**Fixed.**

**How it showed.** 14 machines were full, and one with 6 peers was added. It soon had 6 votes, status showed nothing amiss, and its loss stopped the cluster.

**The cause.** A full or slow voter counted as unfit, though it works, and any sound peer could replace it, whatever its failure domain.

**The fix.** The domain comes first, and the peer's condition second (`voter/choice.rs`). A working voter gives way only to a peer that is better by that
order. A dead or draining one gives way to the best there is, which may be a full peer: it keeps room for the catalog. A full or slow peer that failed as a
learner is not tried again for 10 minutes. The catalog is not robust while two voters share a domain and 13 domains have a peer up.

**What it costs.** A slow peer keeps its vote where no other domain is free. Commits wait for it only when five voters are slow or out.

**Tests.** `test_voters_on_one_machine.py`, and `full_voters_keep_their_votes_rather_than_crowd_one_machine` in `voter/choice.rs`.

**Attacked.** On the test's cluster four full voters were killed, so that the new machine had to take three votes, and the lead. When the four came back, still full, it was left with one.
It was then killed with three more voters, and the cluster answered and committed. Nothing was found.
