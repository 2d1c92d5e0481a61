# 450. A `CASE` passes for its first result

**Fixed.**

**How it showed.** Found by a tester of the clients, with the usual guard `CASE WHEN n = 0 THEN 0 ELSE a / b END`. A cast of it to `INT` rounded halves to even, and dividing it was refused.
A parameter beside it was described as an integer, so asyncpg sent 0 for 0.5, and got the wrong rows. Beside a date and a timestamp, also in `coalesce` and `greatest`, one lost its time of day.
`sum(CASE WHEN c THEN '1' ELSE 0 END)` was refused. That breaks promises 14, 33, 76 and 78.

**Cause.** Until a `CASE` is typed, DataFusion gives it the type of its first result. The binder, the describing of parameters and the tracing of `numeric` values all ask before then.

**Fix.** Where a later result is wider, the binder puts an arm in front that never matches and has that type, and typing takes it out again (`sql/src/typing/case.rs`).
A parameter among dates and timestamps is a timestamp, and one beside `lag` or `lead` heeds the default too. Three relatives were mended with it:

- `round(k, -1) % 100 / 8` dropped its fraction, since the remainder passed for a decimal.
- `sum(CASE WHEN c THEN 1 ELSE 0 END) / $1` kept its fraction. PostgreSQL drops it, since there a small number that is written is an `int`.
- So did `sum(k) / count(*) / $1`, whether the parameter was described or came as text.

**Cost.** A little more planning, which was not measured. A rollup whose key divides or casts such a `CASE` may have to be made again to serve queries.

**Tests.** `test_type_of_a_case.py`. Its case of a subquery is expected to fail.

**Attacked.** A tester found that a guarded sum of `INT`s now kept its fraction under `/ $1` unless it was written bare, where its first result had made that right by chance. Such a sum is now followed through `coalesce`, `greatest`, windows and the like.
A parameter beside a guarded interval could no longer be described, and now takes the type of any `CASE`.

**What is left.** A sum that comes from a subquery or a view. Nothing says there whether it was one of `INT`s, which PostgreSQL divides as an integer, or of `BIGINT`s, which it does not. The parameter is described as `NUMERIC`, so the fraction is kept.
Under a guard that is new, and is right for `BIGINT`s, as the old way was for `INT`s. The origin of each column would have to be traced, which was not tried.

**The rest.** Each node is now [typed as it is bound](../numeric.md), and a column carries its type out of a subquery or a view. The hints above are gone. `tests/numeric` has the tests.
