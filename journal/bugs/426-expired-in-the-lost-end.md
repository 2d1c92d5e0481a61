# 426. After `recover`, rows that had expired in the lost end count as lost

**Partly fixed.**

**How it showed.** Found by the check of promises (`recover-a-column`, seed 7101). A retention of 365 days was made 30, and rows of 100 days ago were deleted. `recover` went back to before that.
Every query that reached those rows then got `range_unavailable`, and status had an unreadable stripe, until they would have expired again in 265 days. That breaks promises 38 and 52. No answer is wrong.

**Cause.** Members delete a stripe by a floor that only the lost end of the log has. A recovery took only longer periods from the peers' notes ([400](400-retention-after-recover.md)).

**Fix.** Every peer notes each table's floor beside its period (`catalog/src/periods.rs`), and a recovery goes on from the furthest, as if the horizon and the floor had moved there in its first entry.
So answers are exact from `retained_from`, old snapshots that saw those rows fail as expired, and the stripes are forgotten as usual. A horizon that no floor had followed is still taken back, since its rows are there.

A wrong floor would delete rows, so a later snapshot's number is not enough: after a restore or another recovery, a note may be of another history, where the table's id meant another table or its retention was shorter.
So the note also says who wrote the entries that led to it, and its floors count only if the last kept entry is surely among those.

**What is left.** The bug is as it was if no voter or arbiter that answers has such a note, on its disk or in its view. Members do not wait for the note before they delete. And a note that was written after a recovery does not count
for a second one that goes back to before the first. The way out is to set the shorter retention again, until `retained_from` has passed those rows.

**Cost.** Rows under the floor whose stripe was not deleted, since it has later rows too, stay expired as well. Every peer writes its note each time a floor moves: daily for a table that keeps 24 days or more, and up to once a second under 24 minutes.
The note grows with the elections, to some 50 KiB at most. The catalog's and the wire's formats changed.

**Tests.** `test_after_recover_expired_rows.py`, whose last test is expected to fail. In the catalog, `a_floor_counts_only_if_its_history_surely_has_the_kept_entry` and `a_floor_from_a_lost_end_outlives_old_snapshots_and_takes_nothing_back`.

**Attacked.** In ten random recoveries no row was hidden that had not expired. A tester found that a floor outlived a time column that was given up, and bound the next one. It is no longer kept then, which has a test.
And if a cluster is put back to copies, one peer that was not can make a `recover` delete expired rows again. The guide says to empty such a peer.
