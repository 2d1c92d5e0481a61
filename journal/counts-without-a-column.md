# Counts without a column wait on disk, and go to a companion table

This spool has since become a lane of [the listeners' spool](spool.md), which writes the counts after their rows are committed.

**The problem.** While a binary of version 3 leads the catalog, a new listener cannot have the `reported_` columns added, and it dropped the counts of totals and of firewalls' connections ([1707](bugs/1707-totals-under-an-old-leader.md)).
That can last for days. `test_no_total_is_lost` showed it with real peers of version 3.

**A wrong guess.** The first plan was a second table that the listener creates at once. But version 3 takes `CreateTable` and `BeginTable` only from an administrator, as it does `AddColumn`. A peer may only append to the tables that exist.

These were weighed by reasoning, and only the last was built.

| option | |
| --- | --- |
| Have a new binary take the lead | It needs a voter with the new binary. Of 9,000 peers 13 vote, and they may be upgraded last |
| Write the counts into a column that exists, such as `next_hop` | That column is wrong for good, and an operator's own table may lack it |
| Store a total in `bytes`, beside a second row that takes it back | Sums stay right, but counts, maxima and averages do not |
| Keep the whole records on disk, and append them to their table later | One table, and no new right for peers. But the rows are unseen for days, with the deltas of those that only lack a place for outgoing counts. A dead disk, or going back to version 3 for good, loses whole rows |
| Store the row now, and a second row with its counts later | Each such flow has two rows |
| **Store the row now, keep its counts on disk, and append those to a companion later** | Chosen. The table gets exactly the rows that it got before, so no fault of the spool can lose one |

**Once each.** A file is one append, and its name is its producer and sequence. The producer is drawn at random for each run of the peer, so neither a clock nor an old disk can make a new file look like a stored one.
The counts are taken out of the batch before it is sent, so a column that comes between two attempts does not get them too.

**The costs.**

- 85 bytes of disk for each record: 100,000 totals at 4,700 a second took 12 files, with none lost. At a switch's 13 records a second that is about 120 MB a day, with each batch's names of columns.
- Waiting counts are on one disk. Peers of version 3 store nothing for another peer but rows, so there is nowhere to copy them.
- Any peer may now have one more table made for each table of flows. The leader defines it.
- A companion has no retention. A peer that could set one could make rows expire. So status [names one that outlives its table's rows](bugs/2102-a-companion-outlived-its-table-unnoticed.md).
- The spool is a new file that is written before version 4 is final. That is safe, since version 3 never looks into its directory.
