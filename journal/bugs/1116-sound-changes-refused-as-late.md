# 1116. Sound changes were refused as late

**Partly fixed.** An independent tester of the promises shortened a retention and sent `PURGE EXPIRED` on one connection, and got `overloaded`. A review of the project's documents noted that changes by curl are refused once.

**Cause.** Their age is guessed.

**Fix.** Purges [name a snapshot](../naming-a-snapshot.md), and are never taken for late. Nor is a drop or a retention that ends in `AS OF`.
The other refusals are all that guards a change without a date against [bug 1009](1009-late-purges.md). They cannot go. A retention of 30 days that is sent after one of 90 reaches a peer just as one does that was sent before it, given up and delayed. A peer must refuse both or obey both, and only the refusal costs no rows.
The suite shows it: this bug's test, and the case `retention` of `late/test_changes_without_a_ticket.py`, both send a long retention and then a short one on new connections, and ask for opposite replies.
Deleting the guess was weighed. It is needless for purges, and gone there. For the rest it would let every late request through, and not just a second copy. The interface allows `overloaded`.

**What is left.** A sound drop, view or shorter retention without a ticket or `AS OF` may get `overloaded` once. **Meanwhile.** Send it again, or end it in `AS OF`.

**Tests.** `answers/test_small_unchecked_promises.py`, `late/test_changes_without_a_ticket.py`, `late/test_late_requests_that_pass.py`.
