"""A seeded fuzzer of everything above the aggregate, against a real PostgreSQL."""
