# 3040. With 1,000 tables and a day of stripes, starting peers freeze

**Open.** An independent tester of the limits found it, at b1d9199f. After a blackout, 14 peers with 48,000 stripes were still down after 375 s. With the same stripes in two tables a start takes 2 s of CPU.

**Cause,** traced by stack samples. `Folded::get` is not told a stripe's table, so it decodes part of a volume of each table until it finds the id. `Member::follow` does that for each of the peer's stripes, on the I/O thread.

**Left to try.** No fix has been tried. Carry the table with a stripe's id through the upkeep, or index the volumes by their ranges of ids. An index of single stripes would take more memory than folding saves.

**Meanwhile.** `--loose-stripes 1000000` avoids it, at the cost of the voters' memory.

**Test.** `volumes/test_start_with_many_tables.py`, with `HEAVY_TESTS=1`.
