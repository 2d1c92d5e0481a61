# 2300. The patterns that a thread kept held megabytes

**Fixed.**

It was never released. After 24 queries with patterns such as `[01]{14}1[01]*1[01]{14}`, an idle peer of four threads had 76 MiB of private memory. Before threads [kept their patterns](../cliffs.md), it had 25. No query was charged for the difference.

A pattern was kept if it had compiled to 64 KiB or less. But the engine builds an automaton while it searches, of up to 2 MiB for each direction, and does not count that in a pattern's size.

Each compiled pattern now has that cache beside it. When a batch is done, the thread forgets those that take over 256 KiB in all (`expr::functions::compiled`). The same peer then has 25 MiB. The test is `a_small_pattern_is_not_kept_once_its_searches_have_learnt_much`.
