# 3017. A listener's queue was smaller than the manual said, and a stop in a cut lost it

**Fixed.** An independent review and a tester of regional faults found it in version 4. The queue held 14,562 records where the manual said 20,000, and an orderly stop during a cut lost all of them.

**Cause.** Records waited only in 5 MiB of memory.

**Fix.** They wait in [the spool](../spool.md), which has the costs. The manual gives the queue's size in bytes.

**Tests.** `test_four_hours_of_a_mean_switch_come_through_a_cut` and `test_an_orderly_stop_while_cut_off_listens_to_its_end`.
