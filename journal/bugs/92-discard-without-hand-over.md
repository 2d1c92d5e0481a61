# 92. A moved fragment could be discarded without being handed over

**Fixed.**

It was found by reading, while [deleting.md](../deleting.md) was written. If a peer's first view was older than one of its stripes, it set out to discard that fragment as it would a dropped table's. A fresh view then
showed only that the peer had no seat, and the fragment was deleted without asking the slot's member. After a `recover` it may be the only copy.

A chore is now begun anew when the stripe enters or leaves the view, and nothing is discarded if the fresh view has a stripe that the chore's view lacked.

It costs nothing.

Test: `crates/peer/src/upkeep/tests.rs`.

**Attacked.** Run in [the storms](../deleting.md#storms), with fragments discarded as soon as they had moved. Up to six peers were drained, and twice one was then emptied, in an end of the log that `recover` then gave up. Peers restarted
and their disks failed while they handed the fragments back. Every kept row stayed. Nothing deletes pieces or fragments but what [deleting.md](../deleting.md) lists.
