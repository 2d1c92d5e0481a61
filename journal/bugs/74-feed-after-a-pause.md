# 74. A paused peer that missed over 96 MiB of changes never catches up

**Fixed.**

**How it showed.** A view of 450 KB was replaced 230 times while a peer was paused. That peer then said `no_quorum` for good.

**Cause.** The history of changes was bounded by count, and all of it went into one message, which was too large to send.

**Fix.** It is bounded at 16 MiB too. A follower that is further behind gets a whole view.

**Cost.** Each change is weighed when it is kept and when it is forgotten.

**Left.** A whole view must fit into a message as well. Views and labels are bounded, but the number of tables is not. That was read, and has not been seen.

**Tests.** `test_feed_after_a_pause.py`.

**Attacked.** The paused peer was a voter. It caught up with all 230 changes, and the catalog was robust again.
