# 426. After `recover`, rows that had expired in the lost end count as lost

**Fixed.**

**How it showed.** Found by the check of promises (`recover-a-column`, seed 7101). A retention of 365 days was made 30, and rows of 100 days ago were deleted. `recover` went back to before that.
Every query that reached those rows then got `range_unavailable`, and status had an unreadable stripe, until they would have expired again in 265 days. That breaks promises 38 and 52. No answer is wrong.

**Cause.** Members delete a stripe by a floor that only the lost end of the log has. A recovery took only longer periods from the peers' notes ([400](400-retention-after-recover.md)).

**Fix.** Every peer notes each table's floor (`catalog/src/recovery/note.rs`), and a recovery goes on from the furthest, as if the horizon and the floor had moved there in its first entry.
So answers are exact from `retained_from`, old snapshots that saw those rows fail as expired, and the stripes are forgotten as usual. A horizon that no floor had followed is still taken back, since its rows are there.

A wrong floor would delete rows, so a later snapshot's number is not enough: after a restore or another recovery, a note may be of another history, where the table's id meant another table or its retention was shorter.
So the note also says who wrote the entries that led to it, and its floors count only if the last kept entry is surely among those.

At first the note was in `catalog/`, only voters and arbiters were asked, and members did not wait for it. So the bug stayed if those peers had lost their catalogs and kept their fragments.
The note now lies beside the fragments, a member syncs it before it deletes, and every peer that the recovery reaches is asked. So a disk that lacks the rows has the reason.
A note from after one recovery also counts for a second that goes back further, if both kept entries have one writer.

**Limits.** Every peer that heard of the floor must have lost its disk or be off for the bug to show again, or two recoveries must go back past an election. No row is lost then that had not been purged.
Setting the shorter retention again and purging ends the errors.

**Cost.** Rows under the floor whose stripe was not deleted, since it has later rows too, stay expired as well. Every peer writes its note each time a floor moves: daily for a table that keeps 24 days or more, and up to once a second under 24 minutes.
The note grows with the elections, to some 50 KiB at most. The catalog's and the wire's formats changed.

**Tests.** `test_after_recover_expired_rows.py`. Its last test used to delete every note by name, which no design survives. It now deletes every `catalog/`. In the catalog, `a_floor_counts_only_if_its_history_surely_has_the_kept_entry` and `a_floor_from_a_lost_end_outlives_old_snapshots_and_takes_nothing_back`.

**Attacked.** In ten random recoveries no row was hidden that had not expired. A tester found that a floor outlived a time column that was given up, and bound the next one. It is no longer kept then, which has a test.
And if a cluster is put back to copies, one peer that was not can make a `recover` delete expired rows again. The guide says to empty such a peer.
