# 273. A look-up table's unmatched rows are grouped afresh for every page

**Fixed.**

**How it showed.** Found by a tester of answers, on an idle cluster. The first group by `avg` of `hosts LEFT JOIN traffic`, with 400,000 hosts and 100 rows of traffic, was refused as `too_large`. A top-k is promised for any number of keys.

**Cause.** The root answers for the unmatched rows itself. For each page it grouped them all, and cut the page out. With eight pages in flight it held eight copies.

**Fix.** It groups them once for each job, and every page of every round is cut from that (`sql/src/join/union.rs`).

**Cost.** The root keeps that one copy until the aggregate is finished.

**Tests.** `test_the_first_few_of_many_unmatched_rows` in `test_lookups.py`.

**Attacked.** Top-k, medians and distinct counts over a left join of 400,000 look-up rows were answered.
