# 542. A restart lost a listener's queue, and made its sampled flows too small

**Fixed.**

**How it showed.** SIGTERM lost 210 to 840 of rsyslog's 8,000 messages. After any restart, flows that name no sampler were stored as unsampled until their rate came again. No counter moved.

**Cause.** Every stop was a crash, and a listener kept nothing on disk.

**Fix.** SIGTERM commits the queue, and templates and rates are saved. See [what a listener keeps](../listeners-across-restarts.md).

**Cost.** A peer with listeners takes 2 to 20 seconds to stop.

**Tests.** `listeners/test_planned_stops.py` and `test_flows_across_restarts.py`.
