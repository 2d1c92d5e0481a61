# 1654. For a day after the alarm, each blackout added its unanswered appends to the given-up rows

**Partly fixed.** An independent tester of the operator's tools ended an alarm for lost commits, and then killed all peers three times under load. That left 21 more given-up rows, whose retries were in the live table.

**Cause.** The alarm's search is told of every withheld piece, since a forgotten one may seem younger than the alarm. Each start withholds its loose pieces, and the search stays open for the trash's period. The fix of [bug 1600](1600-a-failed-append-given-up.md) covered only a `recover`.

**Fix.** Once the alarm has been ended, and the cell has reported that nothing is left, members list no piece that is younger than the alarm. They keep such pieces for as long as before, so a new alarm's search still finds them.
While the alarm lasts, a second loss opens no new search, and its pieces look just like those of a plain blackout. So they are still taken. Nothing was built to tell them apart.

**Cost.** None.

**What is left.** If a blackout comes while the alarm for lost commits lasts, or while its search has a count above 0, the appends that it cuts short join the given-up rows, though their retries are in the table. **Meanwhile.** Deal with the alarm and run `RESUME EXPIRY` soon. Compare the two tables before you count them together.

**Tests.** `test_a_later_blackout_adds_no_given_up_rows` in `recovery/test_salvage_after_the_alarm.py`, whose second case shows what is left.
