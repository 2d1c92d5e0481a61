# 69. One broken link to the leader stops a peer's appends

**Fixed.**

**How it showed.** One peer of 20 could not reach the catalog's leader. All its appends were refused for as long as that lasted.

**Cause.** In a cluster of one cell a peer sent its proposals only to the leader. The voters heard that one well, and so chose no other.

**Fix.** Once the leader has been silent to it for a second, a peer sends its own proposals through another voter. That one passes them only to the leader, so nothing goes round in a circle.

**Cost.** One more hop while the link is broken.

**Tests.** `test_link_to_the_leader.py`.

**Attacked.** The peer that could not reach the leader was a voter itself, and was also restarted behind the broken link. No append took over 1.1 s, and each was counted at once.
