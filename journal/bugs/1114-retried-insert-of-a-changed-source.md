# 1114. The retry of a stored `INSERT` got an error once its source had changed

**Fixed.** An independent tester of the clients dropped the source of an `INSERT ... PRODUCER`, or gave it a column, and sent the statement again.

**Cause.** The query was planned before the producer was looked up.

**Fix.** If planning fails, the producer's record is still compared with the statement. Describing such a statement no longer fails, since drivers do that first.

**Cost.** On the PostgreSQL port, a mistake in the query of an `INSERT ... PRODUCER` is reported when it is run, and not when it is prepared.

**Tests.** `summaries/test_retried_insert_of_a_changed_source.py`.
