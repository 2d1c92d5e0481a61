# 1845. SQLAlchemy could not reflect a table through pg8000

**Fixed.** It failed with "'pg_catalog.pg_constraint' is not an integer".

**Cause.** pg8000 describes a statement before it sends the values. In `CAST($1 AS REGCLASS)` the parameter was then no name, and so was taken for a table's number.

**Fix.** It is described as text. So is the name in `current_setting($1)`, which failed next, and in `to_regclass($1)`.

**Cost.** To get a table's name from its number, such a driver must write `$1::OID::REGCLASS`.

**Tests.** `tests/clients/test_a_described_name_of_a_table.py`.
