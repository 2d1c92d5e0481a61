# 53. A revoked peer still gets in

**Partly fixed.**

After a `recover` that gave up one revocation, the next was not enforced, since peers waited for the *number* of revoked peers to grow. `revoke` of an id that
nobody has reported success, and so did `drain --cancel` of a revoked peer.

The feed now cuts off each revoked peer before it shows the view that has it, so a request that waits for that view is not answered. A peer keeps all
revocations that it has ever seen on its disk, and proposes again any that `recover` gave up. `revoke` refuses an id that is not listed, unless it is given `--unlisted`.
`drain --cancel` passes on the catalog's refusal.

Still open: a peer that was down or cut off during the revocation, or has an older disk, takes the stolen peer's calls until it has caught up. It must talk to somebody
to learn of the revocation, and cannot know whom to distrust. It reads no fragment for anybody before it has a view, but the thief could be the one who gives it that view.
Closing this takes certificates that expire, or views that the voters sign. Neither was tried.

Tests: `test_revoked_peers.py`, whose last is expected to fail; and one each in `test_after_recover.py` and `test_lesser_and_revoked.py`.

**Attacked.** Read only. Nothing was found beyond what is open.
