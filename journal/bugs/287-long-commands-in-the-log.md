# 287. Long commands take the voters past their memory, and strand one that was paused

**Fixed.**

**How it showed.** Found by a tester of the core, who sent hundreds of commands of 500 KB as an administrator while four voters were paused. Idle voters then kept up to 473 MiB under a cap of 256.
Once the paused ones stayed behind, and two more losses stopped the catalog for 35 s.

**Cause.** Batches of proposals, Raft's messages and the log that is kept after a checkpoint were all bounded by count only. A message could be longer than peers take.

**Fix.** A long proposal counts for more in a batch. A message ends once it has 4 MiB of entries. Once the log has 16 MiB, all but 8 MiB of what a checkpoint covers is purged.

**Cost.** A voter that has missed over 8 MiB of the log may need a checkpoint to catch up.

**Tests.** `test_long_commands.py`.

**Attacked.** After 120 commands of 500 KB with four voters paused, the catalog was robust at once, and no peer held over 141 MiB. Killing all peers twice amid such commands lost none of 40 acknowledged appends.
