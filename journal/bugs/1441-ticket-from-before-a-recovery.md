# 1441. A ticket from before `recover` got `no_quorum` for ever

**Fixed.** It was a lead: a change was sent again for 90 s, though the catalog worked.

**Cause.** The catalog gives no verdict on a proposal that is older than its memory of outcomes, which a recovery ends. That was answered with `no_quorum`. Any other request is born anew when it is sent again, but a ticket keeps its snapshot.

**Fix.** Such a ticket gets `timeout`, like one that has been spent: an earlier copy may or may not have made the change.

**Cost.** None.

**Tests.** `tests/recovery/test_ticket_from_before_recover.py`.
