# 108. A union of rows sorted by many columns fills its root

**Fixed.**

Eight subqueries of ten rows, each sorted by 32 columns and joined by `UNION ALL`, took the root past 600 MiB in 3 s. With 16 columns it worked on after its timeout.

DataFusion looks for the orders that a union's inputs have in common while it makes the operator, and their number grows exponentially with the columns.

Nothing here uses those orders, so a union is now told nothing of its inputs (`above/arrange.rs`). It costs one idle operator for each input, and a join no longer knows how many rows a union has.

Test: the case "union of sorted rows" of `test_hostile_statements.py::test_one_statement_keeps_its_root_within_its_memory`.

**Attacked.** Unions of sorted and limited inputs under a limit, a sort, a window, `string_agg` and outer joins gave PostgreSQL's rows, in its order.
