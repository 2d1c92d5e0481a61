# 41. Full disks stopped the catalog

**Fixed.**

Ordinary appends took a disk that 14 peers shared down to no free byte, and sealing did the same under a cap. The voters could not write, so queries and `DROP TABLE` got `no_quorum`.

The room was looked at only when a segment was begun, and never by sealing. Segments that sealing had made sparse could not be rewritten within the reserve, so nothing was freed.

Every write of pieces or fragments now looks at the room first, and again after each 256 KiB, since other peers may be writing too. A batch of rows needs 64 MiB free and must leave 48. Sealing and rollups
leave 32, repair in place 24, and the rewriting of segments 20. The rest is the catalog's. On a full disk a segment is rewritten once an eighth of it is dead, so sealing goes on.

It costs a `statvfs` for each batch. A disk takes up to 8 MiB fewer rows than before, and an append whose piece is over 16 MiB is refused a little before the disk is full. The room is left free, not held: another
program can still fill the disk, which then counts as a failed one.

Tests: `test_full_reserve.py`.

**Attacked.** Read only: who else writes to the disk, and how far the catalog's log grows between checkpoints. Nothing was found but what is said above.
