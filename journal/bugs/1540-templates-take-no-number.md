# 1540. Two listeners both counted an IPFIX exporter that began with its templates

**Fixed.** An independent tester of the clients found it. Behind a balancer, 2,100,000 bytes became 4,095,000.

**Cause.** A message of templates takes no number. So both listeners first heard number 0, and neither was on [trial](1053-totals-counted-twice.md).

**First fix.** A listener that has heard only such messages, and then a higher number, has missed the first records. It goes on trial, unless those come late.
If it has missed only number 0, it just takes baselines, since the listener that heard that record yields to it. At first both went on trial then, and for good: an independent tester had 500 of 305,000 bytes counted.

**Cost.** Losing an exporter's first datagram of records costs 30 seconds of its running totals, counted as `no_baseline`.
An exporter that numbers a message after its records pays that with nothing lost, and was exact before. Its first two datagrams are the very ones that a second listener hears of an exporter with messages of equal size. The fix stays, since a doubled count is worse than a NULL that is counted.

**What was left.** If an IPFIX exporter begins with its templates alone and gives its first records a higher number, running totals lose what they had reached after 30 seconds, though no datagram is lost. Those rows have NULL counts, and count as `no_baseline`.

**Fix.** No listener subtracts totals any more. A total counts once, in the record that ends its flow. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_totals_count_once.py`.
