# Above the aggregate: binding names and unnesting subqueries

## The problem

An outside check found five wrong answers in what DataFusion ran over our aggregates: the key of an outer join with `USING`,
`EXCEPT ALL` and `INTERSECT ALL`, `NOT IN` with a NULL, a correlated `count(*)` under `IN`, and `percentile_cont`. Our fuzzer
had never looked there. Reading DataFusion's code showed two causes behind the first four.

- **Its binder knows a column by how it prints.** `USING` has no column of its own, and expressions that print alike are taken for
  one. We already had three workarounds for this: labels on casts, invisible suffixes on names, and a guard on numbers in
  `GROUP BY`. All three are gone now.
- **Its subquery rules match shapes.** Each pulls one kind of test up out of one kind of subquery, and the cases between the shapes
  are wrong or refused.

## The options

| option | for | against |
| --- | --- | --- |
| Rewrite the five cases in the syntax tree | smallest | `USING` needs every relation's columns, so half a binder anyway; the siblings stay |
| Refuse them | safe | `USING` and `NOT IN` are everyday SQL |
| Run a correlated subquery once for each outer row | plainly right | quadratic, where an equality used to be a hash join |
| **Bind the clauses ourselves, and unnest by one general method** (kept) | removes both causes, and all of DataFusion's logical rules | about 1,500 lines |

None but the last was built, so there are no timings to compare. DataFusion still parses, binds scalar expressions, and runs every
operator.

Each column gets a name that no other has (`algebra`). `INTERSECT`, `EXCEPT` and `DISTINCT ON` become windows, and grouping sets
become a union, which lets them work on a table's rows too. A subquery is run once for the distinct values of the outer columns that it reads
(`above::decorrelate`), summed up, and joined back (`above::unnest`). The outer rows are computed once and kept, so that `random()` or a
`LIMIT` among ties cannot make the two uses disagree.

## What the fuzzer found next

Of its first 3,000 queries 271 failed. One was a wrong value (`percentile_cont`), and the rest were errors on valid SQL.

- About 100 were the parser's: it cannot read `((SELECT ...) UNION (SELECT ...))` as a value.
- About 20 came from DataFusion's rule that adds sorts. It reasons about equal and constant columns, and then fails its own checks. We
  replaced it by one that always sorts (`above::arrange`). Two windows with compatible orders now sort twice.
- `lag` takes only a constant default, and a NULL with no type could not be cast.
- Later, join keys that print alike clashed in the physical planner: the same cause once more. Keys are now columns first.

The fuzzer missed two things that chosen cases found. A correlated `ORDER BY ... LIMIT` lost its order if the key was not in the
select list: a bug of ours, and the generator now writes such queries. And `corr` and `regr_slope` were off by 1e-9 on values near 1e9, so
they now use exact sums, as the variances do.

Longer runs found three more: a decimal was compared with a subquery's doubles as a decimal, a `RANGE` distance was cut to the digits of a
decimal key, and our regressions gave NaN where PostgreSQL gives NULL. And an existing test caught a mistake of ours: with its
filter inside it, a join that gives no rows never yielded to a timeout.

After those, of 22,000 queries (5,500 each from seeds 1081, 2023, 3017 and 5000) none was wrong. 12,852 gave rows and 8,919 gave none;
PostgreSQL refused 176, and we refused 53 in ways that docs/sql.md lists.

## Guards

A join runs before the expression that reads it, so at first `CASE WHEN x <> 0 THEN (SELECT y / x ...) END` divided by zero. Now the domain holds
only the rows that reach the subquery (`above::reach`). That is no help if it is uncorrelated, or fails at the peers. Skipping it when no row wants it
would mean keeping the outer rows first, of which there may be only a million. So it is run, its error is kept, and the first row that uses its value
raises it. Subqueries that nothing guards are planned as before.

## Left open

- The rows under a correlated subquery are kept, and so may number at most a million.
- A CTE that is read twice is computed twice from the same gathered groups. With `random()` in it, that is refused.
