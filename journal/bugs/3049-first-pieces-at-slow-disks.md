# 3049. Large appends at slow disks get `too_few_peers` with all peers up

**Fixed.** An independent review of the unsteady tests found it. It is the rest of [bug 207](207-large-appends-and-slow-disks.md).

**How it showed.** With syncs of 3 s at four of 14 peers, 17 of 52 large appends got `too_few_peers`, in every run. On a crowded disk that failed `test_starved_peers.py`.

**Cause.** A delivery that ran out of time said `overloaded` only if one of its pieces had waited for its *turn*. The first pieces get their turns at once, and wait at the disk.

**Fix.** The note of which pieces had waited is gone. If the time runs out while every awaited member answers and none says that its disk is failing, the append gets `overloaded`.

**Cost.** A small append at a disk that hangs now also gets `overloaded`, until that peer finds that its disk is failing. Both errors say that nothing was stored.

**Test.** `test_large_pieces_that_wait_for_slow_disks_are_not_called_too_few_peers[3000]`, which fails without the fix.
