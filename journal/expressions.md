# Scalar expressions

## The problem

Every peer evaluates every query's expressions, so they must be cheap to send and to start. They must follow PostgreSQL
and never give a wrong number. DataFusion's serialised plans change between versions and need a session; its integer
arithmetic wraps, and its casts truncate.

## Options

Neither alternative was built; reading the sources settled it.

| | |
| --- | --- |
| Send SQL text, and plan on each peer | a parser and a session on every peer for every query, and peers of two versions could disagree |
| Send our own tree, compile it to DataFusion's physical expressions | arithmetic, casts and comparisons of doubles would each need replacing, and labels would become strings |
| **Send our own tree, and walk it** | nothing to compile. Arrow's kernels still do the work; the functions have [their own story](scalar-functions.md) |

## Doing less for each row

- An expression of one coded column (labels, runs, a narrow range of integers) is evaluated on the dictionary. That may
  hold values that no row has, so an error there proves nothing, and the rows themselves are then evaluated.
- Equality with a string, `IN` and `in_subnet` are tested on tags.
- `CASE`, `coalesce`, `AND` and `OR` narrow the rows only for a part that can fail.

In ns a row, with `examples/kernels.rs` on a busy machine (see grouping.md). The first version is edfb10f.

| | first version | now | what changed |
| --- | --- | --- | --- |
| `in_subnet(dst_ip, '10.0.0.0/8')` | 5.4, 8.9 | 0.16, 0.41 | a range of tags, and no address made for each row |
| `sum(bytes * 8)` and a `sum(CASE ...)` | 7.4, 11.9 | 1.7, 2.4 | overflow is ruled out once from the batch's ends; Arrow's `zip` is not used for numbers |

## What went wrong

- `date_bin('6 hours', ts)` was not seen to be hourly, because its stride arrived as a cast of a string. The conversion
  now folds constants itself.
- `GROUP BY name = 'x'` failed: once the test had been taken out to run on tags, its stand-in looked like a stored column.
  This crate's fuzzer had no boolean keys, and now has.

## Left out

Strings computed for one batch may take 48 MiB, and more is `too_large`.
