# 151. Status called the catalog robust while a dead peer was still an arbiter

**Fixed.**

**How it showed.** In about one simulated run of 200, a leader was elected after a blackout and never answered. Of 16 peers one had died that had no vote and no fragment. Status at once said that the catalog
was robust and nothing degraded. Four more were destroyed on its word, and the power failed.

**Cause.** `robust` looked only at the voters. But they answer under a lease from the arbiters ([bug 22](22-paused-voters-after-recover.md)), and after a blackout that takes 12 of 16. A dead peer leaves their panel
only when it has been marked down, some 4 s later. Until then a cluster of under 18 cannot spare four more, and nor can a larger one with several dead.

**Fix.** Status has a voter call the arbiters, and says `robust` only if four more answer than a lease takes after a blackout. During a change that holds for both panels. No quorum has changed.
No panel has fewer than 14 arbiters, so a cluster with 13 peers up is never robust. The first fix made an exception of that, which is gone. `dev` does not wait for `robust` with so few.

**Cost.** Each status is one more small call from the leader to each arbiter. For those few seconds after a death every stripe counts as degraded, as it does while a voter is replaced. The message is new.

**Tests.** `test_a_catalog_that_is_called_robust_just_after_a_death...` and `test_a_catalog_with_all_its_voters_is_not_robust...` in `test_voters.py`, and the simulation.

**Attacked.** On 0e360f1, with one of 14 peers dead that had no vote. Status called the catalog robust, by that exception. After four more deaths and a blackout the nine voters did not answer
within 60 s, and did once a tenth peer was back. Five peers were away, so no promise of the list is broken. But `robust` said more than was true, so the exception was taken out.

**Attacked again.** Six times, on 15 and 17 peers, one to three died. On the word `robust` came a blackout with four more away, and the cluster served within 12 s.
