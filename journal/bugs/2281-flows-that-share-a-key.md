# 2281. Flows that shared a key with thousands of others never got their wraps

**Fixed.** 6,000 flows had the same exporter, ports and start, and were reported at one moment. None got its missing wrap, and the leader's log warned each minute.

**Cause.** A key has no addresses. The audit read a key's rows in pages of 5,000 that had to end between two moments, and gave up if its flows took over 8 MiB.

**Fix.** Pages go by the note and the addresses. A key that is too much is audited in shares, by a hash of the addresses.

**What is left.** The audit still gives up, and the log says so, if one pair of addresses has some 19,000 unended flows under one key, or one report has 5,000 rows that differ in other columns.

**Test.** `tests/listeners/test_wraps_in_odd_tables.py`.
