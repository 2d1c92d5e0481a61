# 3026. The manual's softflowd put a long stream into one interval

**Fixed.** An independent tester who followed the manual found it. A stream of 310 s had no row while it ran, and then one with all 38 MB, which a bill by the 95th percentile passes over.

**Cause.** The command set no active timeout, and softflowd's is a week.

**Fix.** The command has `-t maxlife=10 -t expint=1`, and the manual says that every exporter needs such a timeout. With a minute, a fifth of a five-minute interval's bytes could fall into the next.

**Cost.** A long flow has a row every ten seconds.

**Test.** `test_softflowd_reports_a_stream_while_it_runs`, which runs the manual's command.
