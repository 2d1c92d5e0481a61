# 681. A datagram of flows that the network delivered twice was stored twice

**Fixed.**

**How it showed.** Sums of NetFlow, IPFIX and sFlow were too large by each duplicate. Only running totals were spared.

**Fix.** A listener keeps a hash of each recent datagram with its sender's address and port, and counts a repeat as `duplicate`. The options were weighed by reasoning, and only the last was built. Its cost in time was not measured.

| option | |
| --- | --- |
| Drop a sequence number that was seen before | It loses all flows of an exporter that never advances its number, and some after each restart |
| Drop every repeat of the same bytes | An exporter that never advances its number may send equal flows within one second, since IPFIX's header has no finer time |
| **The same, but only if the datagram's number differs from that of the stream's one before** | Chosen |

A stream's first datagram counts as numbered if its number is above 1. So a duplicate of an exporter's very first datagram is still stored, as are those of an exporter that numbers nothing.
An exporter that stays at a number above 1 loses flows only where it repeats, byte for byte, the first datagram that the listener had from it.
A datagram that gave no flows is not remembered, since its copy may come after the template or the rate. The hashes are not saved across a restart.

**Tests.** `tests/listeners/test_duplicated_datagrams.py`.
