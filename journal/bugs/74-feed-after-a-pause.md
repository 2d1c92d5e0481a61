# 74. A paused peer that missed over 96 MiB of changes never catches up

**Fixed.**

**How it showed.** A view of 450 KB was replaced 230 times while a peer was paused. That peer then said `no_quorum` for good.

**Cause.** The history of changes was bounded by count, and all of it went into one message, which was too large to send.

**Fix.** It is bounded at 16 MiB too. A follower that is further behind gets a whole view.

**Cost.** Each change is weighed when it is kept and when it is forgotten.

**Too many tables.** A whole view must fit into a message as well. Views and labels were bounded, but tables were not: a peer that was paused while 3,000 tables of 512 columns were made answered no query afterwards.
Now the tables' definitions may take 16 MiB together (`catalog/src/state/mod.rs`). That is about 340 of the widest, or 15,000 of 20 columns. Beyond it `CREATE TABLE` and `ADD COLUMN` are `too_large`.

**Tests.** `test_feed_after_a_pause.py`, `test_many_tables.py`.

**Attacked.** The paused peer was a voter. It caught up with all 230 changes, and the catalog was robust again.
