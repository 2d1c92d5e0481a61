# 1008. The scrub never makes up for the hours in which a peer was off

**Fixed.** A review of the documents found it. A peer was off for the same half of each round, and half of its rotten fragments stayed rotten. A review of the journal added that a move trusts a copy which nobody has read.

**Cause.** The scrub began where the wall clock said. And a member told a former one from its index that it held the fragment, so the former one deleted what could be the last sound copy.

**Fix.** The scrub goes on from a bookmark on its disk, at eight times its pace until it has made up for its absence. With no bookmark, or a clock that has gone back, a whole round is overdue.
The bookmark names a stripe and not only a step, or a peer that runs for minutes at a time would never end a step. A member reads its fragment from the device before it says that it has it, and takes the asker's if its own is rotten.
Sealing had the same mistake, since the pieces go once the file is there. So every fragment is read back before it gets its name.

**Cost.** One read from the device for each fragment that is written, and one more for each that moves. A small synced write, at most once a minute under the default period. Until an upgrade is finalized there is no bookmark, so each start is followed by a quick round from a random step.

**Tests.** The last of `tests/durability/test_acknowledged_and_gone.py`, and the first of `tests/durability/test_rot_on_many_peers.py`.
