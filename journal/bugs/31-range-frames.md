# 31. `RANGE` frames take the wrong rows

**Fixed.**

Over dates, a distance was cut to whole days, and `6 PRECEDING` meant six months. Where a key and a distance overflowed the key's type, the frame took in the rows whose key is NULL.

The frame went to DataFusion unchecked, which casts a distance to whatever suits the key, and adds it in the key's own type.

`sql::bind::frame` widens the key first: a date to a timestamp, and an integer or a decimal to 38 digits. It refuses a distance whose type does not suit the key. It writes
an interval as months, days and less than a day, so that `'60 hours' PRECEDING AND '1 day' PRECEDING` is taken too.

Refused as `unsupported` are an interval that is negative or over 10,000 years, a distance that needs over 37 digits, and a frame that may start after its end. Frames over integers compare wider numbers; the time was not measured.

The `range_*` cases of `test_sql_against_postgres.py` show it. The fuzzer in `tests/relational` now writes hours over dates, and distances that overflow.

**Attacked.** With some forty frames beside PostgreSQL: months at their ends, inherited windows, decimals, doubles, NaN and NULL keys. None took other rows.
