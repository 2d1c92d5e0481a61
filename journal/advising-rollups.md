# Advising a rollup

**The problem.** `EXPLAIN` printed operators, but not the one thing that decides a query's speed here: its route. To get a query onto the coded
route, an analyst had to work out a rollup from the rules of fitting and of privacy.

## Foretelling the route

| option | against it |
| --- | --- |
| A dry run through every cell's relay | A second path through the relay, and a round of messages to keep right under faults |
| **Ask the relay's two questions at the root: does a rollup fit, and is the job linear?** | It does not know that a scan would be cheaper than a rollup of many keys, and sees only its own cell's builds |

`EXPLAIN ANALYZE` is there for the exact answer. On 42 peers with 600,000 rows, the foretold route took at least 93% of the rows of each of the benchmark's
19 queries. Six were coded already, one waited for a build, nine got advice, and three have an aggregate that does not add up.

## The keys

A filter must be decided by the keys. Making every filtered column a key would give useless advice for `bytes > 100000`, which would have a key for
nearly every row. A rollup with the test as its key did not fit, because a job turns comparisons into ranges of columns. So fitting now accepts keys that
are tests, if together they say exactly the job's range. Equality still makes its column the key, since one rollup then serves every region.

That is wrong for `subscriber_id = 7`, and nothing at the root knows how many values a column has. The advice says when it pays, and
a rollup with over 100,000 keys is abandoned, which `EXPLAIN` then reports.

## Writing it

Expressions are written back from their typed form, and not every operation has a spelling. Keeping a complete inverse of the parser right would burden
each new function. Instead the advice is planned like any statement and fitted to the query before it is shown, so a gap costs the advice and never makes it wrong.
