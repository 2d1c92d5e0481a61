# 3047. One top-k of 24 million keys takes peers past `memory_mib`

**Fixed.** An independent tester of the limits found it, at b1d9199f. Ten peers of 14 reached 260 to 270 MiB, against 256. The answer was right.

**A wrong guess.** The peak rose from 220 to 253 MiB between 20.5 and 21.5 million keys, which is where a task's hash table of 48 MiB would double. A step asked for only half its size to grow by. That was mended, and the peak stayed at 271.

**Cause,** traced with a breakpoint on every allocation of over 6 MiB. A lead had 72 MiB of groups, and set aside half as much to answer from them. Two answers took more:

| | took |
| --- | --- |
| The top-k's second attempt asks for 65,536 leaders, which is more than there are pools to sift by. So every group was copied, and joined in one table, which is of 96 MiB from 2,097,152 groups on | 250 MiB in all |
| The first page copied and hashed every key, before it kept a few thousand | 130 MiB in all |

**Fix.** Groups are joined 131,072 at a time, and only the leaders so far are carried on. A page is cut by the keys' fingerprints before any is copied, as pages of values already were, and keys are hashed in runs.
A step now reserves a larger hash table before the batch that makes it, and is cut in chunks if there is no room. A table that is packed anew is dropped first.

**Cost.** A few comparisons for each batch of 4,096 rows. A task's reply is the same.

**Tests.** `overload/test_lone_top_k_past_the_memory.py`, and `a_table_grows_only_as_it_has_foretold`.
