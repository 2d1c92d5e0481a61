# 1263. One unsealed stripe outlasted its retention in the simulation

**Open.** The simulation found it at commit 9d2af418, as `simulate 169 --alter`. With four of 15 peers destroyed and after a blackout, one unsealed stripe stayed, though the trash was empty and no search was open.

**Cause.** Not known. The clocks had a lead of 14 hours, which delays expiry.

**Fix.** None has been tried yet.

**What is left.** After a blackout with peers lost, one simulated stripe was not freed when its rows should have expired. **Meanwhile.** None.

**Tests.** None fails at this commit.
