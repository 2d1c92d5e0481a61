# 1260. `drain` and `remove` let a peer go with given-up rows that the search has not found

**Fixed.** A tester of the core found it. After a `recover` five members were late, so the search found nine holders. Others were drained and removed at once, and 2,000 acknowledged rows never reached the trash.

**Cause.** A drain counted only stripes, and no more of them than the catalog called degraded. Given-up rows are in loose pieces, in stripes that the catalog does not list, or behind the kept appends, which are all that a move need copy.

**Fix.** While its cell's search has anything left, a peer that answers is asked for the same inventory as the search takes, and goes only if that has nothing given up. A silent peer can still be removed, since that is how a search ends without it.
Any move had the same mistake, so a former member now keeps a fragment with given-up appends until the search has them.

**Cost.** Such a drain waits until the silent peers are back or removed, even if all its rows were found.

**Tests.** `tests/recovery/test_drains_during_a_search.py`.
