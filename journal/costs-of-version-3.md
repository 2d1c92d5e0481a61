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


## What a later group of fixes cost

The same method: `./shardcount bench --rough --rows 20M --queries 400 2>/dev/null`, release builds, on a fresh 32-core AMD EPYC virtual machine on a shared host. The old commit (ce086e79) and the new (00ce328f) ran in turn, three times each, with no warm-up. All 2,400 answers were checked.

| Run | Commit | p99 (ms) | Median (ms) | Slowest (ms) | CPU seconds | Wrong / failed | Wall (s) | Wait for host CPUs (s) | Seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 99.2 | 20.0 | 154.1 | 875 | 0 / 0 | 95.0 | 2 | 836729310 |
| 2 | new | 149.4 | 20.2 | 535.1 | 1002 | 0 / 0 | 99.1 | 9 | 3785516758 |
| 3 | old | 98.3 | 19.1 | 146.6 | 890 | 0 / 0 | 95.4 | 2 | 1484649102 |
| 4 | new | 97.3 | 19.8 | 685.7 | 1013 | 0 / 0 | 101.6 | 2 | 410445910 |
| 5 | old | 109.6 | 18.5 | 120.4 | 907 | 0 / 0 | 96.7 | 1 | 188106580 |
| 6 | new | 96.6 | 19.1 | 304.3 | 966 | 0 / 0 | 94.4 | 1 | 1323976845 |

Old to new, by the median of each commit's three runs:
- p99: 99.2 to 97.3 ms (-2%), just below the old range (98.3 to 109.6), but too little to count as a gain.
- Median latency: 19.1 to 19.8 ms (+4%), **within** the old range (18.5 to 20.0).
- Slowest query: 146.6 to 535.1 ms, **above** the old range (120.4 to 154.1), as is every new run.
- CPU seconds: 890 to 1002 (+13%), **above** the old range (875 to 907), as is every new run. In the timed part the peers used 7.9 to 8.1 cores (old: 7.1 to 7.4).
- Wall time: 95.4 to 99.1 s (+4%), **above** the old range (95.0 to 96.7); one new run lies below it.
- Appends: the median wait went from 41.2 to 43.9 ms and the slowest from 2.0 to 3.3 s, both **above** the old range in every new run. Their p99 went from 158.0 to 180.5 ms, **within** the old range (156.2 to 208.9).

Run 2 had the worst p99. Its slowest append took 6.8 s, and it refused 0.011% of append attempts (the others: 0.000%). Run 4 had the slowest query, and run 6 the worst median append (56.4 ms). No stripe was unreadable in any run.

Three runs each cannot show how much of this the fixes caused, since each run drew its own seed and faults. Runs 1, 5 and 6 had two peer deaths, the others one; a fault hit the catalog's leader only in runs 1 and 5. The cause of the added CPU time was not looked for.

## What a third group of fixes cost

The same method: `./shardcount bench --rough --rows 20M --queries 400 2>/dev/null`, release builds, on a fresh 32-core AMD EPYC virtual machine on a shared host. The old commit (14b5a88c) and the new (0068cedd) ran in turn, three times each, with no warm-up. All 2,400 answers were checked.

| Run | Commit | p99 (ms) | Median (ms) | Slowest (ms) | CPU seconds | Wrong / failed | Wall (s) | Wait for host CPUs (s) | Seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 84.4 | 16.7 | 775.1 | 858 | 0 / 0 | 97.2 | 1 | 58401316 |
| 2 | new | 117.5 | 17.3 | 513.7 | 911 | 0 / 0 | 100.8 | 1 | 3303091720 |
| 3 | old | 106.9 | 18.2 | 184.9 | 878 | 0 / 0 | 89.9 | 3 | 389270266 |
| 4 | new | 113.8 | 18.4 | 188.1 | 952 | 0 / 0 | 99.1 | 4 | 3461533782 |
| 5 | old | 91.5 | 19.8 | 467.3 | 926 | 0 / 0 | 94.0 | 10 | 2010583976 |
| 6 | new | 107.0 | 18.9 | 260.6 | 950 | 0 / 0 | 97.0 | 12 | 2465029379 |

Old to new, by the median of each commit's three runs:
- p99: 91.5 to 113.8 ms (+24%), **above** the old range (84.4 to 106.9), as is every new run, one by only 0.1 ms.
- Median latency: 18.2 to 18.4 ms (+1%), **within** the old range (16.7 to 19.8).
- Slowest query: 467.3 to 260.6 ms, **within** the old range (184.9 to 775.1).
- CPU seconds: 878 to 950 (+8%), **above** the old range (858 to 926); one new run lies within it. In the timed part the peers used 6.9 to 7.5 cores (old: 6.7 to 7.7).
- Wall time: 94.0 to 99.1 s (+5%), **above** the old range (89.9 to 97.2); one new run lies within it. The timed part, whose queries come at random moments, went from 72.3 to 76.6 s, which adds to both wall and CPU time.
- Appends: the median wait went from 41.7 to 41.6 ms and the slowest from 4.1 to 2.6 s, both **within** the old range. Their p99 went from 191.7 to 162.5 ms, below the old range (171.0 to 234.5), but too little to count as a gain.
- Loading by small appends: 502,000 to 423,000 rows a second (-16%), **below** the old range (458,000 to 504,000); one new run lies within it.
- The largest peer's private memory in the timed part: 130 to 170 MiB (+31%), **above** the old range (123 to 138), as is every new run.
- Disk bytes a CSV byte, at the end: 0.622 to 0.641 (+3%), **above** the old range (0.610 to 0.637); one new run lies within it.
- Degraded stripes: the longest spell went from 22 to 39 s (old range: 20 to 25), and the most degraded in it from 50 to 137 (old range: 40 to 91), both **above** the old range in every new run.

Run 2 had the worst p99, and its stripes, degraded from 25 s, were not yet repaired at 76 s. Run 1 had the slowest query, and runs 1 and 2 the slowest appends (5.4 s each). Run 3 had the worst append p99 (234.5 ms), run 4 the slowest loading by small appends (399,000 rows a second), and run 6 the worst median append (43.1 ms). Every run refused 0.000% of append attempts, and none reported an unreadable stripe.

Three runs each cannot show how much of this the fixes caused, since each run drew its own seed and faults. Runs 1, 5 and 6 had two peer deaths, the others one; a death emptied a disk in all but run 4, and faults hit the catalog's leader only in runs 3 (once) and 6 (twice). The causes of the worse figures were not looked for.

## What all the fixes cost

The same method: `./shardcount bench --rough --rows 20M --queries 400 2>/dev/null`, release builds, on a fresh 32-core AMD EPYC virtual machine on a shared host. The old commit (5a180357) and the new (f17558dd) ran in turn, three times each, with no warm-up. All 2,400 answers were checked: none was wrong, and no query failed.

| Run | Commit | p99 (ms) | Median (ms) | Slowest (ms) | CPU seconds | Wrong / failed | Wall (s) | Wait for host CPUs (s) | Seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 124.6 | 19.3 | 418.1 | 910 | 0 / 0 | 94.7 | 1 | 1584534252 |
| 2 | new | 105.8 | 21.0 | 707.3 | 1018 | 0 / 0 | 97.4 | 5 | 3374386266 |
| 3 | old | 100.3 | 19.7 | 114.9 | 986 | 0 / 0 | 96.0 | 8 | 1159690306 |
| 4 | new | 200.6 | 31.0 | 412.0 | 1394 | 0 / 0 | 97.6 | 75 | 165412934 |
| 5 | old | 148.1 | 20.0 | 377.8 | 990 | 0 / 0 | 97.2 | 11 | 2527284962 |
| 6 | new | 90.3 | 19.8 | 192.6 | 1099 | 0 / 0 | 103.3 | 6 | 3609184788 |

Old to new, by the median of each commit's three runs:
- p99: 124.6 to 105.8 ms (-15%), **within** the old range (100.3 to 148.1), so it does not count as a gain; one new run lies above it and one below.
- Median latency: 19.7 to 21.0 ms (+7%), **above** the old range (19.3 to 20.0); one new run lies within it.
- Slowest query: 377.8 to 412.0 ms, **within** the old range (114.9 to 418.1); one new run lies above it.
- CPU seconds: 986 to 1099 (+12%), **above** the old range (910 to 990), as is every new run. In the timed part the peers used 8.2 to 12.5 cores (old: 7.4 to 8.1).
- Wall time: 96.0 to 97.6 s (+2%), **above** the old range (94.7 to 97.2), as is every new run, one by only 0.2 s. The timed part went from 73.9 to 75.0 s.
- Appends: the median wait went from 42.1 to 42.2 ms (old range: 41.9 to 42.7), their p99 from 167.7 to 159.0 ms (145.7 to 170.3) and the slowest from 2.4 to 2.1 s (1.7 to 2.9), all **within** the old range.
- Loading by small appends: 418,000 to 379,000 rows a second (-9%), **below** the old range (404,000 to 491,000); one new run lies within it.
- The largest peer's private memory in the timed part: 127 to 163 MiB (+28%), **above** the old range (126 to 137), as is every new run.
- Disk bytes a CSV byte, at the end: 0.637 for both, **within** the old range (0.605 to 0.646). Just after loading: 0.560 to 0.581 (+4%), **above** the old range (0.560 to 0.573), as is every new run.
- Degraded stripes: the longest spell went from 38 to 45 s, **within** the old range (25 to 50). The most degraded in it went from 99 to 112, just **above** the old range (97 to 111); one new run lies within it.

Run 4 had the worst p99, median latency and CPU time, and the worst appends: 105.1 ms at the median, 647.7 ms at p99 and 5.8 s at the slowest. Its stripes, degraded from 10 s (247 at worst), were not yet repaired at 74 s. Run 2 had the slowest query. Run 6 had the longest wall time and timed part (80.1 s), and the slowest loading by small appends (378,000 rows a second). Every run refused 0.000% of query and append attempts, and none reported an unreadable stripe.

Three runs each cannot show how much of this the fixes caused, since each run drew its own seed and faults. Run 4 had two peer deaths, the others one, and it waited longest for the host's CPUs (75 s; the others: 1 to 11), so these runs cannot tell whether its figures came from the faults, the host or the fixes. A death emptied a disk in all but runs 2 and 3, and no fault hit the catalog's leader. The causes of the worse figures were not looked for.


## What all the fixes cost, measured again at a later commit

The same method: `./shardcount bench --rough --rows 20M --queries 400 2>/dev/null`, release builds, on a fresh 32-core AMD EPYC virtual machine on a shared host. The old commit (5a180357) and the new (28f0fe34) ran in turn, three times each, with no warm-up. All 2,400 answers were checked: none was wrong, and no query failed. In run 3 (old), three answers had a value just outside a bound that is only probable, which the check does not count as wrong.

| Run | Commit | p99 (ms) | Median (ms) | Slowest (ms) | CPU seconds | Wrong / failed | Wall (s) | Wait for host CPUs (s) | Seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 202.2 | 20.9 | 2524.5 | 1010 | 0 / 0 | 99.3 | 89 | 3784031428 |
| 2 | new | 97.0 | 18.2 | 184.4 | 913 | 0 / 0 | 95.0 | 2 | 2351654485 |
| 3 | old | 116.6 | 19.1 | 416.3 | 1021 | 0 / 0 | 106.2 | 9 | 247514062 |
| 4 | new | 95.0 | 18.3 | 318.4 | 976 | 0 / 0 | 100.7 | 14 | 420826623 |
| 5 | old | 109.2 | 18.5 | 140.0 | 989 | 0 / 0 | 106.3 | 1 | 1816429127 |
| 6 | new | 105.2 | 18.6 | 239.0 | 974 | 0 / 0 | 104.3 | 3 | 1114709046 |

Old to new, by the median of each commit's three runs:
- p99: 116.6 to 97.0 ms (-17%), below the old range (109.2 to 202.2), as is every new run, but by less than that range's width, so it does not count as a gain.
- Median latency: 19.1 to 18.3 ms (-4%), just below the old range (18.5 to 20.9), but too little to count as a gain.
- Slowest query: 416.3 to 239.0 ms, **within** the old range (140.0 to 2524.5).
- CPU seconds: 1010 to 974 (-4%), **below** the old range (989 to 1021), as is every new run. But the timed part, whose queries come at random moments, was shorter (84.2 to 79.2 s), which is enough to explain it. In that part the peers used 7.2 to 7.6 cores (old: 7.2 to 8.0).
- Wall time: 106.2 to 100.7 s (-5%), **within** the old range (99.3 to 106.3); one new run lies below it.
- Appends: the median wait went from 41.9 to 41.2 ms, just below the old range (41.3 to 44.2). Their p99 went from 166.4 to 170.1 ms (152.1 to 170.6; one new run lies above it) and the slowest from 1.8 to 2.7 s (1.3 to 3.1), both **within** the old range.
- Loading by small appends: 470,000 to 422,000 rows a second (-10%), **within** the old range (398,000 to 487,000).
- The largest peer's private memory in the timed part: 135 to 157 MiB (+16%), **within** the old range (124 to 160).
- Disk bytes a CSV byte, at the end: 0.604 to 0.630 (+4%), **within** the old range (0.600 to 0.659); one new run lies above it. Just after loading: 0.566 to 0.586 (+4%), **above** the old range (0.559 to 0.569), as is every new run.
- Degraded stripes: the longest spell went from at least 41 s to 38 s (old range: 20 to at least 43; one new run took 50), and the most degraded in it from 148 to 103, **within** the old range (43 to 152).

Run 1 had the worst p99, median latency and median append (44.2 ms), the slowest query and the slowest loading by small appends. Run 2 had the worst append p99 (173.1 ms), run 5 the slowest append (3.1 s), and run 6 the longest recorded spell of degraded stripes (50 s). The stripes of runs 1 and 5 were not yet repaired at 71 and 86 s. Every run refused 0.000% of query and append attempts, and none reported an unreadable stripe.

Three runs each cannot show how much of this the fixes caused, since each run drew its own seed and faults. The old commit had more deaths and the busier host: runs 3 and 5 had two peer deaths, the others one, and run 1 waited longest for the host's CPUs (89 s; the others: 1 to 14). So these runs do not show that the added CPU time measured earlier is gone. A death emptied a disk in runs 3, 4 and 5, and no fault hit the catalog's leader. The causes of the worse figures were not looked for.
