# 640. Given-up rows were restored twice after two peers went off

**Fixed.**

**How it showed.** Two of 14 members had sealed a stripe with 2,000 given-up rows when the power failed. After `recover` the trash had 2,000 rows. When those two members were stopped, it had 4,000.

**Cause.** The other members copy the tail from loose pieces, which stay loose. Only the sealers' lists in `spent/` said that those pieces had been taken, and the search is repeated whenever a peer goes.

**Fix.** The search also leaves out the entries of the tails that the catalog lists.

**Tests.** `test_a_tail_is_not_taken_again_when_the_few_members_that_had_sealed_it_go_off`.
