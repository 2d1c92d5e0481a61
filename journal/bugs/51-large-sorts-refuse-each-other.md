# 51. Large sorts refuse each other until none is answered

**Fixed.**

Of two to four sorts at one root, each of which fitted by itself, none was answered: all got `overloaded`.

They grew side by side in one pool, found it full at the same moment, and all gave up.

A plan's inputs are in memory, so it can be run again. One that was refused because of others now gives its memory back, waits for its turn, lets those that still run end, and
tries once more (`above/execute.rs`). A small query never waits.

A query that would have been refused at once may now wait up to 15 s, with its inputs, and still be refused.

Test: `test_large_sorts_together.py`.
