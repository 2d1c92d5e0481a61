# 2400. Counts for a companion are stored twice if two copies of a disk have each kept them

**Fixed.** It was found by reading, and then reproduced. It needs a table that has [a companion](../../docs/listeners.md#the-companion-table), and a batch that waits in the spool on two copies of a disk.
On one copy the peer has tried to append the batch, and on the other it has not yet. The peer then runs on the second, and afterwards on the first. The batch's rows are stored once, but its counts were in the companion twice.

**Cause.** Counts were [taken out of a batch and kept](2285-counts-between-a-commit-and-a-crash.md) at its first attempt, under names of the run that makes that attempt. So each copy kept its own.
A run that found the batch stored could not tell whether the attempt which did that was its own disk's.

**Fix.** Counts belong to one attempt, and are sent only if that very attempt was committed. Each process appends under a number of its own, so the producer's note tells that for good.
A process that sends the batch again keeps counts of its own, or stores them in the table if that has its columns by then. So counts now also wait while their table is missing.
These were weighed by reasoning, and not built.

| option | |
| --- | --- |
| Drop the counts of a batch that is found stored | A plain crash between the commit and the file's deletion then loses them |
| Name the counts after their records | A copy that lacks one batch's counts would move the producer past them. And the other copy may have stored them in the table itself, if that has got its columns |
| Keep a batch's file until its counts are stored, and make them from it | The note would have to say from which record on the table had its columns |

**Tests.** `test_counts_that_two_copies_of_a_disk_have_kept_are_stored_once`, and the model in `collector::spool::backlog`, in which every attempt keeps counts.
