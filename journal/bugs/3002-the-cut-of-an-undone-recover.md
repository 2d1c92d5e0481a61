# 3002. One peer's note of an undone `recover` binds a later one

**Fixed.** Found by an independent tester of the operator's tools. A restore had undone a `recover`, and one directory had the command and no copy. Any later `recover` cut the log where the undone one had. In one form 20 of 60 rows missed the trash too.

**Cause.** One peer's word for a cut was enough, and its note was never replaced, since its snapshot was 2^31 ahead. The rows that missed the trash were pieces which that peer had listed as spent, under snapshots of the abandoned history.

**Fix.** A peer replaces a note from before the restore as soon as the restored catalog contradicts it. Until then its word needs four others, and a list of spent pieces always does in a restored cluster. See [the present history](../present-history.md), also for the cost.

**Tests.** `test_the_cut_of_an_undone_recover_binds_no_later_one` and `test_rows_that_an_undone_recover_had_found_are_found_again`, in `recovery/test_recover_after_a_restore.py`.
