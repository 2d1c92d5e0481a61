# What a short query costs

## The problem

Dashboards were 4.0 times faster than DuckDB, and should be 5. A rollup answers for 99% of their rows, so we took the other 1%
to be the cost. A profile by thread showed a second one: the relay's one I/O thread was busy for 6 to 16 ms of each query, and
a whole query had taken 18. A week on 28 peers is two homes and their detours, which was over 120 calls from that thread.

## What was built

- **The roll call is made only if it is needed** (82f8094). Each task's first step looks up every stripe at its member, so ten
  holders that answer are ten members that have them all. The relay counts those *witnesses*, and calls the roll if there are
  fewer, if a task fails, or after 100 ms (now ten patiences). A later round of the same job needs no witnesses. Where a rollup leaves edges, a few
  whole stripes go to the tasks too, since the holders are waited for anyway.
- **Calls are begun in one go** (1758f4c). `strace` showed some 70 writes to 27 peers. A `FuturesUnordered` that holds others
  yields after every second one, and each yield flushed the connections.
- **A short task with no filter gets its rows from the time's holder** (1758f4c), which visits the same zones anyway. Measures
  with no keys are folded at once in all their families.
- **A member keeps each day's sums beside a sheet's hours** (82f8094), in memory only, if they are under half the size.
- zstd's context is made once for each thread. Making one runs `cpuid`, which traps in a virtual machine: that was 4.4 ms of
  each `rtt_percentiles`, at the relay.

100 million rows, no appends, no hedges. Three clusters ran at once on copies of the same files and 7 cores, and were asked in turn, so
that all met the same disturbances, of which there were many. Medians of 24, in ms of CPU:

| | all peers: 68faec8 | with 82f8094 | with 1758f4c | the relay's I/O thread: 68faec8 | with 82f8094 | with 1758f4c |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `totals` | 123 | 111 | 110 | 7.5 | 7.0 | 6.2 |
| `bytes_by_hour` | 112 | 114 | 98 | 9.0 | 9.7 | 7.9 |
| `apps_in_region` | 226 | 189 | 167 | 12.5 | 12.1 | 8.3 |
| `busiest_switches` | 282 | 193 | 187 | 17.7 | 13.1 | 13.4 |
| `rtt_percentiles` | 149 | 120 | 115 | 8.6 | 7.9 | 7.6 |
| `duration_histogram` | 92 | 85 | 88 | 7.6 | 7.0 | 6.5 |
| `errors_by_day` | 51 | 54 | 45 | 7.4 | 6.3 | 5.8 |
| `worst_ports` | 124 | 112 | 110 | 10.1 | 8.0 | 8.9 |
| geometric mean | 129 | 114 | 107 | 9.6 | 8.6 | 7.8 |

The geometric mean of the waits went from 63 to 55 ms, on cores that were shared with much else. If waits follow CPU, 4.0 times
would now be about 4.8. The repeat of the side-by-side could not show it: see [results.md](results.md).

## Wrong guesses

We expected the relay's time to fall by 40% with the roll calls, which were nearly half of its calls. It fell by a tenth. A call that shares
a write is cheap. What costs is each write, and waking the peer at its other end.

The roll call first waited only as long as a ping may, 20 ms. On a busy machine it was then made every time.

Fetching an edge's zones before judging them, so that their cache misses overlap, did not make them cheaper that we could see.

## What is left

The profile is flat: the largest entries are copying blocks from the page cache and waking threads, at about 4% each. A day's stripes
have late rows in each edge hour, and each slice of each reads a block of every column for a few of them.

- Buckets of a minute would leave a sixtieth of those rows. But 480 keys would have 5 million cells a week, and more
  cells would be a single row, which a builder must not see. It was not built.
- A detour costs as many tasks as its home for as long as its one stripe is open, which may be 30 minutes.
- The top of a rollup's keys takes a second round, which asks every task again.
