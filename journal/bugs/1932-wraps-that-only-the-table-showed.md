# 1932. A flow lacked the wraps that only its table's rows showed

**Fixed.** A flow of 9,000,000,000 bytes counted as 410,065,408, with no sign, though the table had all its reports. It was filed as part of [a limit](1930-a-wrap-that-no-report-shows.md), which it is not.

**Cause.** A listener went only by the reports that it remembered. It lacked those that another listener had heard, those on a disk that was emptied, and those that a crash had kept from its file after their rows were appended.

**Fix.** At first, a listener that might lack reports asked its table, and left the counts out if the rows showed a further wrap. That missed the cases of [bug 1931](1931-reports-that-a-listener-does-not-find.md), whose fix has replaced it.
See [the decision](../totals-that-wrap.md#reports-that-the-listener-lacks).

**Tests.** `tests/listeners/test_wraps_that_only_the_table_shows.py`.
