# 3025. Flows' sums were wrong, and no loss was counted

**Partly fixed.** An independent review of the known issues, and a tester who tried the standards' forms, found these.

| how it showed | cause | fix |
| --- | --- | --- |
| Flows that were sampled 1 in 100 counted as unsampled | RFC 7014's fields 396 to 399, and RFC 5476's ranges of hashes, were not read | They are rates. The spacing is the flows that are skipped, as the RFC says, so an exporter that sends the period there needs `sampling` |
| So did flows that name a selection sequence | Its record has no rate, and was dropped | Sequences are kept and saved (`rates::sequences`), and their selectors' rates are multiplied |
| Totals that begin anew at each active timeout gave 1,000 of 3,000 | Each waited for a last record that covered it | A running flow that is followed by one with a later start counts as `no_end`. It is not counted in `bytes`, since another listener may have heard its end |
| A delta of 0 beside a final total of 3,000 gave 0 | That is an idle flow, by the standard | It still is, and counts as `no_delta` until its exporter has filled a delta |
| Totals of 1,000 (idle), 1,400 (idle) and 1,500 gave 3,900 | Each end counted in full | A flow with the same ends and the same start counts only what is new (`netflow::sequels`). If that cannot be told, it counts as `ended_twice` |

[An earlier design](../flows-counted-once.md) subtracted running totals, and failed since a listener had to guess what others had counted. This one subtracts only what the same listener has itself counted for that very flow, so forgetting can never make a sum too small.

A tester of the fix found four gaps, which are mended: a sequence hid a rate that named no selector, unused fields of hashes became a rate, flags that had grown parted a flow in two, and a way back that had not grown counted again.

**Cost.** About 3 MiB for a listener that gets totals, and a further record in its file of exporters, which version 4 passes over. `no_end` and `no_delta` can rise with nothing lost: behind a balancer, and just after a restart.

**Ends that the listener has not heard.** A total that went on after an idle timeout still counted again if the earlier end went to another listener, came before a restart, or was forgotten.
Saving the listener's memory would mend only the restart. Leaving out the counts of flows that may have ended before would leave out every flow behind a balancer.
So each final total with a start and a reason now has a [note](../totals-that-wrap.md), of any width. The leader's sweep finds the keys with several ends, and `wraps::repeats` takes back what an end counted beyond its growth.
It only ever lowers a row's own count, so it does not matter which listeners had subtracted what. Two ends within a second by the exporter's own times are left alone, since they may be of two probes.

That costs such rows about 90 bytes each, as measured for narrow totals, and the sweep now runs on their tables. A flow with several ends is fetched again whenever its hours change. Until the sweep comes, the sum is too high.
A tester of this fix found that it took a rest for a fall once the earlier end had wrapped, and overruled a listener that had told two probes apart by their ports. Both are mended.
Across listeners or restarts a port says nothing, since an exporter has another socket there. So two probes with one source id and the very same start then pass for one flow, or leave a sum too high if each has several ends there.

**A selector that was never announced** passed for a filter, so a sequence of 1 in 10 and a lost 1 in 1,000 counted 1 in 10. RFC 5476 has every selector announced, so filters are now remembered, of packets and of flows, and such a sequence has no rate.

A last tester had a narrow total fall idle at one listener and wrap four times at another. The sweep took the proven wraps for a fall, and left 1 GB of 20. Now only a fall that no proof covers makes the later end count nothing.

**What is left.** These were first written down as a limit, and a second reader refuted that. An end that repeats an idle end of the same stream, with the same times and totals, counts again. So do ends under a second apart at two listeners, even if their totals differ.
Two probes with one source id can be misjudged across listeners, as above. A hash of the exporter's stream in the note could tell a repeat from another probe. That has not been tried.

Wraps were mended with [1709](1709-a-total-of-four-bytes-wraps.md).

**Tests.** `tests/listeners/test_words_of_the_standards.py` and `tests/listeners/test_ends_at_two_listeners.py`.
