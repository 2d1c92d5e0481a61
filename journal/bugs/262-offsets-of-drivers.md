# 262. A driver's local time is shifted by its machine's offset

**Fixed.**

**How it showed.** Found by a tester of the clients, with JDBC and node-postgres on a machine in Oslo. `ts >= ?` with 09:15 took in the rows from 08:15 on, and a time that had been read and was given back
found the row of an hour before. JDBC's `setDate` was refused in every zone. That breaks promises 14 and 76.

**Cause.** These drivers write their machine's offset after every local time, and PostgreSQL ignores it for a `TIMESTAMP`. Here a parameter became a string, in which an offset counts.

**Fix.** A parameter whose type is `TIMESTAMP` loses its offset. One without a type that has an offset is marked, and loses it where it is cast to a `TIMESTAMP` (`sql/src/typing/fold.rs`), so for a `TIMESTAMPTZ` the offset still counts.
A date may be followed by an offset.

**Cost.** A client that sent an instant as a string without a type, and compared it with a column, now gets PostgreSQL's reading: it must write `$1::timestamptz`. Strings in a statement's text are as they were, unless one is the same as such a parameter.

**Tests.** `test_local_times_of_drivers.py`, beside a real PostgreSQL.

**Attacked.** In some 70 places, beside PostgreSQL. The first fix went by the types that a statement is described with. Those were wrong beside `now()`, which shifted four forms that had been right, and missing in seven others.
All are in the test now.

In its second form, 91 statements under three types of parameter showed that `date_bin`, `age` and `nullif` read the string by themselves. They are in the test too.

Thirty-six more expressions then differed only where one of the two refuses them.
