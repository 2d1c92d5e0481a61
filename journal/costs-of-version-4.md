# What the fixes of version 4 cost

Method: `./shardcount bench --rough --rows 20M --queries 400 2>/dev/null` (28 peers), on a fresh 32-core virtual machine (AMD EPYC) running nothing else, on a shared host. Each commit was built with `cargo build --release --locked --bin shardcount` and ran its own `bench`. The old commit (80fad5c5) and the new (2ca3a453) ran in turn, three times each, with no warm-up, and no run was left out. All 2,400 answers were checked: none was wrong, and no query failed.

| Run | Commit | p99 (ms) | Median (ms) | Slowest (ms) | CPU seconds | Wrong / failed | Wall (s) | Wait for host CPUs (s) | Seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 161.8 | 20.6 | 3220.3 | 1152 | 0 / 0 | 113.1 | 13 | 413410831 |
| 2 | new | 95.9 | 18.6 | 156.7 | 944 | 0 / 0 | 93.3 | 3 | 546976159 |
| 3 | old | 93.3 | 18.7 | 288.2 | 1003 | 0 / 0 | 103.6 | 1 | 547880470 |
| 4 | new | 92.6 | 19.8 | 339.6 | 1048 | 0 / 0 | 103.3 | 2 | 4162329223 |
| 5 | old | 102.9 | 18.6 | 211.7 | 959 | 0 / 0 | 99.9 | 5 | 815073058 |
| 6 | new | 150.0 | 18.3 | 5802.6 | 1011 | 0 / 0 | 102.6 | 2 | 2727695531 |

| Run | Commit | Append p99 (ms) | Bulk load (rows a second) | Loading by small appends (rows a second) | Largest peer (MiB) | Disk bytes a CSV byte, at the end | Peer deaths |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 182.8 | 3,169,000 | 413,000 | 155 | 0.629 | 2 |
| 2 | new | 500.9 | 3,275,000 | 416,000 | 157 | 0.654 | 1 |
| 3 | old | 174.2 | 3,423,000 | 414,000 | 169 | 0.638 | 2 |
| 4 | new | 162.7 | 3,327,000 | 404,000 | 158 | 0.639 | 1 |
| 5 | old | 182.1 | 3,003,000 | 420,000 | 175 | 0.645 | 1 |
| 6 | new | 130.2 | 3,362,000 | 434,000 | 158 | 0.679 | 2 |

Old to new, by the median of each commit's three runs:
- p99: 102.9 to 95.9 ms (-7%), **within** the old range (93.3 to 161.8), so it does not count as a gain; one new run lies below it.
- Median latency: 18.7 to 18.6 ms, **within** the old range (18.6 to 20.6); one new run lies below it.
- Slowest query: 288.2 to 339.6 ms, **within** the old range (211.7 to 3220.3); one new run lies above it, at 5.8 s, and one below.
- CPU seconds: 1003 to 1011 (+1%), **within** the old range (959 to 1152); one new run lies below it. In the timed part the peers used 7.7 to 8.1 cores (old: 7.3 to 8.1).
- Wall time: 103.6 to 102.6 s (-1%), **within** the old range (99.9 to 113.1); one new run lies below it. The timed part, whose queries come at random moments, went from 81.5 to 79.7 s.
- Appends: the median wait was 41.9 ms for both (old range: 40.9 to 42.4) and the slowest went from 2.8 to 3.0 s (1.7 to 4.4), both **within** the old range. Their p99 went from 182.1 to 162.7 ms (-11%), **below** the old range (174.2 to 182.8), but one new run lies far above it, at 500.9 ms, so it does not count as a gain.
- Bulk load: 3.17 to 3.33 million rows a second (+5%), **within** the old range (3.00 to 3.42).
- Loading by small appends: 414,000 to 416,000 rows a second (+1%), **within** the old range (413,000 to 420,000); one new run lies above it and one below.
- The largest peer's private memory in the timed part: 169 to 158 MiB (-7%), **within** the old range (155 to 175).
- Disk bytes a CSV byte, at the end: 0.638 to 0.654 (+3%), **above** the old range (0.629 to 0.645); one new run lies within it. Just after loading: 0.586 to 0.581 (-1%), just below the old range (0.583 to 0.594), but too little to count as a gain.
- Degraded stripes: the longest spell was 22 s for both, **within** the old range (20 to 24); one new run took 53 s. The most degraded in it went from 60 to 110, **within** the old range (43 to 153).

Run 6 had the slowest query (5.8 s), the longest spell of degraded stripes and the most disk bytes. Run 2 had the worst append p99, and run 4 the slowest loading by small appends. Run 1 had the worst p99, median latency, CPU time and wall time, and the slowest append (4.4 s). Every run refused 0.000% of query and append attempts, and none reported an unreadable stripe.

Three runs each cannot show how much of this the fixes caused, since each run drew its own seed and faults. A death emptied a disk in all but runs 4 and 5. A fault hit the catalog's leader only in run 2, so the old commit was not measured under that fault, and these runs cannot tell whether that run's append p99 came from the fault or the fixes. The causes of the worse figures were not looked for.
