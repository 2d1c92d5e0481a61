# 3073. Parameters that PostgreSQL takes are refused, and so is fastparquet's empty file

**Partly fixed.** Independent testers of the clients, of other projects' reports and of the manual found these.

**Fixed: parameters.** `ts BETWEEN $1 AND $1 + INTERVAL '1 day'` failed, since the sum was typed before the first comparison. In `now() + $1` the parameter was text.
Both follow [PostgreSQL's rules](../types-of-parameters.md) now. `<<= ANY`, and the row of `pg_type` that JDBC needs for an interval, had been added since the report.

**Open: a Parquet file without rows from fastparquet** ends a load as "not a plain Parquet file". Nothing is stored wrongly, and the other files load without it.
Its empty list of row groups names no kind of element, which parquet 59.3.3 refuses. arrow-rs has mended that since, so the fix is to upgrade it together with DataFusion. That was not tried.

**Tests.** `tests/clients/test_types_of_parameters.py`, `tests/answers/test_lists_of_networks.py`, and `tests/files/test_empty_parquet_file.py` for what is open.
