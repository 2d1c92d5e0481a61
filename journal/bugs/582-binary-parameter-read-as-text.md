# 582. A binary parameter without a declared type was read as text

**Fixed.**

**How it showed.** For `$1::int4`, 443 was refused and 825373492 became 1234.

**Cause.** The type was found only if the client described the statement first.

**Fix.** `Bind` finds the type in the same way. That plans such a statement once more each time. The port's smaller differences from PostgreSQL, in savepoints, settings and rare messages, were mended with it.

**Tests.** `tests/protocol/test_postgres_protocol_docs.py`, which runs each test on PostgreSQL too.
