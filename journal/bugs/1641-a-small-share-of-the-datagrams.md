# 1641. Two listeners both count running totals if the first keeps a small share

**Fixed.** An independent tester of the clients found it. A balancer gave a new listener 90% of an exporter's datagrams, and 3,095,000 bytes became 4,045,000 in five minutes.

**Cause.** A listener's [trial](1053-totals-counted-twice.md) ends if it misses at most an eighth of the stream. The first listener bridges every gap of up to 30 seconds, however much it misses.
That tester's fuzzer also had one exporter in 1,500 counted twice under strict turns. It sent in bursts, and a quiet time between two of them seems to have ended the trial.

**Why it stayed open.** Each of the two hears just what a lone listener hears on a lossy path, and the lone one must count. So a listener by itself can only trade the doubled counts for NULLs where datagrams are lost.
No fix has been built. The cheaper trade is to put a listener on trial that misses over three quarters of a stream for some seconds. An overloaded listener would then lose totals that it now counts exactly.

**What was left.** Running totals are counted twice if a balancer leaves an exporter's first listener some of its datagrams, but under an eighth, and rarely with any share if the exporter sends in bursts.

**Fix.** No listener subtracts totals any more. A total counts once, in the record that ends its flow. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_totals_count_once.py`.
