# 230. The system tables listed the newest tables at any snapshot

**Fixed.**

**How it showed.** Found by the check of promises, which first listed it only as a limit. The same query of `information_schema` or `pg_catalog` at the same snapshot gave another answer after any DDL. So did `to_regclass`
and `pg_get_viewdef`. That breaks promise 18.

**Cause.** The fix of [bug 21](21-names-at-old-snapshots.md) left them out. Drivers read them in pinned sessions too, so they could not just be refused, and nothing was kept of a dropped table.

**Fix.** They list the tables, columns and views that the snapshot had (`catalog::dates`). For that the catalog keeps the definitions of dropped tables and of the views that read them, and notes when each view was made.
A new view may still be read at an older snapshot, but is not listed there.

What is kept has a bound. A snapshot from before the end of anything that has been forgotten gets `unknown_table` if it lists tables, and never a shorter list. That refusal belongs to what is left of bug 21.
Types and settings are answered at any snapshot.

**Cost.** Every peer keeps up to 1 MiB more. A `REPEATABLE READ` transaction does not list a table that it has made after its first query, which it could not read either. The catalog's state and its feed have new fields.

**Tests.** `test_the_system_tables_list_what_each_snapshot_had` and the next in `test_old_snapshots_and_ddl.py`, and `a_snapshot_is_listed_only_while_all_that_it_had_is_kept`.
