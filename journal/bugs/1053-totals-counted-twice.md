# 1053. Running totals were counted twice, or merged

**Fixed.** An independent tester of the listeners and of `load`, and reviews of the project's documents and journal, found it.

**How it showed.** 1,000,040 bytes became 2,000,040. A total that wrapped was counted in full. An exporter that moved away and back had 19,000 bytes for 10,000.

**Cause.** Version 9's ends can go back by a second. A report that followed no other counted in full. Nothing looked at a gap in the sequence.

**First fix.** An end may go back by under a second. A later report with a known key and start that follows nothing is a baseline. So is each flow's first report after a gap of over 30 seconds in the sequence.
The TCP flags are folded into the saved report's variant, so its shape stays. Reports that differ in them are of one flow only if the flags have added up by a later scan, or by a FIN or RST. Making the flags a plain variant was rejected, since nearly every long connection would then have cost a baseline. So would every lost datagram, if all gaps counted.
A tester of the fix found that two swapped datagrams passed for such a gap. A gap that is filled is now taken back, also for the reports that are still queued.
A shorter gap is still bridged, so the other listener must not count in it. One that hears an exporter in mid-stream, or after a long gap, counts only ended flows for 30 seconds, and for longer while it misses datagrams (`totals::elsewhere`). Claiming each exporter in the catalog was rejected: it would take commits for each lost datagram.
Each stream's latest number is saved among the totals, so a gap also shows across a listener's restart.
Exporters count from 0 or from 1, so a listener that first hears number 1 gets the same bytes from a new exporter as from one that sent number 0 elsewhere. It used to count both in full.
Now only number 0 shows a start, and after number 1 a flow that had already begun has a baseline. A trial of 30 seconds was tried there too. It cost a new exporter all counts of that time, and is not needed.
A tester of the clients found more. Two listeners both bridged if a balancer dealt out an exporter's first burst, so a missing number 1 now always begins a trial. A gap that could not be measured, after an unread set or 2^24 records, passed for none.
Now a long silence is a return unless the numbers surely follow on. And a second gap hid that the first was filled, so a return keeps its own.

One case is left. An exporter that is given another collector may count from 0 again. Its first datagram is then, byte for byte, that of a new exporter whose flows have run for one active timeout, or of a probe that reads a capture.
Baselines in all three would take the first counts from every new exporter, and all from that probe. No listener can tell them apart by itself.
A baseline at number 0 too was built and run. The moved exporter was then not counted twice, but one that never moved and lost nothing had 240,000 bytes for 360,000. That is the usual case, so it was taken out.
Not built: at number 0, ask the table's other listeners whether they have heard that exporter. Peers do not know of each other's listeners, so that takes a register of them in the catalog.

**Cost.** Flows that go on have no counts in a listener's first 30 seconds with a running exporter. A quiet exporter's lost datagram costs one report of each running flow, counted as `no_baseline`. Losing its datagram number 1 costs 30 seconds of them. One report is also the cost of a flag that an exporter clears between two reports. An exporter that counts from 1 loses the first total of each flow that began before its first datagram, or within a second of it.

**What was left.** Running totals are counted twice if their exporter moves to another listener and numbers its datagrams from 0 again.

**Fix.** No listener subtracts totals any more. A total counts once, in the record that ends its flow. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_totals_count_once.py`.
