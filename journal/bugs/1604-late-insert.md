# 1604. An `INSERT` that was over a minute late went into the next table of its name

**Fixed.** An independent tester who recorded clients under faults found it by reading the fix of [bug 1057](1057-late-requests-store-rows-twice.md), and showed it on real processes.

**Cause.** Appends and `INSERT` each worked out a request's age, and only appends had been mended.

**Fix.** Both ask `Sent::date_of_rows`. What is left of 1057 holds for both.

**Cost.** A producer that begins again in the next table of a name sends its first `INSERT` twice, if that is the first request on an HTTP connection and has no ticket.

**Tests.** `test_so_does_an_insert_that_was_held_up_for_over_a_minute` in `late/test_late_requests_that_pass.py`.
