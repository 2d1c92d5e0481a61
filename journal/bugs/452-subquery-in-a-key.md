# 452. A key of `ROLLUP` that holds a subquery is not NULL in the total

**Fixed.**

**How it showed.** Found by a tester of the fix of [450](450-case-passes-for-its-first-result.md). With `1 + (SELECT max(k) FROM t)` written both in the select list and in `ROLLUP`, the total had that value, and not NULL. That breaks promise 14.

**Cause.** Each copy of the subquery is bound apart, so the output is not seen to be the key.

**Fix.** A subquery that is written out in a key of grouping sets gets `unsupported` (`sql/src/bind/group.rs`).

**Cost.** Such a key must be given by its place or its name. That refuses some statements that were answered rightly, since their select list had no copy of the key.

**Tests.** `test_subqueries_as_keys.py`.
