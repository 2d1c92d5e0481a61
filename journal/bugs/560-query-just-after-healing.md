# 560. A query just after a partition had healed called rows unavailable

**Fixed.**

`test_nor_do_voters_that_are_cut_off_and_never_paused` failed once on a crowded machine: the first query after the network healed got `range_unavailable`, with 9 fragments within reach.

After some 10 s of silence a connection is closed, and its peer is Down. A call to such a peer waits only for a dial younger than 250 ms. A dial that was sent into the partition
stays under way until TCP repeats it, a second or more later, and no other was begun meanwhile. So the relay named ranges on the word of dials from before the query.

Before a relay calls a stripe lost, it now gives each member that was Down one dial begun after the round, and asks the group again if any connects (`Net::is_back`).
That adds at most half a second to each asking that ends in a loss, and nothing to other queries. Waiting longer in every call would have slowed all requests during a partition.

`tests/partitions/test_query_just_after_healing.py` failed in three of four runs on f03f0682. A member whose connection was silent but not yet closed is treated as before.
