# 98. A unit after `::INTERVAL`, and the pattern of `substring`, are taken for something else

**Fixed.**

`'1 day 02:00'::INTERVAL DAY` kept its hours, and `substring('abcdef' FROM '2' FOR '3')` gave `bcd` where PostgreSQL gives NULL. `nth_value(x, -1)` counted from the end, where PostgreSQL refuses it.

The parser took `DAY` for the column's name. The two strings were read as numbers, though in PostgreSQL they are a pattern and its escape. The count went to DataFusion unchecked.

The first two are now `unsupported`, and the third is `bad_sql`. Nothing that the documents offer is lost.

The cases `interval_cast`, `substring` and `window_call-from_the_end` of `test_sql_against_postgres.py` show it.

**Attacked.** With other units and precisions of intervals and times, and other forms of `substring`. Each was answered as by PostgreSQL, or refused.
A second attack found that only two plain literals were known for a pattern, and not `('2')`, `$$3$$` or a column. Their types now decide (`substring-pattern_*`).
The precision of `INTERVAL (2) '...'` and the unit of `INTERVAL DAY '...'` were dropped, and are now refused (`interval_literal-*`).
