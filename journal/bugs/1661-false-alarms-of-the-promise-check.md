# 1661. Two scenarios of the promise check could fail though the promises held

**Fixed.** An independent checker met both on seed 228123, at commit 28f0fe34, and traced them in the histories and logs.

- `given-up-rows` gave no append up. The leader had just enlisted a learner, and `strand` emptied only the catalogs of the voters that it knew. `recover` rightly took the learner's log, which had everything. `strand` now empties a learner's too.
- In `forced:upgrade-and-recover` the judge objected to a `bad_rows`. The row was behind the horizon of that moment, and version 2 refuses such rows. But `has_a_closed_time` took the least horizon of all later answers, and a later `recover` had taken it back. It now looks only at the answers before that `recover`, as it did for a restore.

Both were races, and neither was made to happen again.

**Tests.** It is a fault of the tests.
