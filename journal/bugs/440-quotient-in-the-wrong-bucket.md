# 440. `width_bucket` puts a quotient on an edge into the wrong bucket

**Fixed.**

**How it showed.** Found by a tester of the clients. `width_bucket(ms / 1000.0, 0, 1, 100)` put 290 ms into bucket 29, and PostgreSQL puts it into 30. That breaks promise 14.

**Cause.** A quotient of decimals is a double here, and the fix of [405](405-arithmetic-on-quotients.md) gave back its digits only to `+ - * / %`.

**Fix.** Where PostgreSQL would take the value and the bounds as `numeric`, and one is a double here, `numeric_width_bucket` is called. It is exact if each of the three stands for a decimal, and otherwise computes as before.

**Cost.** More work for each row of such a histogram, which was not measured. A rollup with such a key must be made again to serve queries. The peers have one more function.

**Tests.** `test_a_quotient_on_the_edge_of_a_bucket_is_in_it` and the next in `test_quotients.py`.

**Attacked.** A tester found that the seconds of `date_part` were now put into buckets exactly too, where PostgreSQL takes them as doubles. They are doubles again, which has a test.
Those that come through a subquery's column, and a quotient of a whole field such as `date_part('minute', ts) / 100.0`, still count as `numeric`, as they do elsewhere. On an edge they get the exact bucket, and PostgreSQL may give the one before.

**Checked.** The check of the promises found that this went too far: a `date_part` anywhere below `width_bucket` made it compute in doubles, even under `::NUMERIC`, under another cast, or in the condition of a `CASE`.
Now only the path of the value is followed. The test is `test_but_not_a_numeric_that_is_made_from_them`.

**The rest.** Since `numeric` became [a type](../numeric.md), `date_part` is a double wherever it has been, and `numeric_width_bucket` is gone. `tests/numeric` has the tests.
