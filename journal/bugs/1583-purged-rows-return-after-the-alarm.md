# 1583. Purged rows return to the trash after the alarm for lost commits

**Fixed.** An independent tester of the operator's tools found it. All voters remembered the purge, and five forgot a later commit.

**Cause.** Dead pieces stay in the members' logs for a while. Since [bug 1404](1404-forgotten-rows-that-a-search-missed.md), a search takes them if the catalog lacks their stripe, and it lacks a purged one too.

**First fix.** A member that sees the catalog delete a stripe lists its pieces as disowned, if their list has that stripe's very name (`Store::note_deleted`). One member's list is enough.
Nothing is inferred from a stripe's absence, so without such a list the rows are still taken.

**Cost.** One more small file, with its syncs, for each stripe that is deleted while its list of spent pieces is kept.

**The end of it.** That needed a member to see the purge. From version 4 each piece's [receipt](../receipts.md) names the entry that committed it. If the catalog has that entry, it has not forgotten the rows, and the search leaves them.
A sealed file may outlast its receipts. But stripes' ids now [leap at each blackout](../clearance.md), so the catalog knows which ids it gave out itself, and seeks no file with one of those.

**Tests.** `test_purged_rows_stay_purged` and the test after it, in `recovery/test_salvage_after_the_alarm.py`.
