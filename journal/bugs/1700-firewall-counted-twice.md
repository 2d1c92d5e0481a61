# 1700. A Cisco ASA's traffic was counted twice

**Fixed.** A search of other projects' bug reports found it. A public capture of a real ASA gave 130,362 bytes, where 65,603 is right.

**Cause.** Its updates have deltas, and its teardown has the connection's totals in the same fields (nfdump's issue 116). All were summed.

**Fix.** An initiator's and a responder's counts are only reported in an event before the last, and count in the last. Field 40005 of older ASAs is read as the event too. See [the decision](../flows-counted-once.md).

**Cost.** An open connection has no `bytes` yet. A firewall whose teardown has only a last delta in those fields must be declared.

**Tests.** `tests/listeners/test_firewall_events_counted_twice.py`, and `crates/collector/src/parse/tests/counts.rs`.
