# Planning: how much of DataFusion to use

## The problem

A dashboard query has about 10 ms in all, and planning comes before the first message leaves. The aim was under 1 ms
for planning and for the work above the aggregates together. And the answers must be PostgreSQL's, which in a dozen places
DataFusion's are not.

## The options

**DataFusion as it comes**, with a rule that swaps an aggregate over a table for an extension node, was the starting
design. It was never built in full. Its floor was measured instead: a stock session on one partition and *empty* tables.

**Its binder and operators, without its optimizer** (kept). We bind with `SqlToRel`, type in one pass of our own, cut the
aggregates out, and run no rule at all on a straight line of projections, filters, sorts and limits. Only a plan with a
join, window, union, subquery or second aggregate gets rules: 7 logical ones of 25, and 5 physical ones of 21.

`cargo bench -p shardcount-sql` plays back recorded replies for 100,000 rows, 1,000 times a query. These are medians in
µs, from two runs on a 32-core machine at a load of about 100, which is why they differ so much.

| query | rows | our planning | our run, with finishing the states | stock, empty tables |
| --- | --- | --- | --- | --- |
| totals | 1 | 183, 200 | 43, 51 | 829, 1,083 |
| bytes_by_hour | 190 | 169, 293 | 64, 114 | 735, 1,164 |
| errors_by_day | 32 | 243, 371 | 92, 144 | 1,210, 1,195 |
| worst_ports | 25 | 208, 169 | 131, 105 | 1,328, 882 |
| top_subscribers | 100 | 202, 192 | 230, 215 | 1,232, 1,112 |
| loss_to_network | 0 | 321, 287 | 86, 81 | 1,462, 1,218 |
| range over the mix (stock can plan 15 of 19) | | 95 to 371 | 37 to 319 | 735 to 1,675 |

The worst p99 was 768 µs for planning and 427 µs for a run; an earlier run had a planning p99 of 1,095 µs. The first
statement at a peer takes 3.5 ms, to build the function tables. No plan is cached: at 0.2 ms there is little to win.

Speed was the smaller reason. The stock simplifier folds constants with wrapping arithmetic, so it could not have been
kept anyway. And with no rule moving filters, a guard stays in front of what it guards.

Since then our own binder and rules have replaced the logical ones, and most of the physical: see [relational.md](relational.md).

## One evaluator

Above the aggregates every scalar expression goes to DataFusion as one opaque function, behind which is the evaluator
that the peers use. The other way was to replace its operators one by one with checked ones. That makes two
implementations of every cast, and any operator that we forgot would wrap silently; this way it is refused.

A sum of integers is `Decimal128(38, 0)`, and must stay an integer under `/`. DataFusion has no room for a type of ours,
so a decimal with no fraction gets at most 37 digits, and 38 means an integer.

## What went wrong

- **A wrong answer, found in the fuzzer's first 2,000 queries.** For `GROUP BY a, a` DataFusion keeps two keys and one
  output column, so a key came back in place of a count. Keys are now made unique, and the widths are asserted.
- DataFusion names columns by their expressions *without casts*, so `GROUP BY ts::DATE, ts::VARCHAR` clashed. Giving
  our aggregates other names (19df941) mended only aggregates. Now each cast wears a label until it has been bound.
- It compares a `DOUBLE` with a decimal as `DECIMAL(30, 15)`, and a timestamp with a string in nanoseconds, which end in
  2262. We write our own casts first.
- **Limiting depth does not limit work.** We guessed that it would. Eighteen nested `coalesce` calls took 973 ms to
  parse, and ten unclosed `position(` more than 4 s, by backtracking; with a budget of attempts, and without named
  arguments, the whole plan takes 7 ms and the refusal 2 ms. Ten `CASE`s in functions took 102 ms to type, and eighteen
  more than 4 s. Forty CTEs that each read the last twice hung the binder, and sixty that each added to an expression
  overflowed the stack. Each has a bound now, and a test.
- Making *every* operator yield to the runtime hung plans more than 128 operators deep: each took one of the task's 128
  turns on the way down, and no leaf ever got one. Only joins need to yield.
- Sorting 900,000 groups, about 20 MiB, was refused at a limit of 128 MiB. We had cut them into slices, and each slice
  was charged for its whole buffer. They are copied now.

## Left open

A `HAVING` keeps a `LIMIT` from reaching the peers, and is not itself applied page by page. So over more than 64 MiB of
groups it fails with `too_large`, even if few would pass.

## The long run of the fuzzer

100,000 queries on 500 random tables (seeds 5000 to 5499), on 28 peers, half of them with 1 to 4 peers frozen: 99,997
agreed with DuckDB. The other 3 were refused as overflows, where the generator had subtracted two arbitrary integers
without widening them; it does now. That run was made before the last changes to sorting, quantiles above an aggregate
and `to_char`. On 14 peers the fuzzer also finds queries that get no answer while peers are out: see the end of
"What is refused" in docs/sql.md.
