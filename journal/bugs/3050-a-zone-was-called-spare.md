# 3050. Status said that a zone could be lost while a peer elsewhere was down

**Fixed.** An independent tester of the operator's tools switched off a zone for which `shardcount zones` said "yes", while one other peer was dead. Queries got `range_unavailable`.

**Cause.** `can_be_lost` was reckoned as if all other peers were up, which no page said.

**Fix.** It counts those that are out already: silent and stopping peers against the voters and the arbiters, those and the full ones against appends, and peers that lack fragments against each group that has stripes. `out_elsewhere` gives their number.

**Cost.** A peer that lacks one fragment counts against all its groups, so the answer errs towards "no".

**Test.** `sites/test_zones_beside_other_losses.py`.
