# 19. A record whose sync failed could displace its synced copy

**Fixed.**

It was found by reading. A record that is being moved to a newer segment stays readable from the kernel's cache if that sync fails or the peer is killed before it. Once a later move had worked, the
unsynced copy was the older of two. A restart kept the older, tidied the other away, and a power cut then took the piece.

A start cannot tell which copy was synced, so it now keeps every copy, and reads any that is sound. They are let go only when the record has been written and synced again. A failed write is also cut off the file.

It costs a few bytes of memory for each record.

Test: `a_copy_that_was_never_synced_does_not_displace_a_later_one_that_was` in `crates/store/tests/faults/log.rs`.

**Attacked.** Run on six peers with disks of their own. The sync and the cutting off of a rewritten segment both failed, and the next rewrite worked. A restart, a tidying, a power cut and four further losses
left every row. [The storms](../deleting.md#storms) failed syncs at random, too. Its test fails if a start keeps only the first copy.
