# 47. Short statements take their root past 1 GiB

**Fixed.**

Thousands of `*`, a very long name, 80,000 subqueries, nested `< ANY`, and a sliding `min` each took the root far past its limit. So did these, found since: a long constant in
many columns, a long name of a table, a named window used many times, hundreds of subqueries behind a long guard, 1,000 variances of 100,000 groups, and `last_value` or a
million partitions in a window.

Nothing weighed the tokens and the syntax tree, which take up to 1,000 times the text. Several steps copied names and expressions outside the budget of planning, and
the rewriting of subqueries had none. A window counted 8 bytes a result, and not what it takes to compute one.

`syntax/size.rs` now weighs a statement by its tokens, and room is reserved before it is tokenized and before it is parsed (`host::reserve`). Lists, rows and names have limits.
All those copies are paid for from a budget. DataFusion no longer sees long constants in a select list, an aggregate of many calls gets shorter batches, and a window counts its lists and partitions.
Room is reserved too for making a plan's operators, and for what a window computes in one go, so that statements that each fit also do so together.

The new limits are in docs/sql.md. A statement of 1 MiB of very short parts is now refused: about 140,000 values under `IN` fit. A window whose frame may span its
partition takes about a million rows, and half as many with a sliding extreme. Large statements that come together may be told `overloaded`.

Tests: `test_hostile_statements.py::test_one_statement_keeps_its_root_within_its_memory` and the test after it, `test_statements_that_end_a_peer.py::test_nested_any_keeps_to_the_memory_limit`.

**Attacked.** With joins to series of up to 16 million rows, and subqueries over them. A root at rest stayed within its limit, at 250 MiB at most. One that had just run some 80 other large statements
once reached 289 MiB: see bug 120.

The fix first had a short query with 500,000 blanks after it refused while many clients were connected, since it reserved two tokens for each blank (`test_idle_postgres_sessions`).
Blanks at the end are now cut off, and others count once.
