# 1646. Two listeners both counted an exporter that sends from several ports

**Partly fixed.** An independent tester of the clients found it. Behind a balancer, 2,095,000 bytes became 3,081,000.

**Cause.** A listener on [trial](1053-totals-counted-twice.md) ignored every gap at a port that shares its count with another, so the trial ended.

**Fix.** It ignores a gap only if the other port's latest message leads up to this one.
A port's first message still shows no gap. No attempt was made on that, since such ports would have to share one record of the trial.

**Cost.** On a lossy path, the trial of such an exporter lasts longer, as that of any other does.
In the tester's fuzzer of ports, the exporters that were counted twice fell from 27 to 14. Another 41 lost some counts that they had had, one of them at a lone listener that missed a datagram.

**What is left.** Behind a balancer that deals out datagrams, running totals can be counted twice if their exporter changes its source port, above all if it does so for each datagram. **Meanwhile.** Have exporters send deltas, or keep each with one listener.

**Tests.** `tests/listeners/test_totals_overtaken_or_shared.py`.
