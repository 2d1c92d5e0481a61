# 1200. An append to a new table was acknowledged by a renamed one

**Fixed.** An independent tester of several cells ran `DROP TABLE t`, `UNDROP TABLE t AS old_t` and `CREATE TABLE t`, and then had eight producers send sequence 1. Four got 200 and were not stored. With other rows, four got `stale_sequence`.

**Cause.** A small append takes its table's id from its peer's view, which may be a second old. The catalog takes no rows that were born before a table came back, but it first answers from that table's producers.

**Fix.** Any verdict that comes from a producer's record counts only once the writer has the view of that verdict, and the table still has the name there. Otherwise the name is looked up again. If the verdict may be that of this commit's own earlier delivery, the client is told that the outcome is unknown. An append of no rows reads the catalog first.
Moving the catalog's own check ahead was rejected: it would wait for version 3, and would refuse the second delivery of a stored commit for good.

**Cost.** A retry, and an append that its producer's record refuses, wait for their peer's view. An append of no rows takes one more read of the catalog.

**Tests.** `producers/test_append_judged_by_a_renamed_table.py`.
