# 1057. Late requests and retries stored rows twice, or in the next table of their name

**Limit.** No copy of an append that a dropped table took from a producer enters a later table. Reviews of the project's documents and of its journal showed three ways. A retry was stored again after its look-up table was replaced. A late order to forget producers forgot a newer one. A late copy of an append that was not its producer's last went into the next table of the name.

**Cause.** A replacement left the producers with the old version. The order had no date. Only a producer's last append to a dropped table was noted.

**The first fixes.** From version 3, a replacement hands the producers on, and an append under any sequence below the dropped table's last is refused once. The order to forget [must name a snapshot](../naming-a-snapshot.md), and spares producers that have appended since.
A tester broke the first form of handing on. It let the draft's record win, so a sequence and a generation could fall, and it took from a version the producers that had filled it.
An append cannot be undone, so a connection's first now counts as of any age, where it counted as a minute old.
Replies to queries and appends no longer date a connection, since a proxy's connections carry those of other clients all the time. Only a statement that changes something does.
A tester showed that a producer whose sequences have gaps was then refused once for every append of a refill. So an append does date its own producer's next one on that connection.
Counting every append as of any age was built and run too. It gave `overloaded` to a client that sent `CREATE TABLE` and the rows over one connection, which the manual says is never refused. So it was taken out.
Only the 19,000 most recent producers of dropped tables are noted.
The rest was thought to have no fix. A job that drops its table, makes it again and sends the same file under the same producer is plain use, and repeats what got `overloaded`. A second late copy is, byte for byte, that job's request.
Refusing both for good would stop the job, and giving both the first reply would lose its rows. Without a producer, the first copy is already such a request.

**Fix.** From version 4 [that job is refused](../undated-requests.md), and told to send `table_id`, a later sequence or another producer. Each producer's highest sequence outlives its table under the name, and is never trimmed.

**What no design ends.** An append without `table_id` that has no producer, or a sequence that no dropped table of the name had reached, has the bytes of a live one for the new table. The interface says to store the live one. The safest default is to store it, which destroys nothing.

A tester tried to refute that with the digests of a dropped table's appends. They miss an append that never reached the old table, and would refuse a job that sends one file every night. The rows' times tell nothing either, since an archive may be loaded again.
One guess was left, that a sender gives up after 3 s. It only refused slow live appends to a table that had been made again, and is gone. A sender that has hung up still has its append kept out.

**Cost.** A job that remakes its table and counts from 1 must change. A purge no longer frees the room of a table's producers; `forget-producers` does.

**Tests.** `late/test_late_requests_that_pass.py`, `late/test_the_same_rows_in_the_next_table.py`, `lookups/test_changes_beside_a_replacement.py`, `producers/test_producers_across_a_replacement.py`, and the simulation's `outlasts-late-copies`.
