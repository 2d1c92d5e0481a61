# 545. A program got the sampling rate or the templates of another on its machine

**Fixed.**

**How it showed.** softflowd sampled one packet in 50, and pmacct on the same address did not sample. With version 9, pmacct's 125,253 bytes were stored as 6,262,650, and no counter moved. With IPFIX, all its 130 flows
were dropped as `no_rate`, and so were those of a pmacct that was restarted without sampling. f03f0682 stored all of these rightly, so no release had the fault.

**Cause.** The fix of [540](540-flows-of-real-routers.md) let a port borrow from any other port of its address and source id. Two programs that have just started have sequence numbers as near as those of one exporter.

**Fix.** A port gets no rate from one that always sends its rate with its templates, once it has sent templates without a rate. It borrows templates only from ports whose sequence numbers it carries on.
See [the flows of real routers](../flows-of-real-routers.md#an-independent-check).

**Tests.** `listeners/test_two_probes_on_one_machine.py`, and `collector/src/parse/tests/exporters.rs`.
