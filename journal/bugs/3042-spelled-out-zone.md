# 3042. One query in a spelled-out time zone freezes the relays

**Partly fixed.** Independent testers of the design and of the clients saw seven peers answer nothing for up to 21 s, for 2,000 tests of a local day under `CET-1CEST,M3.5.0,M10.5.0/3`.

**Cause.** For each test, `aligned_since` walked back through the zone's changes until it found an odd one. Such a zone has none, and two changes in each of 12,000 years.

**Fix.** One year of a spelled-out rule stands for all. `Zone::repeats`, which walked as far, stops at 1570, before which all times have the rules of that year.

**Cost.** None.

**Open.** A relay still prepares a round on its I/O thread, and tries every filter of the time on every stripe there. 80 lists of 900 days over 8,000 stripes hold it for 6 to 10 s. No fix was tried.

**Tests.** `tests/times/test_spelled_out_zone.py`, and `tests/overload/test_time_filters_stall_the_relay.py` for what is open.
