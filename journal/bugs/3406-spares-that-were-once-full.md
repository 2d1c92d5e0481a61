# 3406. A peer that was once full relieves no other, though it has room again

**Open.** An independent tester of the fix of [3403](3403-full-peers-passed-fragments-round.md) found it. All 19 peers were full for a while, by a foreign file. When five filled again later, they kept their seats and their logs. Appends went on in a new group, and no row was lost.

**Cause.** A detector never forgets that a peer was full, and takes that to mean that it has room only because it gave fragments away. The fix stays, since copying for ever was worse.

**Left to try.** Pass over only the peers that did give a fragment away for lack of room, and forget that once the cell holds less than it did then. Nothing has been tried.

**Meanwhile.** Drain the full peer, or give it room.

**Test.** `overload/test_spares_that_were_once_full.py`.
