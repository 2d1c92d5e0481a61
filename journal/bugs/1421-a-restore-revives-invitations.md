# 1421. A restore brought spent invitations back

**Fixed.** A developer noted it as a lead. After a restore, a join token that had been used gave a second machine the same peers' keys.

**Cause.** That an invitation is spent is known only to the catalog, and the backup was from before.

**Fix.** No peer can tell a restore from a blackout, so the leap that follows either voids all invitations, as `recover` does. The first leader commits it before anything else. It needs version 3 to be finalized.

**Cost.** An invitation that is open during a blackout must be made again.

**Tests.** `recovery/test_invitation_after_recover.py`.
