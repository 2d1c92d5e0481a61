# 24. A query that outlasts `recover` answers from both catalogs

**Fixed.**

A query's first rounds read the old catalog's stripes, and its later ones found none in the new. It answered with status 200.

The snapshot was checked once, before the first round. Members check it too, but a round without stripes asks none.

The root and the relays now check it against every view that they take up. A query that named the snapshot gets `unknown_snapshot`, and one that named none begins again.
It costs nothing.

Test: `test_a_query_whose_snapshot_is_given_up_between_its_rounds_is_right_or_fails` in `test_after_recover_numbers_reused.py`.

**Attacked.** Queries with a scalar subquery, a `UNION ALL` and a subquery in `WHERE` were paused across a recovery, each with and without a snapshot. Those with one got `unknown_snapshot`, and the others began again and were right.
