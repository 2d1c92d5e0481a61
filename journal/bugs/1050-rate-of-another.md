# 1050. A flow got the rate of another sampler, interface, line card or router

**Fixed.** An independent tester of the listeners and of `load`, and reviews of the project's documents and journal, found it.

**How it showed.** 1,000 and 10,000 bytes were stored as 1,000,000, and no counter moved.

**Cause.** Any sampler served a flow that named none. An exception for softflowd lent one interface's rate to all. A scope that was not read counted as none. Two ports with near sequence numbers were one exporter.

**First fix.** A sampler serves flows that do not name it only if its exporter has no template in which they could. An interface's rate is lent only if it or the flow has no interface. A rate keeps its line card, direction, output interface, port, observation point, metering process and selection sequence. Two rates for one scope in one message are both unknown. Two ports share rates and templates only once one has carried on the other's count without a gap, and no longer once they use one number. Until then the rate is unknown, since a lost datagram could hide that they are one.
Dropping every flow beside an interface's rate was tried, and broke a probe under source id 0 beside another program.

A second router behind a NAT whose very first number is the next of the first router's sends the same bytes as one router that changes its port. It gets the other's rate until their numbers meet, as they do at the first router's next datagram of version 9. No listener can tell those apart.
Dropping the flows in both cases would stop the exporters that take a new port for each datagram, as RFC 3954 lets them: their rates never come from the port of their flows.
A tester of the fix found that naming a sampler marked those of that number under all source ids, for good. Now only the nearest is marked, until its exporter restarts. A flow with sampler 0 does not get the rate of sampler 1, as it did in version 2: it is dropped until another flow names that sampler, and is unsampled from then on.

**Cost.** An exporter that changes its port just as a datagram is lost has its flows dropped, and counted, until its next templates and rates. An interface that has no rate, beside one that has, now loses its flows as `no_rate` unless there is a `default_sampling`. The exporters' file has a second record, which version 2 passes over. The exporters may take 1 MiB more.

**What was left.** A router behind a NAT gets another's sampling rate while it has the same source id, and its sequence numbers carry on the other's exactly.

**Fix.** No rate passes from one port to another, and none is presumed. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_no_rate_is_presumed.py`, `test_flows_that_get_anothers_rate.py`, `test_listeners_wrong_values.py`, `test_rates_that_go_on.py`, and `crates/collector/src/parse/tests/exporters.rs`.
