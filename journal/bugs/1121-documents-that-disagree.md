# 1121. The documents contradict each other

**Partly fixed.** A review of the promises found it.

**Cause.** Promises were reworded after failing runs, and not everywhere.

**Fix.** The pages now agree on what is coded, how rows go, what a disk shows, the SQLSTATEs, spares and the restored table. The changelog has the missing step for casts. The promises that were reworded have not been gone through.

**What is left.** Some pages state a promise more weakly than others. **Meanwhile.** Rely on the weaker wording.

**Tests.** None yet.
