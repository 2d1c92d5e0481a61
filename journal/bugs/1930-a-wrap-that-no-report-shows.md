# 1930. A wrap that no report shows

**Limit.** It is what remains of [bug 1709](1709-a-total-of-four-bytes-wraps.md). `bytes` lacks 4 GiB for each such wrap.

**The argument.** In each row, the cluster as a whole gets the same bytes in both situations. It counts the smaller flow. A NULL would take the counts of every flow of over 65,000 packets, and of every flow without a count of packets.

| what the cluster gets | one situation | the other |
| --- | --- | --- |
| One final record of 9,000,000 packets and 410,065,408 bytes | 9 GB in packets of 1,000 bytes. No earlier report was sent, or none reached any listener | 410 MB in packets of 46 bytes |
| Two reports that are 1 GB and 6,000,000 packets apart | 5.3 GB in packets of 882 bytes | 1 GB in packets of 167 bytes |
| Reports of the same addresses and ports, each with another start | One flow, whose exporter moves the start and keeps the total | Several flows |
| A firewall's updates that never fall and add up to under 4 GiB, and a teardown that is no less than the last of them | The updates are deltas, and the connection passed 4 GiB after them | The updates are totals, and the teardown is the whole |

A gap in the sequence numbers shows that a datagram is missing, but not that it had a report of this flow, nor what that said.

Reports that reached another listener, or this one before a crash, are no part of this limit if their rows were stored: see [1931](1931-reports-that-a-listener-does-not-find.md).

**A report whose row is not in the table.** Its row was refused, dropped from a full queue, lost in a crash, deleted, or has expired. Here the two situations *sent* different bytes, so this is a lost record, and no likeness of inputs.
A total of 3 GB before the last record, or a total of 0.3 GB, leave the same table once that row is gone, though the listener that heard it may still remember. The first three losses are counted where they happen, and the operator has asked for the others.
The sum is the least that agrees with every row that the table has. A delta in that row would be gone too, and the wraps that expiry takes were all carried before the oldest report that is left.
Two things keep such a report's wraps. Its listener adds them if it hears the last record. And each later row from that listener has the total with all wraps so far, though not a sum of a firewall's updates.
So a wrap is lost only if the last record goes to another listener, and the rows that showed it are all gone by then. With expiry, that takes a flow that is older than its table's retention.
A NULL for all such flows would also take the counts of those that one listener has heard in full, since it cannot know that it has.

**An exporter that sends one flow's reports from two addresses,** or under two source ids, sends what two exporters would that each see the flow.

**A firewall that is not declared.** It has no count of packets, and sends updates of 1, 2 and 3 GB and a teardown of 3.5 GB. If its updates are totals, the connection carried 3.5 GB. If they are deltas, it carried 7.8 GB.
The updates add up past 4 GiB, so the listener knows that it cannot tell, and stores no counts. With packets the two differ, since deltas cannot add up to more packets than the teardown has, and the 3.5 GB count.

**The other way round.** An exporter whose totals begin anew at each report, under the same start, sends what a flow that wraps sends, unless its packets fall too or are too few. So does a firewall whose teardown has only a delta, or whose updates have totals that wrap.
The listener goes by the standard, and would count too much. The manual has always asked to declare the `counts` of such exporters, and then nothing is added.

**What to do.** Have the exporter send deltas or eight bytes. Or have it report often enough that no flow carries 4 GiB between two.

**Tests.** `test_a_wrap_that_no_report_shows_is_a_limit`, `test_a_firewall_with_totals_in_its_updates`, and `test_the_manuals_query_finds_the_wraps_of_a_total`.
