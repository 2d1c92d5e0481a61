# 265. A paused peer stores an old append in the next table of that name

**Fixed.**

**How it showed.** Found by a tester of the clients. A peer was paused in the middle of an append, and the client hung up and had it acknowledged elsewhere. The table was dropped and made again, and the peer woke.
The new table got the old rows. The producer's first append to the new table had the same sequence, so it was acknowledged and not stored. That breaks promises 1, 8 and 19.

**Cause.** An append goes on after a hang-up. Its commit was rightly refused, since its table was gone. The peer took that for its own view being behind, and looked the name up again.

**Fix.** An append moves on to another table only while its client waits, and within 3 s of its arrival, in case the hang-up was lost (`front/src/http/append.rs`). `shardcount load` also names its table's id in each append, as any client now may.
Only that covers a request which is held up on its way and arrives after the drop: a peer cannot tell it from a new one.

**Cost.** An append that meets a new table of its name, at a peer that had not heard of it, gets `timeout` if it has taken over 3 s by then.

**Tests.** `test_appends_that_outlive_their_table.py`.
