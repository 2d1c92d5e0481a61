# 296. A relative bound is lost in a product with a decimal or a sum

**Fixed.**

**How it showed.** Found by a tester of the clients. `approx_count_distinct(k) * 1.5`, `* sum(v)` and `100.0 * approx_count_distinct(k) / count(*)` had confidence 0, though a relative bound is said to survive an exact factor.

**Cause.** Typing casts the count to a decimal first, and a bound was followed only through a cast to `DOUBLE`.

**Fix.** It is also followed through a cast among integers and decimals that drops no decimal place (`sql/src/bounds.rs`). Such a cast keeps the value or fails.

**Cost.** None.

**Tests.** `test_bounds_of_products.py`.

**Attacked.** In 21 formulas no bound was wrongly kept. A cast to a bare `NUMERIC` still loses it.
