# 1076. A restarted peer on a slow link never gets its view

**Open.** An independent tester of the core found it.

**Cause.** A pull is given up after 5 s though bytes arrive, and starts over.

**Fix.** None has been tried yet.

**What is left.** A restarted peer never serves if its view takes over 3 to 5 s on its link. **Meanwhile.** Give it a faster link.

**Tests.** `tests/partitions/test_restarted_peer_gets_no_view.py`.
