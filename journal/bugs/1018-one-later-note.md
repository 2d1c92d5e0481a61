# 1018. One later disk makes `recover` delete restored rows

**Fixed.** Found by a review of the project's documents. Rows that a backup had brought back were purged again.

**Cause.** A recovery believed one peer's note of a purge, though it was of the abandoned history.

**Fix.** A purge is repeated only if more than four peers have noted it. Fewer deletions leave a stripe readable.

**Cost.** If under five peers with the note answer, purged rows count as unreadable until they are purged again ([1085](1085-purged-rows-count-as-lost.md)). Five later disks are still believed.

**Tests.** The last two of `recovery/test_what_recover_leaves.py`. Two tests in `test_after_recover_expired_rows.py` demanded that one note be enough, and now leave five.
