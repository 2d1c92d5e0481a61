# 1086. Reads multiply while voters return from a blackout

**Open.** A review of the documents found it. It was seen only in the simulation.

**Cause.** Not known.

**Fix.** None has been tried yet.

**What is left.** Reads of the catalog multiply while voters return from a blackout, which slows their return. **Meanwhile.** None.

**Tests.** None yet.
