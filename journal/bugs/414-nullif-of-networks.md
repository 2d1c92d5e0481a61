# 414. `nullif` of two networks was a network

**Fixed.**

**How it showed.** Found by the fuzzer of scalars, once `extract` was also given times, which changed its draws. `nullif(cidr '10.1.2.3', NULL::CIDR)` was `10.1.2.3/32`, and is `10.1.2.3` in PostgreSQL.

**Cause.** PostgreSQL compares networks as `INET`, and `nullif` gives its first argument as it was compared. Here it stayed a `CIDR`.

**Fix.** It is cast to `INET` (`sql/src/typing/rules.rs`).

**Cost.** None.

**Tests.** `test_plain_sql.py`, `test_scalars.py`.
