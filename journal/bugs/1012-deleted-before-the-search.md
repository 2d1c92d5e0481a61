# 1012. Given-up rows were deleted before the search had found them

**Fixed.** Reviews of the documents and of the journal found it. With five members off, a day of waiting, `PURGE TRASH` or a purge of the original table lost the rows.

**Cause.** Only expiry asked whether a stripe awaited a search.

**Fix.** Rows are [freed in one place](../freeing-rows.md), which asks. A salvage ends by itself only when nothing is left, and by `PURGE TRASH` only when every peer has been searched. A late find restarts the day of its table.

Two more testers and the simulation broke the first fix in four ways:

- A purge that named an earlier snapshot took rows that were found later. Each find now dates its table anew.
- Peers whose joining was given up were not counted as silent. The rows that need them now count as unreadable ([1213](1213-lost-given-up-rows-uncounted.md)).
- A purged table kept a stripe for the silent peers, which could not be removed while it gave them seats. Fewer than ten silent peers can hide nothing from a search, so they alone keep no stripe. One that is down and being removed is not waited for.
- A peer that went off after it had been searched kept the salvage open, and expired stripes with it. A search that missed nobody now stands.

**Cost.** A peer that is gone for good keeps the salvage open until it is removed. The guards against an explicit purge begin when the upgrade is finalized.

**Tests.** The first of `tests/recovery/test_what_recover_leaves.py`, `test_purged_remnant.py` and `test_search_waits_for_unlisted_peers.py` beside it, `tests/trash/test_dated_purges.py`, and `records::state::tests::salvage`.
