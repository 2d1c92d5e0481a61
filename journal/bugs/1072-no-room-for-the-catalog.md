# 1072. Disks without inodes, or a lowered cap, stopped the catalog

**Fixed.** An independent tester of the core and a review of the documents found it. Even `DROP TABLE ... PURGE` got `no_quorum`.

**Cause.** The catalog's reserve counted only bytes. And a `disk_mib` below what was stored failed the catalog's writes like any others.

**Fix.** Each of a disk's last inodes counts as one MiB, so every reserve keeps files too. A peer that starts with under 20 MiB of its cap left for the catalog may write 20 more, which never count as free.

**Cost.** A disk counts as full with 64 inodes left.

**Tests.** `tests/durability/test_disks_out_of_inodes.py` and `test_a_cap_below_what_the_voters_have_still_lets_a_table_be_dropped`.
