# 1050. A flow got the rate of another sampler, interface, line card or router

**Partly fixed.** An independent tester of the listeners and of `load`, and reviews of the project's documents and journal, found it.

**How it showed.** 1,000 and 10,000 bytes were stored as 1,000,000, and no counter moved.

**Cause.** Any sampler served a flow that named none. An exception for softflowd lent one interface's rate to all. A scope that was not read counted as none. Two ports with near sequence numbers were one exporter.

**Fix.** A sampler that a flow has named serves no other flows. An interface's rate is lent only if it or the flow has no interface. A rate keeps its line card, direction, output interface, port, observation point, metering process and selection sequence. Two rates for one scope in one message are both unknown. Two ports of version 9 that use one number are two exporters.
Dropping every flow beside an interface's rate was tried, and broke a probe under source id 0 beside another program.

Two cases cannot be told from a form that must work. A flow that names no sampler gets its source's only one until some flow has named that. A new port whose numbers carry on another's is taken for the same exporter, so two routers behind one NAT can still share a rate while their numbers are near and do not meet.

**Cost.** An interface that has no rate, beside one that has, now loses its flows as `no_rate` unless there is a `default_sampling`. The exporters' file has a second record, which version 2 passes over. The exporters may take 1 MiB more.

**Tests.** `tests/listeners/test_flows_that_get_anothers_rate.py`, `test_listeners_wrong_values.py`, and `crates/collector/src/parse/tests/exporters.rs`.
