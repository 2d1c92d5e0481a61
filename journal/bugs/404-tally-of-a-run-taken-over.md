# 404. A load that was taken over tells a false count

**Fixed.**

**How it showed.** Found by a tester of the clients. A run that `--resume` had stopped said "The first 200 rows are stored, and no others", while 700 were. That breaks promise 71.

**Cause.** It told its own count as that of the load.

**Fix.** It tells no count then, and says why. A run that stops at a bad row also asks first whether it is still the last.

**Cost.** One more commit at the end of a load.

**Tests.** `test_a_run_that_was_taken_over_tells_no_tally` in `test_resume_with_more_rows.py`.

**Attacked.** It still told its count when it was interrupted, or when its input ended. It now asks then too, which costs every load one more commit. After an interruption it waits 3 s at most for that, and with no answer tells its own count.
