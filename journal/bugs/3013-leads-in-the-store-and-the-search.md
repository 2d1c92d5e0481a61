# 3013. Five ways to lose rows that were only read

**Open.** Independent reviews of the design and of the known issues, and a tester of the core, read these in the source. None has been shown on real peers, and no fix has been tried.

| where | what |
| --- | --- |
| `store::receipts` | A file that cannot be read counts as having no receipts. The peer then vouches, and tells a search that it has none. Five peers sync each receipt, so a loss takes that fault or a bad disk on all five, and a commit that the voters forgot |
| `store::log` | A segment is freed even if its receipts could not be synced to their own file, so that a full disk can recover. A crash then loses them. That too takes all five peers |
| `store::publish` | On a full disk a rotten fragment is removed before its sound copy is synced. A power cut in between loses the parts of it that were still sound |
| `records::forks` | The ids of stripes leap by chance at a blackout, and can collide if the voters forget that leap too |
| `peer::salvage` | After a `recover`, pieces without a receipt are not taken, and so not repaired, while any peer of the cluster is silent |

**Meanwhile.** After a blackout or a `recover`, start or `remove` every peer, and replace disks that give errors.
