# 1012. Given-up rows were deleted before the search had found them

**Fixed.** Reviews of the documents and of the journal found it. With five members off, a day of waiting, `PURGE TRASH` or a purge of the original table lost the rows.

**Cause.** Only expiry asked whether a stripe awaited a search.

**Fix.** Rows are [freed in one place](../freeing-rows.md), which asks. A salvage ends by itself only when nothing is left, and by `PURGE TRASH` only when every peer has been searched. A late find restarts the day of its table.

**Cost.** A peer that is gone for good keeps the salvage open until it is removed. The guards against an explicit purge begin when the upgrade is finalized.

**Tests.** The first of `tests/recovery/test_what_recover_leaves.py`, and `records::state::tests::salvage`.
