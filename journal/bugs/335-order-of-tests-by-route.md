# 335. A division by zero depends on the route

**Fixed.**

**How it showed.** A tester of the core saw it in the code, and it then showed on a cluster. `sum(a)` under `2 / extract(hour FROM ts)::INT = 1 AND (ts >= ... OR ts < ...)` failed with a division by zero.
With `max(b)` beside it, the query was answered.

**Cause.** Scans and rollups first apply the tests that cannot fail. The coded route applied them as they were written.

**Fix.** It uses the same order (`query/src/relay/coded.rs`).

**Cost.** None.

**Tests.** The last of `test_same_answer.py`.
