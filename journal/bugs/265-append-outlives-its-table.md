# 265. A paused peer stores an old append in the next table of that name

**Fixed.**

**How it showed.** Found by a tester of the clients. A peer was paused in the middle of an append, and the client hung up and had it acknowledged elsewhere. The table was dropped and made again, and the peer woke.
The new table got the old rows. The producer's first append to the new table had the same sequence, so it was acknowledged and not stored. That breaks promises 1, 8 and 19.

**Cause.** An append goes on after a hang-up. Its commit was rightly refused, since its table was gone. The peer took that for its own view being behind, and looked the name up again.

**Fix.** An append moves on to another table only while its client waits, and within 3 s of its arrival, in case the hang-up was lost (`front/src/http/append.rs`). `shardcount load` also names its table's id in each append, as any client now may.
And for half a second after a pause of its own, a peer takes no append for a table that was made meanwhile (`peer/src/pauses.rs`), since the request may have waited in its socket. Nor does it if it was paused while it read the request.

**The second fix.** A request without `table_id` whose hang-up never reached the peer, and that was held up until after the drop, still went into the new table.
Now the producer's own append under that sequence is no longer taken for a retry ([570](570-other-rows-under-the-latest-sequence.md)), so no acknowledged row is lost.
And a copy of the last append to a table that was just dropped is refused once (`records/src/state/late.rs`). [late-requests.md](../late-requests.md) has the options, and the requests that still pass for new ones.

**Cost.** An append that meets a new table of its name, at a peer that had not heard of it, gets `timeout` if it has taken over 3 s by then, or the peer has just been paused. Each peer wakes once more a second.

**Tests.** `test_appends_that_outlive_their_table.py`, and `late/test_the_same_rows_in_the_next_table.py`.

**Attacked.** Of 72 appends that were sent to a paused peer and hung up on, none reached the new table. With the connection left open they did, which led to `pauses.rs`.
A second tester paused the peer between an append's head and the end of its body, and the rows reached the new table 5 times of 5: the peer looked for a pause only at the head. Now it looks at both ends.

After that, three appends whose bodies ended 2.5 s after a pause stayed out of the next table, and one for an unchanged table was stored.

The test of a pause before the body then failed once. By reading, the pause had begun just after the body was read, which was when the peer looked for one. It now looks each time that it chooses a table.
