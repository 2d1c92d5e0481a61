# 22. After `recover`, voters that were only paused answer from the old catalog

**Partly fixed.**

Paused voters were given up by `recover`, woke, and were a majority of their old roster. Queries at them missed acknowledged appends.

A voter answered for its roster however long it had been away.

It now gives marks only under a lease of 5 s, and a recovery waits that long after its claim (`catalog/src/voter/lease.rs`). A leader renews leases while it has a quorum
and a lease of its own. Otherwise a voter asks the arbiters, over half of which have taken any claim, and only after 10 s in vain is a quorum enough. Acknowledgements need marks too.

`recover` takes 5 s longer. Each voter calls the leader once a second. With no leader that can commit, queries need half of the peers to answer, and get `no_quorum`
otherwise. With over half of the peers off, 5 s without a leader cost some 10 s more.

One case is left: nine old voters that reach each other, and for 10 s not one of the peers that took part in the recovery. To them that is the same as over half of the
peers being off, which so far does not stop the catalog. Granting leases only by the arbiters would close it, and stop every request while half of the peers are off. That has not been tried. The lease also trusts the monotonic
clock to go on during a pause, which it does not on a machine that is suspended.

Test: `test_voters_that_were_only_paused_give_no_answer_from_the_old_catalog` in `test_after_recover.py`, with seven paused and with nine. The test after it shows what is left, and is expected to fail.

**Attacked.** Nine given-up voters were started with their old disks while all others were paused for 6 s, and then gave only right answers. A second recovery that began
during the first one's wait was refused. If its client hangs up during that wait, a recovery ends with the old catalog stopped and no new one. Running it again works.
