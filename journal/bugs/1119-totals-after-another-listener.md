# 1119. Totals were given up if a listener was added

**Partly fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** With a listener put before theirs, 2,000 of 3,000 bytes were stored.

**Cause.** The files went by table and address, and the producer by the place in the list.

**Fix.** A listener keeps the producer that its saved totals name. Naming producers as the files are was rejected, since the upgrade would have given up all totals. Flows are still dropped, and counted, for up to an hour after an exporter restarts without its rate.

**Cost.** None known.

**Tests.** `tests/listeners/test_totals_after_another_listener_is_added.py`.
