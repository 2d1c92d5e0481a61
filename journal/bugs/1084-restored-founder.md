# 1084. A restored founder gives out the ids of a living machine

**Fixed.** Found by an independent tester of the operator's tools. The living machine's peers ended.

**Cause.** The founder asked which ids were taken only as it started, before the later machine had joined again.

**Fix.** It asks for each newcomer.

**Cost.** One request for each. The restored cluster knows of a later machine only once that has started.

**Tests.** `recovery/test_restored_founder_gives_ids_again.py`.
