# 173. The PostgreSQL port wrote far years as ISO 8601 does

**Fixed.**

44 BC was sent as `-0043`, 1 BC as `0000`, and the year 10000 as `+10000`. A driver reads those as other years, or not at all.

The port shared JSON's spelling of a date.

It now writes `0044-03-15 BC` and `10000-01-01`. JSON is as it was. It costs nothing.

Test: `test_the_port_writes_far_years_as_postgresql_does` in `test_sql_against_postgres.py`.
