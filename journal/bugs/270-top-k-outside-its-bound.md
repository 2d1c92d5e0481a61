# 270. `approx_top_k` breaks its bound among many values of like weight

**Fixed.**

**How it showed.** Found by a tester of answers, on a healthy cluster. With 700 values of 20 rows each, the list of one had a weight of 40, and a bound of 19 at confidence 0.99.
Of 40 such answers, 30 were outside the bound. That breaks promise 12.

**Cause.** The bound was a count-min sketch's for one value that is chosen beforehand. But the list was of the highest estimates among thousands, which are just those that collide in every row.

**Fix.** The estimates have no say in which values are listed: those are the truly heaviest ([bug 271](271-top-k-depends-on-the-cut.md)). And the bound now covers all k weights of a list at once (`aggregate/src/state/frequent.rs`).

**Cost.** The bound is `(100 k)^(1/5) / 2048` of the group's weight, where it was `e / 2048`: 0.12% for one value, 0.19% for ten and 0.31% for a hundred, against 0.13%.

**Tests.** `test_the_bound_holds_among_many_values_of_one_weight` in `test_heaviest_values.py`.

**Attacked.** Four lists, flat and skewed, had the true values and kept their bounds.
