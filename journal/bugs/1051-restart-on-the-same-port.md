# 1051. An exporter's restart went unnoticed on the same port

**Fixed.** An independent tester of the listeners and of `load` found it.

**How it showed.** A router that no longer sampled had 1,000 bytes stored as 1,000,000, and its flows dated ten days early.

**Cause.** A sequence that went back was a restart only in the first message after the listener's own start.

**Fix.** A stream begins anew if its number goes back further than a late datagram's can, or with a later or much earlier date, or if its uptime goes back, or if its first message comes again without the rate. Taking every step back for a restart was rejected: one late datagram would have ended a rate. If the old count goes on within two minutes, the restart is undone.
A tester of the fix ended a rate with two very late datagrams, and with a repeated template of an exporter that numbers nothing. An uptime that keeps step now shows that such an exporter has run on.

**Cost.** After a restart, flows are dropped as `no_rate` until the rate comes, as on another port.

**Tests.** `tests/listeners/test_flows_that_get_anothers_rate.py`, and `a_restart_on_the_same_port_ends_a_rate_and_a_late_datagram_does_not`. That tester's cases are in `tests/listeners/test_rates_that_go_on.py`.
