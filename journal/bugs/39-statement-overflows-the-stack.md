# 39. One `SELECT` overflows a peer's stack

**Fixed.**

A chain of 50,000 `ISNULL`, or 20,000 `AND`s beside a subquery or in a join's `ON`, ended the peer that planned it. A read token was enough.

Depth was checked on what was written, and later steps made the tree deeper. `ISNULL` became `IS NULL` after the check. A chain of `AND`
was balanced, but was then taken apart and built again leaning left, or as one filter for each test.

The tokens are now checked last, as the parser gets them. Every conjunction is built balanced (`algebra::conjunction`), and a lint bans DataFusion's. Neighbouring
tests share one filter, after a subquery and on a joined table. Lest another step do the same, `sql/src/above/shape.rs` checks each plan as it will run, after every
rewriting: 1,024 operators and 256 expressions deep at most. What goes to members was bounded already, where it is converted (`sql/src/convert.rs`).
Every keyword of the parser was also tried 5,900 times over, in six positions, and ended no peer.

**The client's half.** The shell took such a statement from each peer that it had ended to the next, and so ended 5 to 7 of 14. A statement under which the connections of
two distinct peers broke is now sent to no third. The benchmark is exempt, since it kills peers on purpose, and so are appends.

It costs one more walk over each plan. The statements with many `AND`s are now answered, in under a second. A sound query fails too if two peers happen to die under it.

Tests: `test_statements_that_end_a_peer.py`, the first two of `test_hostile_statements.py`, the last two of `sql/tests/planning.rs`, and
`a_query_under_which_two_peers_have_gone_is_sent_to_no_third` in `crates/client/src/tests.rs`.

**Attacked.** With chains of 5,900 `ELSE CASE` in 20 places (views, rollups, DDL, frames, under `BETWEEN`), and some 50 other long or deep statements: types, joins, CTEs, windows, guards and patterns.
None ended a peer.
