# 1116. Sound changes were refused as late

**Partly fixed.**

**How it showed.** An independent tester of the promises shortened a retention and sent `PURGE EXPIRED` on one connection, and got `overloaded`. A review of the project's documents noted that changes by curl are refused once.

**Cause.** Their age is guessed.

**Fix.** Purges [name a snapshot](../naming-a-snapshot.md), and are never taken for late. Nor is a drop or a retention that ends in `AS OF`.

**What is left.** A drop, view or retention without a date is still refused once. That is all that guards it against [bug 1009](1009-late-purges.md).

**Tests.** `answers/test_small_unchecked_promises.py`, `late/test_changes_without_a_ticket.py`.
