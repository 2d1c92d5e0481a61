# 1262. The simulation lost a stripe to four destroyed disks

**Open.** The simulation found it at commit 9d2af418, as `simulate 364`. One peer of 16 was destroyed, and four more once the repair had seemed done. A stripe then had nine fragments.

**Cause.** Not shown. Repairs had failed with "this peer may not see those columns of that slice", which suggests that a peer's slot was in doubt after the last resort of [bug 73](73-spares-used-up.md).

**Fix.** That last resort was taken out. Any such change gives a seed another course, so a pass since then proves nothing. The cause must be traced at that commit.

**What is left.** A simulated stripe was once lost to four destroyed disks. The likely cause has been removed, but was not proved. **Meanwhile.** None.

**Tests.** None fails at this commit.
