# Scalar functions

## The problem

The interface promises PostgreSQL's scalar functions. We offered all of DataFusion's, over a hundred, and compared a dozen with
DuckDB on tame values. An outside check found `extract(day FROM max(ts) - min(ts))` to be 0 for 13 days, `round` of the double
-2.5 to be -3, and a computed NaN to differ from a stored one above the aggregates. Reading on showed more of the kind:
`-INTERVAL '1 day 2 hours'` negated only the day, `x::VARCHAR(3)` cut nothing, and `x::NUMERIC` kept ten places.

## Options

| | |
| --- | --- |
| Keep DataFusion's, and mend each case | every upgrade may bring new functions and new meanings, unchecked. There were already three patches around the call |
| Allow a list of DataFusion's | most need a wrapper anyway: for domains, for the size of results, for nanoseconds that end in 2262, and for types that we do not have |
| **Write them** | most are one line over Rust's own `f64`, `str` and chrono. A table of overloads is then the whole list, and one loop bounds every result |

Only the last was built. Regular expressions are still a library's: we translate the pattern, and refuse what has no sure translation.

## How the list stays checked

A Rust test holds the table equal to the lists in docs/functions.md, and the fuzzer reads its functions from that page. It fails
if any entry has not agreed with PostgreSQL on a value that is not NULL, in each of three places. One seed compares about
15,000 values, and about 0.4% are refused, mostly odd spellings of times.

It found these in the new code: `ILIKE` folded case otherwise than `lower`; `round(x, n)` had no room for a carry when `n` was
a column; `nullif(date, timestamp)` gave a timestamp; `log(b, x)` took a subnormal for a power of `b`; a malformed pattern
failed beside a NULL; and a literal in quotes was refused beside a boolean or an interval. It also found that PostgreSQL's
`right(s, -2147483648)` gives all of `s`, which we do not copy.

Spellings tried by hand showed what a fuzzer that writes parentheses cannot: `-2 ^ 2` was -4, and `x ISNULL` was `x` under a new name.

## What it costs

The CPU time of all 14 peers for a query over 400,000 rows, in ns a row: the least of three runs on a busy machine. About 30 is the query itself.

| | DataFusion's | ours |
| --- | --- | --- |
| `extract(minute FROM ts)` | 68 | 71 |
| `extract(dow FROM ts + INTERVAL '1 minute')` | 162 | 98 |
| `length(s)`, `lower(s)`, `split_part(s, '/', 2)` | 92, 89, 114 | 111, 123, 153 |
| `s ~ 'a[0-9]b'` | 111 | 118 |
| `ln(x)`, `round(x)` | 51, 44 | 51, 46 |
| `n / 8.0` | 43 | 71 |
| `x::DECIMAL(12, 2)` | 651 | 336 |

`round(x, 2)` went from 45 to 325 while every double was written out in 15 digits. Now only those near an edge are.

## What was not obvious

- **Mending `round` broke `round(avg(n))`.** A mean is a double here and a `numeric` there, so rounding halves to even would
  have turned a right 3 into 2. A real `numeric` type of any length was too much for this. The planner traces an operand to where it
  comes from instead (`typing/numeric.rs`), and so too for `extract(...) / 2`.
- **One NaN.** DataFusion groups, joins and sorts by bits. Wrapping each of its keys would miss the next operator; giving a double
  its one form wherever it is made cannot. The price is that `-0` is shown as `0`.
- **Intervals have no one form.** `1 month` equals `30 days`, but adds differently. Keys and extremes keep only the length, and used
  to give the other form back silently. Now those that would not come back the same are refused. Differences of timestamps always do.
