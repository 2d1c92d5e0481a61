# 269. Running totals of flows were summed, and rates given to the wrong flows

**Fixed.**

**How it showed.** Found by a tester of the clients, with hand-made IPFIX and no fault. A flow of 3,000 bytes that was reported as 1,000, 2,000 and 3,000 summed to 6,000. Of two interfaces with their own rates, both got the one
that was announced last. And a rate that was announced under source id 0 was not used for flows under another. No counter moved. That breaks promise 69.

**Cause.** A total was taken wherever there was no delta. A rate was kept only by its sampler, and only for its own source id.

**Fix.** A listener remembers the last report of each flow that has only totals, and stores the increase (`collector/src/totals`). A rate is kept with its interface, and those of source id 0 serve the sender's others too.

**The second fix.** The memory held 14,000 flows and ended with the process, and a report whose predecessor was forgotten, or that had no start, counted in full. The totals are now saved, for 110,000 flows at least.
A report that may have a forgotten predecessor is only a baseline, and counts as `no_baseline`. See [what a listener keeps](../listeners-across-restarts.md).

**Cost.** Up to 11 MiB for a listener that gets such flows. Flows that differed only in some further field were still taken for one, until [544](544-totals-of-flows-that-look-alike.md).

**Tests.** `test_totals_and_rates_of_flows.py` and `listeners/test_flows_across_restarts.py`. No real exporter of totals was tried.

**Attacked.** The first fix let source 0's rate win over a source's own, and reach interfaces that it was not for. It also still summed an idle flow's reports, a last one just after another, and two that were swapped. All five are mended and in the test.

A second attack found that the mended rules hid other flows' bytes behind an active timeout, and passed over two kinds of rate under source id 0. Those are mended and in the test too, and the result has not been attacked.
