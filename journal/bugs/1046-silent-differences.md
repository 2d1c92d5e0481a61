# 1046. Values differ from PostgreSQL's without a word

**Limit.** Reviews of the documents and the journal found underflow giving 0, hour 7 for `TIMESTAMP '09:15+02'`, a login's time zone that was ignored, and more.

**Cause.** They were documented, and left.

**Fix.** Underflow is an error, as there. A cast of a literal with an offset to `TIMESTAMP`, and a qualified name in `USING`, are refused, but not in a view, since stored views must open.
An `exp` under 1e-28 has every digit. Its series was once given up as too slow, and now runs in 128 bits.

A session's [time zone](../time-zones.md) is honoured wherever PostgreSQL reads it.

A rollback after DDL ends the transaction and then fails, with the statements that have stayed. The interface has DDL visible everywhere once it is answered, so a `CREATE` cannot wait for its `COMMIT`, and to drop the table could destroy rows that others have had confirmed.
DDL with `IF NOT EXISTS` that had nothing to do does not count, since pools roll back after it at every start.

A literal or a parameter loses its digits below the microsecond as an append does, so a time is found by the text that it was sent in. Rounding appends was weighed: a time could leave its hour and day, and a retry would get another digest after an upgrade.
So does [any other text](1843-one-text-two-times.md) that becomes a timestamp.

**What failed.** Version 3 bound each expression in both zones, and refused it if the two readings differed. An independent tester found more readings each time: `now() - date_trunc('day', now())`, `left(now() || '', 13)`, and forms with `LIKE`, `IN` or `greatest`.
Another attempt honoured the zone wherever no column is involved. But what is converted can meet a column later: `ts < least(DATE '2026-01-05', now())` counted 53 rows, where both PostgreSQL and UTC count 48. So a statement must honour the zone everywhere or nowhere.

**Why the rest cannot go.** In each case two programs send the same bytes. One follows the released manual and works, and the other expects PostgreSQL. Matching PostgreSQL gives the first another result, and a refusal stops it.

| difference | the first program | the default |
| --- | --- | --- |
| A `TIMESTAMP` column beside an instant is UTC | sends `ts >= now() - INTERVAL '1 hour'` from JDBC, over rows whose offsets an append has turned into UTC | UTC. A `TIMESTAMPTZ` column has no such doubt |
| An offset in a bare string counts | seeks `ts = '2027-01-04T09:00+02:00'`, having appended that text | it finds its row |
| The *n* of `VARCHAR(n)` is not enforced | makes its table from existing DDL, and sends longer strings | no row is refused, and none is cut |
| `-0` is `0` as a key or an aggregate | asks again at an old snapshot, whose rollups hold one zero | the numbers are equal |
| A decimal has its type's scale, so `coalesce(price, 0)` is `0.00` | reads the column's scale from the answer | the numbers are equal |

**A second reader** tried to tell the two programs apart. The login's zone cannot, since JDBC sends one for both. A zone for each column could, but `TIMESTAMPTZ` is that already, and older tables would still need a default.
Refusing an offset, a long string or a `TIMESTAMP` beside an instant ends the silence only by stopping programs that follow the manual. The last two rows could be built, at the price of new formats for keys and decimals, but their values are equal as numbers, and old snapshots must answer as before.

**Cost.** A statement that underflows fails. A program that rolls back after DDL, as a pool does for one that never commits, gets an error.

**Tests.** `tests/answers/test_admitted_wrong_answers.py`, `tests/times/`, `tests/clients/test_what_a_transaction_takes.py` and `tests/numeric/test_digits_of_logarithms.py`.
