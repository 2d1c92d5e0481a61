# 390. `drain` calls a peer spare that has the only copy of a fragment

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. `recover` undid the removal of a stripe's member, and four others had lost their disks. The tenth fragment was at that member's successor.
`drain` said that the successor "holds nothing that is needed". It was wiped, and the rows were lost. That breaks promises 48 and 52.

**Cause.** `drain` and `remove` looked only at seats in groups, and the recovered catalog gave the successor none. The peer knew that it had not handed its fragment over, and nobody asked it.

**Fix.** Both ask the peer of how many stripes it has something that is not handed over, and wait for none (`peer/src/membership.rs`). That comes once the stripe moves off the member that is gone, since
the peer offers its fragment to the new one. If the peer does not answer, the stripes count that are unreadable and lack a slot that the catalog knows it to have had.

Of a peer that has been silent ever since the recovery, nobody can know what it was given after the kept snapshot. So the guide says to start all peers first, and since [460](460-drained-with-another-cells-fragment.md) its drain waits while any stripe is unreadable.

**Cost.** The wire's version is 27. A drain waits for repair if a fragment's new holder dies before it has said that it holds it. A dead peer that once had a slot of a stripe which is lost for good
can be removed only once that table is dropped, as was already so for the stripe's members. `remove` surveys the cell once more.

**Tests.** `test_repair_during_a_move.py`.

**Attacked.** A peer whose disk hung could hand nothing over, so its drain did not end. It now waits only while some stripe of the cell is degraded (`test_a_peer_whose_disk_hangs_is_drained`).
Drains ended with disks that failed, were full, or were wiped.
