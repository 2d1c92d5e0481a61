# 269. Running totals of flows were summed, and rates given to the wrong flows

**Partly fixed.**

**How it showed.** Found by a tester of the clients, with hand-made IPFIX and no fault. A flow of 3,000 bytes that was reported as 1,000, 2,000 and 3,000 summed to 6,000. Of two interfaces with their own rates, both got the one
that was announced last. And a rate that was announced under source id 0 was not used for flows under another. No counter moved. That breaks promise 69.

**Cause.** A total was taken wherever there was no delta. A rate was kept only by its sampler, and only for its own source id.

**Fix.** A listener remembers the last report of each flow that has only totals, and stores the increase (`collector/src/parse/totals.rs`). A rate is kept with its interface, and those of source id 0 serve the sender's others too.

**What is left.** The memory is bounded, and ends with the process. A report whose predecessor was forgotten, or that has no start, counts in full: nothing in it says that there was one.
Storing only a flow's last report would need no memory, but most exporters do not say which that is.

**Cost.** Up to 5 MiB for a listener that gets such flows. Two flows that agree in their start and in all the fields that are compared, and of which the larger ends later, are taken for one.

**Tests.** `test_totals_and_rates_of_flows.py`, in which one is expected to fail. No real exporter of totals was tried.

**Attacked.** The first fix let source 0's rate win over a source's own, and reach interfaces that it was not for. It also still summed an idle flow's reports, a last one just after another, and two that were swapped. All five are mended and in the test.

A second attack found that the mended rules hid other flows' bytes behind an active timeout, and passed over two kinds of rate under source id 0. Those are mended and in the test too, and the result has not been attacked.
