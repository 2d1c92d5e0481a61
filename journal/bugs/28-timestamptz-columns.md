# 28. `TIMESTAMPTZ` columns are shifted the wrong way

**Fixed.**

A column declared `TIMESTAMPTZ` was made a plain `TIMESTAMP`. `ts AT TIME ZONE 'Europe/Oslo'` then converted the other way, so a report by local hour was off by twice the offset.

`CREATE TABLE` and `ADD COLUMN` dropped the zone from the type, and a stored type has no place for it.

Both now refuse the type as `unsupported`. Neither the interface nor the documents list it among those of a column.

DDL that has the type must be edited to say `TIMESTAMP`; values with an offset are still read into that. A table that was made earlier has a `TIMESTAMP` column, as it always had.

`test_a_column_with_a_time_zone_keeps_it_or_is_refused` in `test_sql_against_postgres.py` shows it.

**Attacked.** With a zone that comes from `greatest`, `nullif`, `USING`, a union, a series or the default of `lag`, beside PostgreSQL. All agreed.
