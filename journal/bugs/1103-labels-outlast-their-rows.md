# 1103. Common strings are on every disk, and outlast their rows

**Open.** Found by a review of the project's documents. A subscriber's name was in plain text on all 14 peers after its rows were purged.

**Cause.** A string that is seen some 16 times becomes a label, and labels are part of the table's definition. Nothing records which rows use a label.

**Fix.** One was built (commit f62c1cfb), and undone because it gave wrong values.

Each commit named its labels, and the voters kept each label's latest time. When the floor passed that, the catalog blanked the text, and refused any later commit that used it.
A query that an erasure overtook was asked again, and members and voters wrote their files anew. New labels got salted digests, so that no edition confirmed a guess at a name.
The name left every file, and answers stayed exact under faults and an upgrade. But a tester broke it:

| find | cause |
| --- | --- |
| Acknowledged rows that five voters forgot were restored with empty strings | The erasure came before the alarm, and knew nothing of them |
| So was an acknowledged retry | The salvage took the first attempt, which had the erased label |
| So were rows that were given up twice | An erasure between the recoveries seems to have overwritten the lost end's definition |
| Given-up rows were split over two tables | One peer had a definition from before the erasure |
| A rollup of `who::INT` was abandoned | Its build read purged rows as empty strings |
| A purged table's labels stayed in the voters' logs | Only living tables' erasures were counted |

Guards for the first, second, fourth and fifth passed the tester's cases, but an unacknowledged append still came back with empty strings. A salvage meets rows that the erasing history never counted, so it cannot judge by times.
Left to try: have each piece name the labels that it uses, and count rows as undecodable if no definition has them all.

Two other ways were rejected. With leases on labels every peer would renew every label, and a horizon stops at the last row, short of a lease's end.
If only labels that no stripe may have were erased, one stripe with an undated row would keep all later ones.

An independent reviewer named a safer default, which was not built: admit no new labels to a table that has a retention. It would not help labels from before the retention was set, and its cost in space and speed was not measured.

**What is left.** A string that is common in a column is on every peer's disk until its table is purged, even after its rows have expired. **Meanwhile.** Store a keyed hash of a personal name, and not the name.

**Tests.** `test_a_name_leaves_the_disks_once_its_rows_are_purged` in `theft/test_admitted_leaks.py`.
