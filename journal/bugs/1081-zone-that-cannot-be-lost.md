# 1081. Status says that a zone can be lost, and its loss stops the cluster

**Open.** An independent tester of the operator's tools found it.

**Cause.** `can_be_lost` counts neither arbiters nor machines.

**Fix.** None has been tried yet.

**What is left.** Status may say that a zone can be lost though it has half of the arbiters, or leaves under 14 machines. **Meanwhile.** Keep zones of about one size.

**Tests.** `tests/sites/test_zones_that_cannot_be_lost.py`.
