# 1008. The scrub never makes up for the hours in which a peer was off

**Open.** A review of the documents found it. Half of the rotten fragments stayed rotten.

**Cause.** The scrub begins where the wall clock says.

**Fix.** None has been tried yet.

**What is left.** A peer that is off for the same part of each period never scrubs some fragments. **Meanwhile.** None.

**Tests.** `tests/durability/test_acknowledged_and_gone.py`.
