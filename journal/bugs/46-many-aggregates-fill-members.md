# 46. A query of a few KB takes ten members past 1 GiB

**Fixed.**

Some hundreds of variances or keys, over one stripe of 240,000 rows that were all groups of their own, took every member that had a slice past its limit.

A step weighed its tables only after a whole stripe, and a fold counted 8 bytes a group whatever its measures.

The tables are now weighed whenever 262,144 values have gone into them, also between two measures of one batch (`query::memory::Growth`). A step with
many keys gets shorter batches. A fold's states are weighed by their measures before they are made, at the lead and at the holder. A list has at most 1,664 items (bug 47).

The limit of 96 MiB for a step is the same, so what was answered still is. A query with over ten keys and measures walks its tables more often than once a stripe.
One with dozens of different `FILTER`s over very many groups is `overloaded` on an idle cluster, as before, where `too_large` would be truer.

Test: `test_hostile_statements.py::test_many_aggregates_of_many_groups_keep_every_member_within_its_memory`.

**Attacked.** With hundreds of each of eight other aggregates. A hundred `approx_top_k` took ten members to 420 MiB: the sketch, which is six times its exact weights where groups are small, was made
after the last weighing. It is now weighed with them, so a few dozen of these over very many groups are `too_large`. The case is `heaviest values`.
