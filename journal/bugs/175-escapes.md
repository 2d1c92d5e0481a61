# 175. Some escapes were read otherwise than by PostgreSQL

**Fixed.**

`E'\v'` was the letter v, and not a vertical tab. The name `U&"\0041"` was read as `u & "\0041"`. `E'\u+041'` and `U&'\0000'` were answered, though they are mistakes.
Bytes such as `E'\xc3\xa9'` and surrogate pairs were called unterminated or invalid.

The tokenizer reads the escapes by its own rules, and its tokens no longer show them.

`sql::syntax::escapes` now looks at the text first. `\v` is a vertical tab, the mistakes are `bad_sql`, and the rest are `unsupported`.

It costs one more pass over each statement.

The cases `escape-*` of `test_sql_against_postgres.py` show it.

Beside them, 5,000 random strings of escapes were answered as by PostgreSQL, or refused by both.
