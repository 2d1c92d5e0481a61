# 1009. A late purge or shorter retention destroyed later rows

**Partly fixed.** No late purge destroys later rows. A late shorter retention without a date can still pass. Reviews of the project's documents and of its journal sent `DROP TABLE ... PURGE` on a proxy's used connection, twice, or after a minute. The next table of the name was gone. An independent tester of the clients did the same to a table that `load --replace` had filled.

**Cause.** The age of a request was guessed from its connection. A late request has the bytes of a new one.

**Fix.** Purges and `RESUME EXPIRY` [must name a snapshot](../naming-a-snapshot.md). Over HTTP a query's reply no longer dates a later change, and a connection's first shorter retention counts as of any age. From version 3, a replacement guards its table against a late plain drop.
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

**What is left.** A late `DROP TABLE` or shorter retention without a ticket or `AS OF` can be obeyed, for instance as a second copy, or as a drop that is over a minute late. The trash keeps the rows for a day. **Meanwhile.** Use `shardcount sql` or the console, or end such statements in `AS OF`.

**Cost.** A purge by curl or psql takes two requests. So does shortening a retention by curl, however old the longer one is.

**Tests.** `late/test_late_purges.py`, `late/test_late_requests_that_pass.py`, `test_late_drop_of_a_replaced_table.py`, `trash/test_late_confirmation.py`.
