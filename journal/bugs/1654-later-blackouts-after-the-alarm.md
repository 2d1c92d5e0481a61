# 1654. For a day after the alarm, each blackout added its unanswered appends to the given-up rows

**Fixed.** An independent tester of the operator's tools ended an alarm for lost commits, and then killed all peers three times under load. That left 21 more given-up rows, whose retries were in the live table.

**Cause.** The alarm's search is told of every withheld piece, since a forgotten one may seem younger than the alarm. Each start withholds its loose pieces, and the search stays open for the trash's period. The fix of [bug 1600](1600-a-failed-append-given-up.md) covered only a `recover`.

**Tried and undone.** Members listed no piece that is younger than the alarm, once it had been ended and the cell had reported that nothing was left. That passed this bug's test.
But a second loss during the alarm opens no new search, so that report could be from before it. An independent tester of the fix ran `RESUME EXPIRY` at once after such a loss, and its 20 acknowledged rows never reached the trash. That is worse than rows that come twice.

**Fix.** From version 4 a piece is given up only with a [receipt](../receipts.md) of its commit. Those that a later blackout cuts short have none, and are kept apart as uncertain.

**Tests.** `test_a_later_blackout_adds_no_given_up_rows` in `recovery/test_salvage_after_the_alarm.py`. The test before it guards against the fix that was undone.
