# 1807. The producers of dropped tables could fill their room for good

**Fixed.** An independent tester made, filled and purged a table under a new name for each run of a job. In the end every new producer got `too_many_producers`.

**Cause.** A producer [outlives its table](../undated-requests.md), and `forget-producers` needed that table's name. Nothing lists the names of purged tables. At 8 producers for each load, 64 MiB last for some 50,000 loads, and the 4 MiB of the smallest peers for 3,000.

**Fix.** `forget-producers --dropped` frees those of all dropped tables, and the refusal names it. It is dated as any such order is. Listing the names would have left the operator with thousands of commands.

The refusal of a table for want of room now names its remedy too: `PURGE TRASH`.

**Test.** `late/test_room_after_many_drops.py`.
