# 1006. One bad bit on each of five peers loses a whole stripe

**Fixed.** A review of the documents found it. Every append still had 13 sound pieces, and the stripe was unreadable for good. So it was with rot in different lanes of sealed fragments.

**Cause.** One bad record or lane condemns a member's whole fragment, and repair needed ten whole ones.

**Fix.** When there are not ten, repair goes lane by lane, and where that fails append by append (`rebuild::mend`). Members read such a *scrap* from whatever they have, condemned or not, under its own checksum (`store::remains`).
A scrap is named like a stripe, so it takes the usual requests, the ring and the rules of sight. If no member could seal the stripe, its digests are folded from those of the pieces.
Rebuilding ever longer prefixes was considered and dropped: a sealed member has no digests of a prefix, so a member with two gaps could not store its progress.

Queries still use only whole fragments, and fail for the seconds that this takes. A file's header and directory are needed for each of its lanes, so rot there counts against all of them.

**Cost.** None while ten fragments are whole. It begins once version 3 is active.

**Tests.** `tests/durability/test_rot_on_many_peers.py`, and `test_one_bad_bit_in_a_different_append_on_each_of_some_peers_loses_nothing`.
