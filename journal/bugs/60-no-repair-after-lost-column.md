# 60. A stripe is never repaired after `recover` gives up an `ADD COLUMN`

**Fixed.**

A kept stripe had been sealed with lost appends that had a lost column. Its digests covered lanes that the catalog did not know, so no rebuilt fragment matched.

Those lanes cannot simply be rebuilt too: that takes the column's family, which was lost with it. So such a stripe no longer comes about. `ADD COLUMN` closes the table's open
stripes, and appends with the column go to new ones, which `recover` gives up whole. The cost is that of bug 23.

Test: `test_recover_gives_up_a_column.py`.

**Attacked.** Run in [the storms](../deleting.md#storms): columns were added, and stripes sealed and moved, in the ends that `recover` gave up. Every stripe was then repaired after four disks were emptied.
