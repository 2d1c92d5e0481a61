# 188. A rollup waited for good for members that were dead

**Fixed.**

**How it showed.** In the simulation, with three or four peers dead and nobody to take their slots, `rollups.pending` sometimes never came back to 0. Queries then read the rows
themselves, so answers were right, but slower until new peers joined. The simulation excused it ([bug 84](84-untrue-documents.md)).

**Cause.** A build is recorded once ten members have its sheets, and sheets are not synced, so a living member may lack some. If the dead had them, fewer than ten are left: nobody can mend
the build, and the chain cannot grow. A chain started afresh only if five members *said* that they lacked a build, and the dead say nothing.

**Fix.** A member that lacks a build, and has not found ten that have it for a whole grace period, also counts those that are marked down and do not answer. It does so only while ten members are
up, who can keep the new chain. So a shorter outage throws nothing away, and the new chain, which needs none of the dead, is not thrown away again for their sake.

A chain whose home has fewer than ten members up still waits for them, or for peers that take their slots. That is past four losses, and the home's own stripes cannot be read either.

**Cost.** The rollup is built again from all its stripes, though the dead might have come back a little later.

**Tests.** `test_rollups.py::test_a_rollup_that_needs_dead_members_is_built_afresh_but_only_after_their_grace`. The simulation's `settled` now allows no pending rollup.
No run of 619 waited for one. Nor did any of 450 more in which each cluster of one cell lost three or four peers for good, though 32 of those took the new way. Six of the 32 were run
without it, and three then failed.

**Attacked.** Only by reading, which found no hole. No member counts both as lacking and as gone, one that is up but out of the asker's reach counts as neither, and starting afresh too soon would only waste work.
