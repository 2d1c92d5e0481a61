"""A seeded fuzzer of schemas, data and queries, with DuckDB as the oracle. See `python -m fuzzer --help`."""
