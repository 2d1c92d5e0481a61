# 1662. A change got `no_quorum` though the catalog was only slow

**Fixed.** With one voter dead, four far away, and disks that take 600 ms to sync, a `CREATE TABLE` could get `no_quorum`. So could a read, and a retry could get `too_few_peers` in place of its first reply.

**Causes.** Time limits grow with the delay of most peers, which a few far voters and slow disks do not change.

1. The leader holds a proposal for two seconds, and it is then sent again. Only the copies of commits and of upkeep shared the first one's receipt. Any other copy was written anew, so where an entry took over two seconds no copy was ever answered.
2. The dead voter is replaced just then. Voters answer no read while their logs hold a change of voters, and an entry is acknowledged only after such a read. That change is three entries.
3. A change had five seconds, though an entry may have to wait for the one before.

**Fix.** Every proposal with an id of its own shares the first one's receipt. A read or a proposal whose time has seen a new roster gets that time again, up to three times.
And an operator's change gets ten seconds more if enough voters answer. Without enough voters, every refusal comes as soon as before.

Eight `CREATE TABLE` in a row, from four seconds after the voter's death. It was one run each, on a busy machine, and the second had no renewals yet.

| a sync takes | before | with shared receipts and the ten seconds |
| --- | --- | --- |
| 600 ms | 2 refused | none; 1.2 to 11.8 s |
| 900 ms | 7 refused | none; 2.0 to 12.9 s |

**Wrong guesses.** The first was that the change had waited behind the detector's entry. The second was that only an operator's change needed more time: a retry then failed in one of six runs of the test, while the learner was enlisted.

**Tests.** `producers/test_retry_with_far_voters.py`, and `the_copy_of_a_change_gets_the_first_verdict_whatever_that_is`.
