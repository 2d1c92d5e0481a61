# 1840. Instants shifted by the client's offset

**Fixed.** With node-postgres in Tokyo, `now()`, `to_timestamp(0)` and `max(ts) AT TIME ZONE 'UTC'` were all 9 hours early. Given back as a filter's bound, the last counted 297 rows, where PostgreSQL counts 1.

**Cause.** An answer dropped the zone of every timestamp, so the port announced each as a `timestamp`, which a driver takes for its own local time.

**Fix.** An instant is a `TIMESTAMPTZ` in an answer. The port writes it in the session's [zone](../time-zones.md), with the offset.

**Tests.** `tests/times/test_instants_sent_as_local_times.py`.
