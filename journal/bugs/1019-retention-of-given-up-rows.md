# 1019. A retention did not know of given-up rows

**Fixed.** An independent tester of the tools for operators saw an old snapshot change its answer, and a full disk purge a slip.

Only a commit noted the times of its rows, so a horizon seemed to pass none. A salvage now notes the span of each stripe. Tables that version 2 salvaged have no such note.

**Test.** `tests/recovery/test_retention_of_given_up_rows.py`.
