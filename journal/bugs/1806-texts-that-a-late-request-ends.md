# 1806. The text of a view that a late request has ended is kept only for a while

**Open.** An independent tester sent a plain `DROP VIEW`, and then made and dropped other views with 2 MiB of text. No snapshot had the first view's text any more. No row is lost, and no answer is wrong.

**Cause.** `DROP VIEW`, `CREATE OR REPLACE VIEW` and `CASCADE` are obeyed without a date, so they may be late copies. The text goes to the former definitions, which forget their oldest past 2 MiB, or past 1 MiB once the view's table is dropped. Until then `pg_views` has it at an earlier snapshot.
A plain `DROP ROLLUP` keeps no text at all. The rollup is built again from the rows when it is declared again.

**Left to do.** The trash holds only tables. It needs a kind of entry for a text, and dated forms of those commands, or a job that replaces a view every minute would fill it. Demanding a date would refuse every schema file that psql runs twice.

**Test.** `late/test_what_else_a_late_request_ends.py`.
