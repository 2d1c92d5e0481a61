# 347. Arithmetic on epochs is slightly off

**Open.**

**How it showed.** Found by a tester of the clients. `extract(epoch FROM b) - extract(epoch FROM a) >= 0.2` misses rows of exactly 200 ms, and `floor` of such a difference times 1,000 is one too low in half of the rows.
`extract(epoch FROM b - a)` has no such error of an epoch.

**Cause.** `epoch`, `second` and `millisecond` are doubles, and `numeric` in PostgreSQL. An epoch is off by up to 1e-7, which a subtraction lays bare.

**Tried, and undone.** A sum, difference or product of these fields with integers and constants was rounded to the six places that it can have (ef7f29e).

**Attacked.** The rounding did not reach a field that had passed through an aggregate, a subquery or a function such as `coalesce`. So two spellings of one duration, which had had the same error, were no longer equal:
a row was not found by its own maximum, and a `UNION` of 200 durations with themselves had 399. In one run on a busy machine it also took four times as long.

**Left to try.** Give the fields as decimals. That would mend all of it, and change their type in every answer. Or carry the number of places through columns, aggregates and functions, as `Numerics` in
`sql/src/typing/numeric.rs` carries kinds. That narrows the gap, but any spelling that it misses is unequal again.

**Tests.** `test_plain_sql.py`: six cases that are expected to fail, and one test that two spellings agree.
