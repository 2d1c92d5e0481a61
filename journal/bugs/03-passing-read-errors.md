# 03. A few seconds of read errors made peers delete sound pieces

**Fixed.**

While `pread` gave EIO on five peers, the scrub or one query lost the open stripe for good. Sealed stripes kept their files, but were not read again until a restart.

An I/O error was taken for damage. Condemning an open stripe forgot its records, and the next tidying deleted their segments before any replacement existed. A start and
the rewriting of a segment passed over what they could not read, and then deleted it. Pieces that came after a missing one were dropped as if they had never been committed.

The store now tells an error from a wrong checksum. Either takes the fragment out of service, and neither deletes anything: its file or its pieces stay until a sound
fragment replaces them. Before each attempt at repair, a copy that was only unreadable is read again in full, and taken back if it is sound. A segment that could not be read
at the start stays, and is read again likewise. Pieces behind a gap stay with their stripe. A moved fragment that cannot be read stays until its slot is known to be held.
[deleting.md](../deleting.md) has every place that deletes.

It costs the log's room for a condemned stripe until its repair, and one reading of each fragment that failed. A peer that stores several slots takes no piece or new fragment
while a dead piece of another slot shares a segment with a live one that cannot be read, since it can erase neither. That ends with the repair of the live one, which does not wait. Damage in different appends on five peers is still
not pieced together: that is past four lost disks, though every sound piece is now kept.

Tests: `test_passing_read_errors.py`, `crates/store/tests/faults/read_errors.rs`, `a_bad_sector_beside_a_dropped_piece_of_another_slot_is_repaired`,
`a_peer_does_not_lack_a_fragment_that_is_only_moving_to_it`.

**Attacked.** Five spells of failing reads on 3 or 6 of 17 peers, under appends, scrubs and moves, then a restart and four losses: nothing was lost. Each test of `read_errors.rs` fails
once its part of the fix is taken out. But one lasting bad sector stopped a peer with several slots for good: its repair waited for the erasing of a segment that only this repair could free.
A fragment that was moving to a peer likewise kept it from giving up the unreadable segment that the fragment waited for. Both are mended.
The mends were run in [the storms](../deleting.md#storms), with reads, opens and removals that failed on up to six peers, also at their starts. Nothing was found.
