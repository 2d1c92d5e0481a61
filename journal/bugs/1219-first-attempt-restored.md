# 1219. An unanswered attempt is restored though its retry was kept

**Open.** A developer met it in `simulate 98 --alter`, at commit c76e524a. An append got no reply, and its retry at another peer was acknowledged. A `recover` 45 s later kept the retry, and put the first attempt among the given-up rows.

**Cause.** It has not been traced. It is of the kind of [bug 1058](1058-refused-appends-restored.md). The seed passes on later code, where it is another run.

**Fix.** None has been tried yet.

**What is left.** A table of given-up rows can have an append that the original table has too, if its first attempt got no reply. **Meanwhile.** Compare the two before you count them together.

**Tests.** None yet. It has not been shown on real processes.
