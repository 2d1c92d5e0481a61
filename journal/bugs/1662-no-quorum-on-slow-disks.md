# 1662. A change got `no_quorum` though the catalog was only slow

**Open.** One whole run of the tests showed it, in the statement by which `test_a_retry_gets_the_first_reply[four_far_voters]` shows that the catalog commits. Two earlier runs on the same catalog had passed.

**Cause.** It was not traced. The log shows no election. The detector was reporting the dead voter just then, so the change may have waited behind that entry until its time ran out. Nothing has been tried.

**What is left.** If every disk takes 600 ms to sync, one voter is dead and four are far away, a `CREATE TABLE` can get `no_quorum` after five seconds. That was seen once. **Meanwhile.** Send it again, with `IF NOT EXISTS`.

**Tests.** `producers/test_retry_with_far_voters.py`. The mark is on that one case. It excuses any refusal before the retries, and none of theirs.
