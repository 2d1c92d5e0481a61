# 1708. A rate from before an exporter's restart was used after the listener's

**Fixed.** A test of restarts in each order found it. Flows of an exporter that had gone from 1 in 10 to 1 in 1,000 were stored at 10.

**Cause.** A restart that shows under one source id voids, for its flows, the rates that other source ids announced earlier. That was noted only in memory, and not at all if the exporter restarted while the listener was away.

**Fix.** It is noted in both cases, and saved with the templates.

**Tests.** `tests/listeners/test_rates_of_another_source_id.py`.
