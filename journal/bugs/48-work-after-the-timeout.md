# 48. Work goes on after its timeout, and eight statements block a peer

**Fixed.**

A chain of `BETWEEN`, a list of 100,000 items, thousands of tests after a subquery, or `lead ... IGNORE NULLS` kept a thread busy long after the client had `timeout`.
So did these, found since: hundreds of `row_number`s or of a window's keys, and joins of sorted rows by many keys.

The parser copied all that came before at each link of a chain. The items of a list were each compared with all others. DataFusion makes its operators with no
checkpoint, in a time that grows with a high power of their keys.

The parser and the binder now pass a checkpoint at each expression, and the parser may copy 4 MiB in all. A list has at most 1,664 items. What cannot be stopped is weighed
beforehand: `above/shape.rs` refuses a plan that would take DataFusion more than a second or two to make. The tests after a subquery share one operator (bug 39), and `IGNORE NULLS` is refused (bug 32).

The weights were measured on this version of DataFusion, by trying wide and deep plans of every operator. They are estimates, to be checked when it is upgraded. They refuse, for instance,
`INTERSECT` or `EXCEPT` of over 100 columns, and a join by over 50 keys.

Tests: in `test_hostile_statements.py`, `test_planning_ends_with_the_timeout` and the last; `test_statements_that_end_a_peer.py::test_a_timeout_stops_the_work`.

**Attacked.** With the statements of bugs 39 and 47. None took its root over 3 s of the processor.
