# Costly queries

**The problem.** Only single strings had a limit. Two hundred `rpad`s in one `concat` took peers past 1 GiB, a list of
`repeat`s did that to the root while planning, and a step was cancelled only between stripes, so one costly batch kept a core
long after its timeout. Above the aggregate DataFusion ran on the I/O thread, and it does not account for the batch that an
operator is making: a constant of 400 KB in 8,192 rows is 3 GB.

| option | why not |
| --- | --- |
| A cost estimate when planning | It does not know the data, so it refuses good queries or passes bad ones. |
| A quota in the allocator | An allocator may not unwind, and Arrow's allocations cannot fail. |
| A child process with limits, as for Parquet | Every scan and every short query would pay for it, and the simulation could not hold it. |
| **Bounded operations with checkpoints between** | Chosen. |

There are two rules. *No one operation is large:* what would be is done on fewer rows (`expr/src/limits.rs`,
`sql/src/above/guard.rs`), so only a single row can be too large. *Between operations is a checkpoint* (`host::checkpoint`),
which stops work whose future was dropped, and asks the measured budget for room every 2 MiB. The second rule catches
what the first cannot foresee, such as hundreds of states that each grow a little. The client is then told `overloaded`,
since a peer cannot tell whose the memory is. A constant is folded only if that makes it no larger.

**What the tests found after the first version.** A long key that many groups share is spelt out only at the root.
`string_agg(...) OVER ()` copies one result to every row in a single call, which took a root to 29 GB: window functions
are now bounded from their arguments, before they see a batch. `BETWEEN` nested 22 deep is four million nodes.

Moving off the I/O thread let sorts overlap. They then ran their shared 128 MiB out, and a query that fitted alone was called
`too_large`. So each query counts its own part, and gets `overloaded` if the rest was to blame.
