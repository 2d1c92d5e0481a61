# 51. Large sorts refuse each other until none is answered

**Fixed.**

Of two to four sorts at one root, each of which fitted by itself, none was answered: all got `overloaded`.

They grew side by side in one pool, found it full at the same moment, and all gave up.

A plan's inputs are in memory, so it can be run again. One that was refused because of others now gives its memory back, waits for its turn, lets those that still run end, and
tries once more (`above/execute.rs`). A small query never waits.

A query that would have been refused at once may now wait up to 15 s, with its inputs, and still be refused.

Test: `test_large_sorts_together.py`.

**Attacked.** On a very busy machine its test failed two times in four, for two reasons. A sort that has been refused copies its rows in order to spill them, and so was blamed itself,
and got `too_large`; now others stay to blame. And 16 queries could all give up while their groups were still being gathered, before any sort. Now the first that is crowded out of its root waits up to 10 s for
the others to end, and runs once more (`query::memory::Crowd`). Both have a unit test. In 24 further crowds, some query was always answered.
