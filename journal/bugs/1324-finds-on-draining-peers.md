# 1324. Given-up rows on peers that were being drained never reached the trash

**Fixed.** A new script of the simulation found it. Five holders were drained while they were off. Once they were back, each search found the rows, and the catalog refused each report.

**Cause.** The holders had lost their last seats, and a draining peer without a seat may join no new group. So the drain waited for the search, and the search for the drain to be called off.

**Fix.** The group of a find may have such peers, since they hold the rows already. The drain then moves the stripe like any other.

**Cost.** None.

**Tests.** `simulate 41 --deletions`.
