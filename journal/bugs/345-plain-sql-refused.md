# 345. `x>-1` and other plain SQL was refused

**Fixed.**

**How it showed.** Found by a tester of the clients. So were a comment straight after an operator, `coalesce(operator, '?')` beside a column `version`, most uses of a column `interval`, and a quantile or a `k` that was a `SMALLINT` or an `INT`.

**Cause.** The tokenizer read on through all the characters of operators. `OPERATOR(+)` was recognised without its `(`. Whatever followed `interval` was taken for its amount. Only a `BIGINT` counted as a whole constant.

**Fix.** A sign or a slash ends an operator, and `interval` is a name unless an amount follows (`sql/src/syntax/dialect.rs`). The `(` is checked, and any width is taken. Two rare forms are still refused: `/*` straight after `|` or `||`, and a column `cube` or `rollup` without quotes in `GROUP BY`.
Those are no bugs: both are `bad_sql` and never another answer, a blank or quotes get round them, and docs/sql.md lists them.

**Cost.** `x%-2` is answered, which PostgreSQL refuses.

**Tests.** `test_plain_sql.py`.
