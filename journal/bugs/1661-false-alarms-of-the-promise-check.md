# 1661. Two scenarios of the promise check can fail though the promises hold

**Open.** An independent checker met both on seed 228123, at commit 28f0fe34, and traced them in the histories and logs. Neither has been mended or run again.

- `given-up-rows` gave no append up. The leader had just enlisted a learner, and `strand` empties only the catalogs of the voters that it knew. `recover` rightly took the learner's log, which had everything.
- In `forced:upgrade-and-recover` the judge objected to a `bad_rows`. The row was behind the horizon of that moment, and version 2 refuses such rows. But `has_a_closed_time` takes the least horizon of all later answers, and a later `recover` had taken it back.

**What is left.** The promise check's `given-up-rows` can fail to be set up, and its judge can object to a right `bad_rows` that comes before a `recover`. **Meanwhile.** Read the history of such a run.

**Tests.** It is a fault of the tests.
