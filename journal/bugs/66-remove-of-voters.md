# 66. `remove` over HTTP let voters go at once

**Fixed.**

**How it showed.** `POST /v1/peers/pN/remove` answered 200 for seven voters that held no fragment. They were switched off, and every request got `no_quorum`.

**The cause.** Only a seat in a group stood in the way of a removal. Also, a drain did not count a learner's coming vote, and a learner that had begun to drain was promoted.

**The fix.** The catalog's state knows its voters and learners, and refuses to remove one, so the order of the log decides any race. A drain counts a
learner as having a vote, and a learner that drains or was removed is dismissed.

**What it costs.** A voter must be drained before it is removed. The checkpoint has one more field, and there is one more refusal.

**Tests.** `test_remove_of_voters.py`.

**Attacked.** On 36 peers, seven voters were drained at once, and five peers that might succeed them were drained or removed meanwhile. Removal was asked for every 10 ms, and each peer was killed as soon
as it was granted. None was still a voter then. The catalog became robust again, and bore the loss of four more. Nothing was found.
