# 262. A driver's local time is shifted by its machine's offset

**Fixed.**

**How it showed.** Found by a tester of the clients, with JDBC and node-postgres on a machine in Oslo. `ts >= ?` with 09:15 took in the rows from 08:15 on, and a time that had been read and was given back
found the row of an hour before. JDBC's `setDate` was refused in every zone. That breaks promises 14 and 76.

**Cause.** These drivers write their machine's offset after every local time, and PostgreSQL ignores it for a `TIMESTAMP`. Here a parameter became a string, in which an offset counts.

**Fix.** A parameter whose type is `TIMESTAMP` loses its offset. One without a type that has an offset is first given the type that its place calls for (`sql/src/planner.rs`), so for a `TIMESTAMPTZ` the offset still counts.
A date may be followed by an offset.

**Cost.** Such a statement is bound twice. A client that sent an instant as a string without a type, and compared it with a column, now gets PostgreSQL's reading: it must write `$1::timestamptz`. Strings in a statement's text are as they were.

**Tests.** `test_local_times_of_drivers.py`, beside a real PostgreSQL.
