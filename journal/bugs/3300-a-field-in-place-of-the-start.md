# 3300. A flow got no wraps if a listener's `fields` replaced `started`

**Fixed.** It was a lead from reading. With `"fields": {"153": "started"}` and a flow's reports at two listeners, 5 GB counted as 705 MB.

**Cause.** The sweep takes a row's `started` for a time before which its flow has no rows.

**Fix.** A last record's check has a mark if `ts` or `started` is the operator's own, and the sweep then takes its start for unknown.

**Cost.** The search for such a flow's reports reads all times.

**Test.** `tests/listeners/test_ends_at_two_listeners.py`.
