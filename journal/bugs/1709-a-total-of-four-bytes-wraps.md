# 1709. A total of four bytes counts too little once it has wrapped

**Open.** It came with [counting totals at their flows' ends](../flows-counted-once.md). A flow of 9,000,000,000 bytes counts as 410,065,408.

**Cause.** A final total counts as its record has it. RFC 7011, 6.2, lets an exporter shorten a counter only if every value fits, but NetFlow v9 has no such rule.

**Why it is open.** The last record is the same as that of a smaller flow, and its packets rule that out only when they would be under 20 bytes each. The earlier reports do differ, so this is no limit.
But only a listener that remembers flows sees them, and a total that falls may also have begun anew. Leaving out every total of four bytes that could have wrapped would leave out all flows of over 65,536 packets.

**What is left.** `bytes` lacks 4 GiB for each wrap. No report is lost. **Meanwhile.** Have the exporter send deltas or eight bytes, or add what the manual's query finds.

**Tests.** `test_a_total_that_has_wrapped_counts_whole`, and `test_the_manuals_query_finds_the_wraps_of_a_total`.
