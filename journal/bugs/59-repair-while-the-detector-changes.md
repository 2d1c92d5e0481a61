# 59. Repair never starts while the detector's link comes and goes

**Fixed.**

**How it showed.** The most senior peer was cut off for 6.5 s in every 13. A dead member's grace of 20 s never ran out.

**Cause.** Only the running detector knew how long a peer had been away, and each new one began at nothing.

**Fix.** Every peer counts that by its view while it stands by. A detector that begins also asks the others for their counts, since it may just have restarted.
The waits for closing stripes, folding detours and deleting expired rows are kept from one turn to the next too. The wait before a peer is called slow still begins anew, which delays only that mark.

**Cost.** The heartbeat and its answer each have another field.

**Tests.** `test_repair_never_starts.py::test_while_one_peers_link_comes_and_goes`, and `a_new_detector_gives_nobody_a_new_grace`.

**Attacked.** Run with every living peer restarting in turn, the detectors too, as [bug 58](58-repair-with-most-of-a-cell-off.md) says. The grace ran out all the same.
