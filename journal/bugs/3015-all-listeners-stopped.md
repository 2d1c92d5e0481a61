# 3015. Stopping all peers lost the records of the last listeners

**Fixed.** An independent tester who followed the manual found it in version 4. 18 peers with a listener each were stopped 0.3 s apart, and the last ones lost 503 to 566 of 6,400 records.

**Cause.** A listener kept its records only in memory, and those that stopped last found no cluster to commit to.

**Fix.** [The spool](../spool.md) keeps them, and they are stored after the next start. The manual no longer asks for an order.
The tester's script still failed with the spool, at 6,059 of 6,432, since it counted as soon as the cluster answered. It passes once it waits for the spools to be stored.

**Cost.** Those peers take 20 s to stop, and exit with status 1, since their disks have the only copy.

**Test.** `tests/listeners/test_all_peers_stop.py`.
