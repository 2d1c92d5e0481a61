# 266. The browser sends the console's `DROP TABLE` a second time

**Fixed.**

**How it showed.** Found by a tester of the clients, with Chromium and a proxy that lost one reply. The table was made again and got rows. When the connection closed, the browser sent the `DROP` again, and those rows were lost. That breaks promise 1.

**Cause.** A browser repeats any request whose reused connection ends before a reply, and does not tell the page. The fix of [bug 11](11-ddl-sent-twice.md) covered only the commands.

**Fix.** The console gives each change a ticket. Before it acts, a peer shows the ticket to the catalog, which remembers it with its latest commits and tells who showed it first. A later copy, at any peer, changes nothing.
A ticket that is older than that memory is not taken either.

**Cost.** A change from the console takes one more read and one more commit. The catalog has one more command.

**Tests.** `test_console_resends.py`.
