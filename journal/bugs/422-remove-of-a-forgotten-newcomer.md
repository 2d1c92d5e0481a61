# 422. After `recover`, `remove` vouched for a running peer that had the only copy of a fragment

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. A newcomer had taken a removed member's slot, and `recover` gave up its joining. It ran on, unlisted, with the tenth fragment of a kept stripe.
`remove` said that it was not in the cluster, it was wiped, and the rows were lost. That breaks promises 48 and 52. The fix of [413](413-small-faults-of-the-tools.md) had brought it in.

**Cause.** `remove` took a peer that the catalog does not list to hold nothing.

**Fix.** It asks that peer all the same, and refuses if it holds fragments while any stripe is degraded (`peer/src/membership.rs`).
Nothing can be known of one that does not answer, as with [390](390-drained-with-the-only-copy.md). So the command also says to start such a peer before its directory is deleted.

**Cost.** Removing an unlisted peer waits up to a second for it.

**Tests.** `test_remove_after_recover.py`.
