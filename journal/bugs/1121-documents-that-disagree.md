# 1121. The documents contradict each other

**Open.** A review of the promises found it.

**Cause.** Promises were reworded after failing runs, and not everywhere.

**Fix.** None has been tried yet.

**What is left.** Some pages state a promise more weakly than others. **Meanwhile.** Rely on the weaker wording.

**Tests.** None yet.
