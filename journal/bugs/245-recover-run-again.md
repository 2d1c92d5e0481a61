# 245. A `recover` that was run again could restart from an ancient log

**Fixed.**

**How it showed.** Among 156 peers, the voters were neither seeds nor arbiters. Five died, and `recover` was interrupted after its claim. Run again, it kept snapshot 88 of 732, though eight living voters had every commit. With no old log in reach it was refused.
Found by a tester of the operator's tools.

**Cause.** The claim's roster named only the recovering peer, and replaced the one that named the voters, on every peer.

**Fix.** That roster, and each later one until there are 13 voters again, also names the former members, and a recovery asks them.

**Cost.** One more field in the roster, on the wire and on disk.

**Tests.** `test_a_recovery_finds_the_voters_logs_after_another_has_died_with_its_claim_made` in `test_seeds_gone.py`.

**Attacked.** Among 24 peers, the recovering peer was destroyed at five points before and while it enlisted voters. A second `recover` kept every row. Not tried with 156 peers.
