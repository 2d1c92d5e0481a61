# 155. Appends that stored no row filled the catalog's part of a full disk

**Fixed.**

**How it showed.** Fourteen peers shared a disk that rows had filled. Then 17,000 appends of no rows, each under a new producer's name, took it to no free byte. Queries and `DROP TABLE` got `no_quorum`.
So did 56 appends of new common strings, though each of them was refused.

**Cause.** [Bug 41](41-full-disks-stop-the-catalog.md)'s reserve counts on the catalog not growing once rows are refused. But an empty append needs no member's disk to have its producer noted, and labels are
proposed before the pieces are sent. Both have caps, which are far above the reserve, and every voter keeps a copy.

**Fix.** While a voter is listed as full, and producers take over 256 KiB, the catalog refuses an empty append under a new name. A writer proposes no labels while its cell has fewer than 14 peers that are not full.

**Cost.** Such an empty append gets `too_few_peers`, also where rows could still go to other peers. Known producers go on as before. The catalog has one more kind of refusal.

**Tests.** Both cases of `test_appends_that_store_no_row_do_not_fill_the_catalogs_part_of_a_shared_disk` fail without the fix.
