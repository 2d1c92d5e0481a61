# 172. More text that was read otherwise than by PostgreSQL

**Fixed.**

| what was wrong | the cause | now |
| --- | --- | --- |
| A string that went on in the next line lost its rest, and so did `'a' 'b'` | The parser took the second string for a column's name | The first is joined, and the second is `bad_sql` |
| `(SELECT -x AS x ...) ORDER BY x + 0` sorted by the output | The parentheses hid the select from its order | The order is moved inside them |
| `SELECT CASE ... ELSE x END ... ORDER BY x` sorted by the input | The column was always called `case` | It has the name of its `ELSE`, if that has one |
| `x::VARCHAR ARRAY` was `x` | The last word was taken for a name | `bad_sql` |
| Grouping sets of `x` and `+x`, or of `x` and a cast to its own type, had NULL in other places | Keys are told apart by their plans, which have no `+` and keep the cast | `unsupported` |
| `AT TIME ZONE 'HST'` was half an hour off before 1947 | The zone of that name was taken, and not the abbreviation | It is among the abbreviations |

Some columns of answers have other names than before, which are PostgreSQL's.

The cases `string-*`, `order-*`, `cast-*`, `twin_keys-*` and `zone-*` of `test_sql_against_postgres.py` show them.

**Attacked.** With some 60 statements beside PostgreSQL. These mends held. The escapes of strings were wrong too: see [bug 175](175-escapes.md).
But joining strings copied all tokens while no room was reserved. Eight statements of 130,000 values then took their root past 256 MiB in 5 of 28 tries, and
`test_statements_that_each_fit_keep_their_root_within_its_memory_together[values]` failed now and then. It is now done in place, and the most in 84 tries was 221 MiB.
