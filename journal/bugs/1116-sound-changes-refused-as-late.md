# 1116. Sound changes were refused as late

**Fixed.** An independent tester of the promises shortened a retention and sent `PURGE EXPIRED` on one connection, and got `overloaded`. A review of the project's documents noted that changes by curl are refused once.

**Cause.** Their age is guessed.

**The first fix.** Purges [name a snapshot](../naming-a-snapshot.md), and are never taken for late. Nor is a drop or a retention that ends in `AS OF`.
The other refusals were all that guarded a change without a date against [bug 1009](1009-late-purges.md), and seemed to be needed. A retention of 30 days that is sent after one of 90 reaches a peer just as one does that was sent before it, given up and delayed. A peer must refuse both or obey both, and only the refusal costs no rows.

**Fix.** [No request's age is guessed.](../undated-requests.md) A plain drop, a view, and a first or longer retention always work. A shorter retention is always refused without a date, and told which to add.

**Cost.** Until an upgrade from version 3 is finalized, a few such changes still get `overloaded` once.

**Tests.** `late/test_changes_without_a_ticket.py`, `answers/test_small_unchecked_promises.py`.
