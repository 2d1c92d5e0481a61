# 1521. `shardcount sql` refuses a script that begins with a byte order mark

**Fixed.** An independent tester of clients got `bad_sql` for such a script, with a message in which the mark could not be seen.

**Cause.** The mark was sent as a part of the first word.

**Fix.** `script::trimmed_statements` drops it at the start of a script, and nowhere else.

**Cost.** None.

**Test.** `tests/clients/test_script_from_windows.py`.
