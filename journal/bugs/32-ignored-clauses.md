# 32. Clauses are accepted and ignored

**Fixed.**

`round(avg(x), 2) FILTER (WHERE ...)` dropped its filter, a `JOIN` with no `ON` multiplied every sum, and `percentile_cont(0.1 ORDER BY x DESC)` counted from the bottom. Likewise `OVER` and `DISTINCT`
on a scalar function, `FILTER` on `first_value`, `count(DISTINCT *)` and `IGNORE NULLS`. Found on the way: hints and column types after a table's name, a third argument of `trim`,
a second of `mode`, `ORDER BY 'name'` and `ORDER BY -1`.

The parser reads many dialects, and takes any clause after any function's name. The binder, and DataFusion's, picked out the fields that they knew.

`sql::syntax::clauses` and `sql::syntax::calls` take the parser's structs apart without `..`, and refuse each field that nothing reads. A call may have only the clauses of its kind of function.
A field that a later parser adds will not compile until it has been decided.

Some statements that PostgreSQL refuses, and that happened to be answered as meant, are now refused: `IGNORE NULLS`, `count()`, and `percentile_cont(q ORDER BY x)` going up.

`test_a_clause_is_honoured_or_refused` in `test_sql_against_postgres.py` shows it.

**Attacked.** With some forty further clauses and spellings. None that means anything was ignored. A qualifier in `USING (t.k)` is still accepted, and dropped.
