# 204. A relay that is cut off has expired rows called lost

**Fixed.**

**How it showed.** In the promise check's `feeders-cut-off` (7b7752d, seed 2201), with three peers cut off from the voters. A query at an old snapshot began just as that snapshot's rows were deleted.
After 2.7 s it was told that some rows have fewer than 10 fragments within reach, and to bring peers back. Promise 38 gives it `expired`, and promise 23 allows no lost range with so few peers out. No rows were wrong.

**Cause.** A relay that finds too few fragments looks at the latest view. If it cannot reach the voters, it waits 2.5 s and takes the view that it has (`latest_view` in `query/src/relay/mod.rs`), so it reports the stripes as lost.
The root asks other relays. They have seen the deletion, and say `Dropped`. But `relay_that_lacks_nothing` took only a clean census for an answer, so the first relay's word stood.

By reading, a query that names no snapshot then fails too, where it should begin again, and a table that is dropped meanwhile gets `range_unavailable` for `unknown_table`.

**Fix.** A second opinion of `Dropped` ends the round, as one from the first relay does. The root then looks at the latest view. It does so too before it names any lost range, since no second opinion may come
(`check_not_deleted` in `query/src/root/mod.rs`). A root that cannot reach the catalog either goes by the view that it has.

**Cost.** A query that fails with lost ranges reads the latest snapshot once more, and waits up to 2.5 s if it cannot.

**Tests.** `test_stale_relay.py`, which cuts off a single feeder, and in its second test also the root from every other relay.

**Attacked.** `feeders-cut-off` passed on 0e360f1 with another seed, which shows little, since the window is narrow. By reading, the first relay's word still stood if no other relay gave its opinion within 2 s,
for the root did not then look at the horizon itself. The second test brought that about, for expired rows and for a dropped table, and it is mended.

**Attacked again,** with no snapshot named and the table made anew. No range was falsely called lost.
