# 1054. A duplicated datagram was stored twice

**Fixed.** Reviews of the project's documents and journal found it.

**How it showed.** A copy of an exporter's first datagram was stored, and so was one that came after the listener's restart.

**Cause.** A datagram was remembered only if its exporter was already known to count, and only in memory.

**Fix.** Every datagram with flows is remembered. Its copy is dropped unless the stream's number is still 0, or stays the same: then equal bytes may be equal flows. The latest 10,000 are saved by a hash of their sender, header and length. A hash of all their bytes would have confirmed a guess at a record.
A tester of the fix rebooted an sFlow agent with its listener. The headers came again, and new samples were dropped as copies. So the hash now has 16 bits of the content. That tester also had copies stored after a crash just after a commit. The hashes are now written before their batch is sent.

**Cost.** An exporter that numbers nothing now takes room among the hashes. Each datagram takes about nine bytes in a file of up to 1 MiB, which version 2 leaves alone. One in 65,536 of a rebooted agent's repeated headers still passes for a copy. A batch waits up to 100 ms for the disk.

**Tests.** `tests/listeners/test_listeners_wrong_values.py`, `test_trail_and_sflow.py` and `test_duplicated_datagrams.py`.
