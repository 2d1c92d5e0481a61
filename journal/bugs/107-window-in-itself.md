# 107. A window that names itself ends the peer

**Fixed.**

`SELECT rank() OVER w FROM ... WINDOW w AS (ORDER BY rank() OVER w)` took all the memory or stack that its root could get. A read token was enough.

The binder writes a named window into each call that names it, and then goes on into what it has written, where it met the call again.

A `WINDOW` clause may no longer hold a window function, as in PostgreSQL. That also refuses one inside a subquery there, which PostgreSQL allows.

Test: the cases "window in itself" of `test_hostile_statements.py::test_one_statement_keeps_its_root_within_its_memory`.

**Attacked.** Windows that name themselves or each other, directly, through a subquery, an alias or a frame. Each was refused.
