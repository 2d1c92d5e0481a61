# 1218. A peer that is short of CPU slows every scan

**Limit.** It is fixed for rows that have mirrors. A review of the promises found it in docs/limits.md, where it had no number. It broke promise 165.

**Cause.** The peer answers pings at once, so each query found out anew that its work was late, and only then had a stand-in rebuild its slices.
Three attempts to do that sooner had failed, as [prompt-but-late.md](../prompt-but-late.md) records, since each rebuild made more peers seem slow.

**Fix.** When most of a round's batches have ended, the unfinished tasks also go to the mirrors. See [one-hedge.md](../one-hedge.md).

**Cost.** About 2% more CPU in the model of a calm cell. Where peers share full cores, 3 to 19% more rows were scanned.

**What is left.** Rows without a mirror must be rebuilt, and that is still a last resort: old rows, tables of two families, and any rows just after a restart.
The same holds for a query whose only expression reads several families, since its lead cannot tell whether the columns have copies.

**Tests.** `tests/overload/test_peer_short_of_cpu.py`. In five runs on a crowded machine its queries took 1.4 to 1.6 times as long as with that peer dead. They had taken about four times as long.
