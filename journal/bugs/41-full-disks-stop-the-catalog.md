# 41. Full disks stopped the catalog

**Fixed.**

Ordinary appends took a disk that 14 peers shared down to no free byte, and sealing did the same under a cap. The voters could not write, so queries and `DROP TABLE` got `no_quorum`.

The room was looked at only when a segment was begun, and never by sealing. Segments that sealing had made sparse could not be rewritten within the reserve, so nothing was freed.

Every write of pieces or fragments now looks at the room first, and again after each 256 KiB, since other peers may be writing too. A batch of rows needs 64 MiB free and must leave 48. Sealing and rollups
leave 32, repair in place 24, and the rewriting of segments 20. The rest is the catalog's. On a full disk a segment is rewritten once an eighth of it is dead, so sealing goes on.

It costs a `statvfs` for each batch. A disk takes up to 8 MiB fewer rows than before, and an append whose piece is over 16 MiB is refused a little before the disk is full. The reserve is left free, not held: another
program can still fill the disk, which then counts as a failed one.

Tests: `test_full_reserve.py`.

**Attacked.** A checkpoint is written beside the last one, and may be far larger than 20 MiB. With one of 34 MB, 32 MiB free and a restart, no voter could start, so queries and `DROP TABLE` got `no_quorum` for good.
The drafts that had failed stayed, too, and kept the disk full. They are now removed. And a voter whose checkpoint is over 512 KiB holds one and a half times its size in `catalog/room`, and gives that up while it needs it
(`voter::room`). That costs each voter as much disk, and on a full disk the writing of it again after each checkpoint. The same run then answered. The test in `room.rs` fails without it.
With caps of 74 MiB and a catalog that grew until the disks were full, every peer kept to its cap, and the cluster answered and dropped a table after a restart. On a shared disk, that growth was [bug 155](155-catalog-grows-on-full-disks.md).
