# 3073. Parameters that PostgreSQL takes are refused, and so is fastparquet's empty file

**Fixed.** Independent testers of the clients, of other projects' reports and of the manual found these.

**Parameters.** `ts BETWEEN $1 AND $1 + INTERVAL '1 day'` failed, since the sum was typed before the first comparison. In `now() + $1` the parameter was text.
Both follow [PostgreSQL's rules](../types-of-parameters.md) now. `<<= ANY`, and the row of `pg_type` that JDBC needs for an interval, had been added since the report.

**The empty file** is [3282](3282-fastparquets-empty-file.md).

**Tests.** `tests/clients/test_types_of_parameters.py` and `tests/answers/test_lists_of_networks.py`.
