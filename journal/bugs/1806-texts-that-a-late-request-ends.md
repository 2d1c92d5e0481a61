# 1806. The text of a view that a late request had ended was kept only for a while

**Fixed.** An independent tester sent a plain `DROP VIEW`, and then made and dropped other views with 2 MiB of text. No snapshot had the first view's text any more. No row was lost, and no answer was wrong.

**Cause.** `DROP VIEW`, `CREATE OR REPLACE VIEW` and `CASCADE` are obeyed without a date, so they may be late copies. The text went only to the former definitions, which forget their oldest past 2 MiB, or past 1 MiB once the view's table is dropped.
A plain `DROP ROLLUP` kept no text at all.

**Fix.** From version 4 those [texts stay in the trash](../texts-in-the-trash.md) until a dated purge, and `SHOW TEXTS` lists them. An old snapshot still [forgets its views](21-names-at-old-snapshots.md).

**Cost.** Up to 32 MiB on each voter, and one more call for each status. At that limit an undated end of a new text is refused.

**Tests.** `late/test_what_else_a_late_request_ends.py`, `late/test_texts_in_the_trash.py`, `records::state::tests::texts`, and `outlasts-late-copies` in the simulation.
