# SQL out of the data path

**The problem.** `aggregate` held the scalar language, the scan kernels, the root's drivers and a join planner. Five of its source files named DataFusion, so
`aggregate`, `rollup` and `query` could not begin to compile until DataFusion had. `query` also depended on `sql`, though ARCHITECTURE.md said that it must not know SQL.

**The move.** The language became the crate `expr`. The conversion from DataFusion's expressions, the functions' declarations, the join planner and the reader of look-up
tables went to `sql`. `query::Engine::run` now gives a `Scatter` to a closure, and `peer` runs the SQL query in that closure. No serialised type changed.

These are the distinct crates under each, by `cargo tree`, with build dependencies:

| crate | to build, before | after | to test, before | after |
| --- | --- | --- | --- | --- |
| `expr` | | 127 | | 127 |
| `aggregate` | 247 | 140 | 309 | 140 |
| `rollup` | 248 | 141 | 258 | 153 |
| `query` | 327 | 227 | 327 | 229 |

`query/tests/without_sql.rs` fails if DataFusion or sqlparser comes back. Neither the time of a cold build nor the speed of the kernels was measured.
Three small functions that run for each row are now called across a crate's edge, and were marked `#[inline]` for that reason alone.

## What was not a plain move

- **Errors.** `?` used to convert between our error and DataFusion's. Only a crate that owns one of the two types may implement `From`, and `sql` owns neither.
  A Cargo feature of `expr` would have kept the conversions, but a workspace's build unifies features, so `expr` would again wait for DataFusion. That was reasoned, not tried.
  `sql` calls `to_datafusion` and `from_datafusion` instead.
- **Folding constants** went through DataFusion's `ScalarValue`, only to read one row of an array. `Expr::constant` reads the row itself.
- **`Words`** is used by the evaluator and by the kernels, and one of its methods needed the grouper's heap. The type went to `expr`, and that method stayed as `named_words`.
- **`query` cannot simply return a `Scatter`.** A query that finds no memory is run again from its start, under a new account, so `query` must own the loop.
  It also has to know whether the work gave up for want of memory or failed by its own fault. `query::Halt` says only that.
- **The kernels' tests and two examples** give their cases in SQL. They moved to `sql` with every case as it was. The price: testing `aggregate` or `expr` alone runs only
  unit tests, so run `sql`'s `kernels` too after a change to either. Writing the cases as trees of `Expr` would have made them far harder to read.
- **Two imports ran upward** from the kernels: `ANSWER_BYTES`, which now stands beside the keys, and `Grouper::for_ask`, which only tests and examples called.
