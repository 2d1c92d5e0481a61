# 305. `SET LOCAL` and `SET TRANSACTION SNAPSHOT` did nothing outside a transaction, without a word

**Fixed.**

**How it showed.** Found by a tester of the clients. In autocommit both succeeded, and the next query read the latest snapshot and not the one that was meant.

**Cause.** Such a setting ends with its statement there, as in PostgreSQL. But PostgreSQL warns of that.

**Fix.** So does the port now, at no cost.

**Tests.** `test_a_pin_that_ends_with_its_statement_is_warned_of` in `test_postgres_transactions.py`.

**Attacked.** In twelve statements, only settings that ended unused got the warning.
