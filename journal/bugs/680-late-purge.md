# 680. A late `PURGE` or `RESUME EXPIRY` acted on what came after it

**Fixed.**

**How it showed.** A purge without a ticket that was held up deleted, for good, a table that was dropped meanwhile. A late `RESUME EXPIRY` confirmed a jump of the clocks that its sender never saw.

**Cause.** Both were dated by their arrival at the peer.

**Fix.** They are refused once, [like other late requests](../late-requests.md#purges) and within the same limits.

**Tests.** `tests/late/test_late_purges.py` and `tests/trash/test_late_confirmation.py`.
