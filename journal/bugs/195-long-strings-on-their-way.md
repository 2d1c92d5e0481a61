# 195. One query over many stripes of long strings took peers to 999 MiB

**Fixed.**

Found while trying to bring about [bug 85](85-seen-and-never-traced.md). A table had ten appends of 60 MB, in strings of 30,000 bytes. One query whose expression needs those
strings and another family took all 14 peers past their 256 MiB, the largest to 934, and to 999 with four peers frozen. With strings of 300 bytes and a holder on a slow link, one peer reached 270.

What travels for a step was weighed by its lines, at 64 bytes for a string. So one batch could name dozens of stripes that have few lines and megabytes of strings each. The holder read them all into one
reply, and a stand-in had ten such replies sent, without a turn, since it took them for a dashboard's. Bug 45's fix counted only stripes with over 8 MiB of strings in a fragment.
Neither end asked for room before a reply, and replies that wait for a slow link or a busy peer stay in memory.

A stripe that is mostly strings is now weighed by the catalog's count of them (`rebuild::room`), for cutting batches, for a stand-in's turns, and for room. The asker reserves room before it asks, and a member before
it reads. A member that finds none in 3 s says so, and if that leaves too few the client is told `overloaded`. Repair waits as long, and then goes on.

**Cost.** A stand-in rebuilds such stripes one at a time. A rebuild or a fetch of over 512 KiB may wait for room at a member, or be refused there. The count is of all of a stripe's strings, so it is too high for a query that reads only its short ones.

**Tests.** `test_starved_peers.py`, the first: 515 and 798 MiB without the fix, and 214 with it. The case that showed it now peaks at 217 MiB, and at 221 with twelve clients and a slow link.

**Attacked.** Five queries over 290 MB of long and short strings, alone and some of them six at once, with no peer out, four frozen and four dead. None hung, was told `overloaded` or gave a wrong answer. The heaviest took 4.4 s with four out, where it had taken 1.6.
Six of it at once took 15 s and 30, where they had taken 6 and 8, and one of those twelve passed its timeout of 30 s.
