# 2141. Wide tables that were sealed together took a peer past its memory

**Fixed.** It came with [larger stripes](../fewer-stripes.md), and was in no release. No row was lost, and no answer was wrong.

**What happened.** Three tables of 300 random doubles each filled a large stripe with appends of 1,000 rows, and the three closed together. Each fragment is 40 MiB.
With a limit of 256 MiB most peers took 215 to 235, and a few took 272 to 286. After the changes of [bug 2140](2140-large-stripes-took-a-peer-past-its-memory.md), the largest still took 276.

**Why.** Two seals each joined their pieces before either waited for its turn, and held them whatever the cache did. The third table's were in the cache.
And the file that was being made was one vector, which the allocator had twice whenever it grew.

**The fix.** A seal takes its turn before it joins anything, by the bytes of its pieces in the log. A new file is a list of parts, which never move, whether it is sealed or repaired.
The largest peer took 224 MiB in the one run that noted it. The two changes were not measured apart.

**What it costs.** Pieces of small appends are larger in the log than joined, so a feed's stripes now count as large, and a peer seals them one at a time.

The test is `test_large_stripes_keep_to_the_limit[256-tuv]`, in `tests/test_memory_of_sealing.py`. It had failed in three runs of four. It does not repair, and no test repairs several such tables at once.
