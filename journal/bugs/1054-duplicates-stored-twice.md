# 1054. A duplicated datagram was stored twice

**Partly fixed.** Reviews of the project's documents and journal found it.

**How it showed.** A copy of an exporter's first datagram was stored, and so was one that came after the listener's restart.

**Cause.** A datagram was remembered only if its exporter was already known to count, and only in memory.

**Fix.** Every datagram with flows is remembered. Its copy is dropped once the stream has shown another number. The hashes are still not saved: they would confirm a guess at a record, so they need the totals' encryption.

**Cost.** An exporter that numbers nothing now takes room among the hashes.

**What is left.** A copy of a datagram of flows is stored again if it comes after its listener's restart. **Meanwhile.** Remove loops and mirrors between exporters and listeners.

**Tests.** `tests/listeners/test_listeners_wrong_values.py`, where the copy after a restart still fails.
