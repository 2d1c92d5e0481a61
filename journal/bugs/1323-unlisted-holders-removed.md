# 1323. `remove` let go of unlisted peers that had the only given-up rows

**Fixed.** Found by an independent tester of the operator's tools. They had joined in the lost end and run throughout. Once five were wiped, the rows were gone.

**Cause.** An unlisted peer was held back only while a listed stripe was degraded.

**Fix.** While a salvage is open, one that has any fragment or piece is refused. A restart lists it, and it is then searched.

**Cost.** None.

**Tests.** The second of `recovery/test_lost_cell.py`.
