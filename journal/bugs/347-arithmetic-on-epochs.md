# 347. Arithmetic on epochs is slightly off

**Partly fixed.**

**How it showed.** Found by a tester of the clients. `extract(epoch FROM b) - extract(epoch FROM a) >= 0.2` missed rows of exactly 200 ms, and `floor` of such a difference times 1,000 was one too low in half of the rows.

**Cause.** `epoch`, `second` and `millisecond` are doubles, and `numeric` in PostgreSQL. An epoch is off by up to 1e-7, which a subtraction lays bare.

**Fix.** A sum, difference or product of these fields with integers and constants is rounded to the six places that it can have (`sql/src/typing/numeric.rs`).

**What is left.** That does not reach a field that has passed through an aggregate, a window, a subquery or another function, nor a result of 1e9 or more. Giving the fields as decimals would mend all of it, and change their type in every answer.
`extract(epoch FROM b - a)` is right.

**Cost.** One rounding for each such operation and row. It was not measured.

**Tests.** `test_plain_sql.py`, of which two cases are expected to fail.
