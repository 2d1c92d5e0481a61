# 2441. A lead held a heavy bucket's strings four times

**Fixed.** `test_ranges_of_long_strings.py` passed its limit of 300 MiB now and then, and on two cores always, with version 3 too.

**Cause.** One host's long messages are one bucket, of about 70 MB at each lead. The lead had them in its result, in the block that it took from that, and in the buffer of its deal.
The buffer grew to just the strings' length, so the next byte had it copied to one of twice the size.

**Fix.** The buffer is given room for the whole block first (`aggregate::rounds::ranges::deal`). The highest peer's MiB, for each query, on two cores:

| threads | before | after |
| --- | --- | --- |
| 1 | 315, 316, 336 | 248, 249 |
| 4 | 287, 304, 281 | 243, 215 |

**Cost.** None. Such a bucket is still there three times for a moment.

**Tests.** `tests/ranges/test_ranges_of_long_strings.py`, which is unchanged.
