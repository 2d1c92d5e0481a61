# 1844. A retried `INSERT` was taken for another during an upgrade

**Fixed.** A session outside UTC, as JDBC opens unasked, sent an `INSERT` with a producer and `now() - INTERVAL '1 day'` to a peer of version 3, and again to one of version 4.
It got `stale_sequence`, and the advice to send its rows under a later sequence, which would store them twice. The other order failed too.

**Cause.** Version 4 takes the zone into the digest of a statement that reads it. Version 3 does not.

**Fix.** The zone is left out of what is stored until version 4 is final, and a retry is looked up under both digests.

**Cost.** Such a statement asks the catalog twice. The same text, first sent in UTC and then under the same sequence in another zone, counts as a retry.

**Tests.** `tests/versions/test_time_zones_during_an_upgrade.py`.
