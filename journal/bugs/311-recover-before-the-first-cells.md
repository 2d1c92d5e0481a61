# 311. `recover` before the first cells are formed succeeds, and the cluster stays down

**Fixed.**

**How it showed.** Found by a tester of operations. Of 30 peers 28 had started, when all lost power and five voters their disks. `recover` reported success, but every request got `no_quorum`, even once all 30 ran.

**Cause.** A recovery leaves one voter, which enlists the others from the cells. The first cells wait for the peers to join, and no join was taken with fewer than nine voters.

**Fix.** Until there are cells, a leader with too few voters writes joins, and acknowledges none (`catalog/src/voter/mod.rs`). The cells are then formed as at any founding, and the voters enlisted. The peers ask until they are answered, so no join is lost with the lone voter.

**Cost.** Each repeated join is an entry in the log until the cells are formed.

**Tests.** `test_recover_while_founding.py`.

**Attacked.** It held through a second recovery and a blackout, but only if the late peers started at once. That was [bug 312](312-lone-voter-stops.md).
