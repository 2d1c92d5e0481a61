# 3047. One top-k of 24 million keys takes peers past `memory_mib`

**Open.** An independent tester of the limits found it, at b1d9199f. Four peers of 14 reached 261 to 270 MiB, against 256. The answer was right. With 6 million keys they took 141.

**Cause.** Not traced, and no fix has been tried.

**Meanwhile.** Set `MemoryMax` a quarter above `memory_mib`.

**Test.** `overload/test_lone_top_k_past_the_memory.py`, with `HEAVY_TESTS=1`.
