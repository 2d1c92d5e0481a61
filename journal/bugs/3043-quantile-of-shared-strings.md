# 3043. A quantile of strings takes a peer to 3.7 GiB, and its I/O thread panics

**Fixed.** An independent tester of queries saw it for 9,000 groups that share 200 long messages.

**Cause.** The root weighed each distinct string once, and then copied it twice for every group that has it.

**Fix.** Each distinct value is written out once, and the groups' entries point at it. The chosen strings are weighed before they are copied.
Weighing all the copies first, as `mode` does, would have refused queries that are answered today.

**Cost.** A page whose quantiles alone pass 32 MiB is `too_large`.

**Tests.** `tests/sizes/test_quantile_of_shared_strings.py`.
