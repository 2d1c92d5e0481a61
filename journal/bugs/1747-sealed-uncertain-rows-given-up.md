# 1747. A second recovery called sealed uncertain rows given up

**Fixed.** A recovery went back to before an earlier search's report. It found that search's stripe of uncertain rows, and put it among the given-up rows, although its appends were never committed.

**Cause.** Only the [receipts](../receipts.md) of its appends said what the stripe was, and only the members' lists of spent pieces said which appends it had. Both go a few minutes after the pieces have left the logs.

**Fix.** Each member also notes a receipt for the stripe itself, and keeps it for as long as the catalog lists the stripe.

**Tests.** `test_uncertain_rows_stay_apart_when_a_second_recovery_gives_up_the_first_search[only_fragments_left]` in `recovery/test_uncertain_rows.py`. It removes the logs and the lists, and does not wait for receipts to be merged.
