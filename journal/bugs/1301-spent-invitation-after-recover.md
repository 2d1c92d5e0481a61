# 1301. A spent invitation works again after `recover`

**Fixed.** An independent tester had guessed it, and a test then showed it.

**Cause.** An invitation is spent by an entry in the catalog's log, which `recover` may give up.

**Fix.** A recovery voids all open invitations. A restore is different: it brings back all that its backup allowed, tokens too, and no disk can tell it from a blackout. An invitation still expires by the clock.

**Cost.** Whoever was invited just before a recovery must be invited again.

**Tests.** `recovery/test_invitation_after_recover.py`.
