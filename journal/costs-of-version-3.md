# What the fixes of version 3 cost

Method: `./shardcount bench --rough --rows 20M --queries 400 2>/dev/null` (28 peers; it checks every answer), release builds, on a fresh 32-core AMD EPYC virtual machine running nothing else, on a shared host. The old commit (5a180357) and the new (eb55b24e) ran in turn, three times each, with no warm-up.

| Run | Commit | p99 (ms) | Median (ms) | CPU seconds | Wrong / failed | Wall (s) | Wait for host CPUs (s) | Seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 109.4 | 22.0 | 1021 | 0 / 0 | 94.1 | 5 | 2880954441 |
| 2 | new | 265.0 | 21.6 | 1172 | 0 / 0 | 108.4 | 3 | 1229459641 |
| 3 | old | 164.6 | 20.3 | 974 | 0 / 0 | 93.0 | 18 | 1128378455 |
| 4 | new | 274.9 | 42.6 | 1188 | 0 / 0 | 104.5 | 465 | 3708443012 |
| 5 | old | 187.8 | 27.6 | 1074 | 0 / 0 | 101.1 | 259 | 3646665353 |
| 6 | new | 131.1 | 26.8 | 1256 | 0 / 0 | 107.5 | 226 | 688895454 |

Old to new, by the median of each commit's three runs:
- p99: 164.6 to 265.0 ms (+61%), **above** the old range (109.4 to 187.8); one new run lies within it.
- Median latency: 22.0 to 26.8 ms (+22%), **within** the old range (20.3 to 27.6).
- CPU seconds: 1021 to 1188 (+16%), **above** the old range (974 to 1074), as is every new run.
- Wall time: 94.1 to 107.5 s (+14%), **above** the old range (93.0 to 101.1), as is every new run.

Three runs each cannot show how much of this the fixes caused: each run drew its own seed and faults, and the host was busy during runs 4 to 6.
Run 2 had two peer deaths, the others one. Its slowest query took 4.8 s, its append p99 was 5.1 s (others: 0.19 to 0.36 s), and its degraded stripes were not yet repaired at 76 s (none unreadable).
Run 6 refused 0.235% of append attempts (old commit: at most 0.003%).
