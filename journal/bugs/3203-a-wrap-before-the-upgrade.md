# 3203. A flow that wrapped before version 5 was active counts 4 GiB too little

**Open.** An independent tester of the upgrade found it. It is a wrong sum with no flag, once for each flow with a total of four bytes that runs across the upgrade and wrapped before it. Version 4 counted every such flow short (bug 1709).

**How it showed.** Version 4 stored reports of 2, 4 and 6 GB. After the upgrade came 7 GB and the final 8 GB. `sum(bytes)` was 3,705,032,704, though the table had all five reports.

**Cause.** The listener and the leader's sweep know only reports that have a `wrap_note`, and version 4 wrote none.

**Left to try.** No fix has been tried. Mark the activation of version 5 as the changeover marks that of version 4, and give NULL counts to a total of four bytes whose flow began before it.

**Meanwhile.** Have such exporters send deltas or eight bytes, or restart them after `activate`.

**Test.** `versions/test_open_faults_of_the_upgrade.py`.
