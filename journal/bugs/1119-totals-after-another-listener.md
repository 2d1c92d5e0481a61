# 1119. Totals were given up if a listener was added

**Fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** With a listener put before theirs, 2,000 of 3,000 bytes were stored. And flows were dropped for an hour after their exporter had restarted without its rate.

**Cause.** The files went by table and address, and the producer by the place in the list. The wait for a rate was fixed.

**Fix.** A listener keeps the producer that its saved totals name. Naming producers as the files are was rejected, since the upgrade would have given up all totals.
After a restart a rate is now awaited for three of its former periods, and for 11 minutes at least. Some wait must stay, or [bug 1051](1051-restart-on-the-same-port.md) would become 1052. `no_rate` now raises a warning, since `default_sampling` ends the wait.

**Cost.** A rate that came less often than every 20 minutes is awaited for longer than before.

**Tests.** `tests/listeners/test_another_listener_is_added.py`, and `test_the_reports_outlast_a_listener_that_is_added_in_front`. No rate is [awaited](../flows-counted-once.md) any more.
