# 06. The scrub read the page cache, and took up to twice its period

**Fixed.**

Bits were flipped on five devices in turn, with three scrubs after each. None was repaired, and a power cut then lost the stripe.

The scrub read by plain `pread`, which also kept the pages cached. And each round began at a new random place, so a fragment could be first in one and last in the next.

It now drops a file's cached pages before it reads it, for sealed fragments and for the log. A stripe is always read in the same 64th of a round, and a round is a little shorter than the period.
A peer that restarts finds its place by the wall clock, and goes back two steps, which is 44 minutes of the default day. What was due while it was off for longer waits for the next round.

It costs reading every byte from the device once in each period. The pages are dropped only on Linux.

Tests: `test_scrub.py`, `test_rot_under_the_page_cache.py`.

**Attacked.** Run with rot on the device, in fragments and in the log, on six capped peers in turn, each of which restarted more often than the period. After a power cut and four further losses every row
was there. But the scrub read an open stripe through its open files, and so passed a log that had been replaced by an older copy: see [bug 7](07-pieces-behind-a-gap.md).
