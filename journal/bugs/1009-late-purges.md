# 1009. A late purge or shorter retention destroyed later rows

**Limit.** No late request destroys rows. A late plain drop is still obeyed, and can be taken back at any time. Reviews of the project's documents and of its journal sent `DROP TABLE ... PURGE` on a proxy's used connection, twice, or after a minute. The next table of the name was gone. An independent tester of the clients did the same to a table that `load --replace` had filled.

**Cause.** The age of a request was guessed from its connection. A late request has the bytes of a new one.

**The first fixes.** Purges and `RESUME EXPIRY` [must name a snapshot](../naming-a-snapshot.md). Over HTTP a query's reply no longer dates a later change, and a connection's first shorter retention counts as of any age. From version 3, a replacement guards its table against a late plain drop.
No fix can be complete: the interface offers `DROP TABLE` and a retention without a date, so some such request must be obeyed, and a late copy has the same bytes. If a peer obeys the nth attempt of a sender that means it, then n late copies, at the same times and on like connections, are obeyed too. Refusing them all would end the plain `DROP TABLE`, which unlike a purge can be undone.
A second author looked for anything else that tells the two apart:

| idea | why it fails |
| --- | --- |
| Obey only while the sender is still connected | A proxy that held the request waits for the reply, as a live client does |
| Answer with a redirect or a cookie that holds a snapshot | The interface's clients need follow neither, so their drops would never happen |
| Demand a date only if the name has had an earlier table | Dropping a table, making it again and dropping it again is plain use |
| Keep what an undated request put into the trash until it is purged by hand | The late drop is still obeyed, and no plain drop would ever free its room |

Counting a connection's first drop as of any age was built, so that a first copy never passes. A table was given a retention and a row, and 66 seconds later its plain `DROP TABLE` got `overloaded`. Without the change that drop succeeds.
The same rule would meet any table that took rows after a rollup, view or column, and the interface says that `DROP TABLE` works. So it was taken out.
Not built: a trash that keeps what an undated request put there until the disks are short of room. The late drop would still be obeyed.

**Fix.** [The guess is gone.](../undated-requests.md) A table that is dropped without a date stays in the trash until a dated purge. A shorter retention needs a date. A first retention under a name that has had a table hides rows, and deletes none until it is confirmed.

**What no design ends.** A late `DROP TABLE`, or a late first retention, has the bytes of a live one, and the interface says to obey the live one. The safest default is to obey, and to destroy nothing.
The first retention under a name that never had a table does delete rows, as it must for a live sender. It undoes no decision: any other retention or `RESET` before it has it refused.

A tester tried to refute that. A peer could obey only after it has sent the client a byte and seen it acknowledged, but a proxy acknowledges for a client that has gone, and the reply must not begin before its status is known.
A mark on each table that says "has had no drop sent" fails too: the first copy that any peer sees may be the late one. `recover` adds no case, since nothing is purged until a dated `RESUME EXPIRY`, before which the operator sets the given-up retentions again.
The tester did find that a late [draft](1805-a-late-draft-deleted-rows.md) deleted rows, and that a [view's text](1806-texts-that-a-late-request-ends.md) could be lost.

**Cost.** Somebody must purge what psql or curl drops. A purge or a shorter retention by those takes two requests.

**Tests.** `late/test_what_waits_for_a_purge.py`, `late/test_late_purges.py`, `late/test_late_requests_that_pass.py`, `late/test_late_drop_of_a_replaced_table.py`, `trash/test_late_confirmation.py`, and the simulation's `outlasts-late-copies`.
