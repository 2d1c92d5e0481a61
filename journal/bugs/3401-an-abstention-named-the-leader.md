# 3401. Upgrading one voter of a cluster that version 4 had restored stopped all commits

**Fixed.** An independent tester of the operator's tools found it, 5 times in 5 with p0 as the leader and never otherwise. It came with commit 8eae508d, and was in no release. Status called the catalog writable meanwhile.

**Cause.** A voter enters a term without backing anyone by a vote for node 0, the lowest there is. The upgraded voter did so for the restore's first term. The leader p0 adopted that higher vote, and since it named p0, openraft took p0 for a candidate and never ended its leadership.
It committed nothing, and its heartbeats kept the others from standing. By the code, any abstention that reached a leader p0 could do the same, and so could the vote of a leader's twin.

**Fix.** A leader turns a later vote that names it into an abstention that does not (`Line::disown`). Version 4 cannot, so the vote for a restore's first term names a node that no peer has.
Other abstentions must stay the lowest of their term, or they would depose its leader.

**Cost.** None.

**Test.** `versions/test_upgrade_of_a_restored_cluster.py`. Nothing shows the change in `disown` by itself.
