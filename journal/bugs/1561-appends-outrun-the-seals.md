# 1561. Appends outrun the seals, and the members' memory grows

**Fixed.** A review suspected it ([1120](1120-lesser-faults.md)), and a developer showed it.

With stripes of 100 rows, 64 clients made 22,000 stripes in 40 s on 14 peers, of which 17,300 were unsealed. The fullest peer had grown from 34 to 126 MiB, and the seals had not caught up 90 s later.
It was not shown with stripes of the default size.

**Cause.** A member seals two stripes at a time, and nothing told a writer how many were waiting.

**Fix.** While over 2,048 closed stripes of its cell have under ten seals each, a writer holds each append for a second, in its turn (`peer::append::admission`). So the turns bound a writer to 256 small appends a second, or 16 large ones.
It does not wait for the seals themselves, since stripes that can never be sealed would then stop all appends. Many writers that each use all their turns on tiny stripes could thus still outrun the seals. That was not tried.

**Cost.** In that state an append takes a second longer, and one that finds no turn within 3 s gets `overloaded`. By two testers' reading, over 2,048 stripes that can never be sealed would keep a cell in that state.

**Tests.** `tests/overload/test_seals_that_fall_behind.py`.
