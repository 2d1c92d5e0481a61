# 3042. One query in a spelled-out time zone freezes the relays

**Fixed.** Independent testers of the design and of the clients saw seven peers answer nothing for up to 21 s, for 2,000 tests of a local day under `CET-1CEST,M3.5.0,M10.5.0/3`.
80 lists of 900 days over 8,000 stripes held a relay for 6 to 10 s.

**Cause.** For each test, `aligned_since` walked back through the zone's changes until it found an odd one. Such a zone has none, and two changes in each of 12,000 years.
And a relay prepared each round on its I/O thread, where it tried every filter of the time on every stripe, some of them twice. No timeout reaches that thread.

**Fix.** One year of a spelled-out rule stands for all. `Zone::repeats`, which walked as far, stops at 1570, before which all times have the rules of that year.

A round is prepared in one piece (`query::relay::prepare`): in haste if it is small, and otherwise on the pool, where it ends with its query. If the filters take long it queues with the query's scans.
What they rule out is kept as runs of ids, so none is tried again. A peer now [reports](../stalls.md) any such stall.

**Cost.** A round that takes over a millisecond to prepare wastes that, and waits for another thread.

**Tests.** `tests/times/test_spelled_out_zone.py` and `tests/overload/test_time_filters_stall_the_relay.py`. In the second the I/O thread had 79% of the root's time, and now has 2%.
