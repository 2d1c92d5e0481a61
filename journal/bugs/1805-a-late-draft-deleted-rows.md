# 1805. A late order for a draft deleted the rows of the present one

**Fixed.** An independent tester sent `POST /v1/tables/sites/draft` again while a draft had acknowledged rows. They were deleted at once, and the trash had nothing.

**Cause.** The order has no date, and ended the earlier draft as `DROP TABLE ... PURGE` does.

**Fix.** From version 4 a draft that has rows is dropped as by a plain `DROP TABLE`, and waits for a purge. An empty one is deleted as before. Refusing the order while a draft has rows would have stopped the next run of every load that failed.

An independent review found that the bug stayed until `finalize`. Under floor 3 the peer that is asked now drops the present draft into the trash first, and purges it if it turns out empty. The order for the next draft is dated at that drop, so the catalog refuses it if yet another has been begun.

**Cost.** A `load --replace` that fails leaves its rows in the trash once it is run again.

**Test.** `late/test_what_else_a_late_request_ends.py`, and `golden/test_deletions_before_finalize.py`.
