# 1646. Two listeners both counted an exporter that sends from several ports

**Fixed.** An independent tester of the clients found it. Behind a balancer, 2,095,000 bytes became 3,081,000.

**Cause.** A listener on [trial](1053-totals-counted-twice.md) ignored every gap at a port that shares its count with another, so the trial ended.

**Tried and undone.** It ignored a gap only if the other port's latest message led up to this one. In the tester's fuzzer of ports, the exporters that were counted twice fell from 27 to 14, and another 41 lost some counts.
An independent tester of the fix showed that a lone listener then lost about half of the totals of an exporter with 4 to 16 ports, with nothing lost and a tenth of the datagrams swapped: 5,690 kB became 2,360 to 3,598.
By reading, a port's whole gap counted as missed, with the numbers that other ports had delivered. The ports would have to share one record of the trial, which was not built.

**What was left.** Behind a balancer that deals out datagrams, running totals can be counted twice if their exporter sends from several source ports.

**Fix.** No listener subtracts totals any more. A total counts once, in the record that ends its flow. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_totals_count_once.py`.
