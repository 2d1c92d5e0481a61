# 1609. An append was refused while its detour was still on its way

**Fixed.** `test_appends_go_on` showed it in a whole run of the tests: with four of 20 peers half cut off, one append in 3,317 got `too_few_peers`. It had begun in the cut's first moment.

**Cause.** A delivery gave up after 2 s without an attempt whose members all answer, also while it waited for the catalog to form a detour. The same cut can take the writer's way to the leader or to its feeder, and going round that takes about as long.
The logs showed that each refused append had 13 pieces synced, and spares left. Which of the two ways was slow was not traced.

**Fix.** It waits for up to 6 s while a detour is asked for, or has just been decided. In runs of the cut's first two seconds on a busy machine, 3 of 96 had a refusal before, and none of 256 after.

**Cost.** If there are peers enough for a group but the catalog has no quorum, an append fails up to 4 s later.

**Tests.** Both in `partitions/test_half_cut_members.py`. The second failed 8 of 8 times without the fix.
