# 407. A parameter's offset counted after `nullif`

**Fixed.**

**How it showed.** Found by a tester of the clients. `ts >= nullif($1, '')::timestamp` with `09:15:00+01` took in the rows from 08:15 on, where PostgreSQL ignores the offset.

**Cause.** The fix of [262](262-offsets-of-drivers.md) marks such a parameter. Folding the constant call gave a new string without the mark.

**Fix.** A folded value that equals a marked operand keeps the mark (`sql/src/typing/fold.rs`). That also covers `coalesce`, `CASE` and `trim`.
A new string that is made from the parameter, or a column that holds it, is a string like any other, whose offset counts, as [the documents](../../docs/sql.md#expressions) say.

**Cost.** None.

**Tests.** `test_local_times_of_drivers.py`.

**The rest.** A string that is made from the parameter now keeps the mark too. A cast of a computed column to `TIMESTAMP` is refused in a statement that has such a parameter. `tests/numeric` has the tests.
