# 424. With four peers dead, stand-ins for long strings wait for each other's memory

**Fixed.** A tester of the core found it. 14 idle peers had one append of 30 strings, 59 MB in all and 10.8 MB in its heaviest slice.
With four peers dead, `SELECT count(DISTINCT s)` failed in 6 of 8 tries: with `overloaded` after 21 to 25 s, with `timeout`, and once with `too_large`. No answer was wrong.

**Cause.** A rebuild reserved 96 MiB for its ten replies, of a budget of 192. Each task at the stand-in reserved 24 more, and a member needs 24 to make a reply.
With four peers dead, a rebuild needs a reply from every peer that is left, the stand-ins too. So each held its room, and waited for a reply that the others had no room to make.

**Fix.** Where the ten replies would take over 48 MiB, a query's slice is rebuilt by a *ring*, as for tables of two families (`rebuild::ring`). The members add up their shares on the way, 262,144 symbols at a time, and the stand-in gets only the sum.
It needs no new message. An earlier try gave the room back as the replies came. That answered 9 of 12 queries, and let tasks read with no room reserved, so it was not kept.

**Cost.** Such a rebuild takes more CPU, and its hops follow each other: four slices of 10 MB took 5 s of CPU in all. Only the missing slice is stashed, and not all ten.

**Tests.** The last two of `tests/test_long_strings.py`. With eight such queries at once, the largest peer took 211 MiB of its 256.
