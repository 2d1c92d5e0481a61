# What the trash, salvage and the other fixes cost

The changes after f03f0682 are fixes, but several touch the main job's path: pieces of version 3, notes of definitions, two more syncs for each seal,
digests of bodies, ticks, the catalog's split, the `expr` crate and `numeric`. They were measured together, so no figure here belongs to one change.

## New seeds

Commits f03f0682 (old) and 02740bca (new) ran in turn, three times each with no warm-up, on a 32-core machine that ran nothing else (virtual, AMD EPYC, 128 GiB, ext4).
Each run had 28 peers, 100 million rows, 120,000 more a second, 550 queries and a new seed. Every answer was checked. No answer was wrong, and no query failed or was refused.

```sh
cargo build --locked --release --bin shardcount
target/release/shardcount bench --rough --queries 550 --settle-limit 30 --grace 30
```

Waits are in ms, as the median and the p99. A run has under 90 heavy queries, so their p99 is the slowest one.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 3380456780 | 3166898320 | 131913623 | 2250052137 | 2757501694 | 3726666845 |
| the whole mix | 34, 317 | 28, 351 | 32, 457 | 34, 431 | 32, 433 | 44, 461 |
| dashboard | 28, 110 | 24, 129 | 25, 126 | 28, 115 | 25, 121 | 36, 187 |
| adhoc | 39, 189 | 41, 195 | 49, 401 | 42, 262 | 43, 288 | 55, 298 |
| heavy | 114, 655 | 104, 372 | 116, 1,354 | 125, 775 | 109, 532 | 138, 894 |
| acknowledgement | 51, 187 | 41, 161 | 42, 169 | 43, 173 | 45, 195 | 75, 521 |
| slowest acknowledgement | 2,267 | 2,495 | 1,775 | 3,488 | 1,996 | 5,338 |
| attempts to append refused | 0.000% | 0.000% | 0.000% | 0.000% | 0.000% | 0.025% |
| the leader was hit | no | no | no | once | no | no |
| longest spell with degraded stripes, s | 41 | 46 | 33 | 29 | 38 | 76, and not ended |
| peers' cores in the timed part | 9.5 | 8.4 | 8.9 | 9.2 | 8.9 | 11.4 |
| bulk load, million rows a second | 4.58 | 4.80 | 4.83 | 4.86 | 4.76 | 4.62 |
| peers' cores in the bulk load | 19.8 | 20.2 | 20.9 | 20.9 | 20.8 | 20.8 |
| small appends, thousand rows a second | 505 | 510 | 489 | 492 | 504 | 499 |
| peers' cores in the small appends | 11.1 | 10.7 | 10.4 | 10.8 | 10.7 | 11.2 |
| disk bytes a CSV byte, after loading | 0.420 | 0.423 | 0.426 | 0.425 | 0.430 | 0.428 |
| the same at the end | 0.566 | 0.548 | 0.591 | 0.620 | 0.583 | 0.585 |
| private MiB, the mean at the end | 114 | 116 | 135 | 159 | 125 | 171 |
| private MiB, the largest peer | 226 | 190 | 225 | 221 | 221 | 223 |

The median of the mix's p99 rose from 351 to 433 ms. That is inside the old range, which is too wide to show or to exclude a cost of that size.
The new medians of both rates of loading, of the peers' cores and of the largest peer are inside the old ranges too.

Five new medians are above the old range:

| | old median and range | new median |
| --- | --- | --- |
| acknowledgement p99, ms | 169 (161 to 187) | 195 |
| slowest acknowledgement, ms | 2,267 (1,775 to 2,495) | 3,488 |
| heavy p50, ms | 114 (104 to 116) | 125 |
| mean private MiB at the end | 116 (114 to 135) | 159 |
| disk after loading | 0.423 (0.420 to 0.426) | 0.428 |

The third new run is the worst of the six in most figures. A seed decides the faults as well as the rows, so these runs cannot tell a hard seed from slower code.

## The worst seed again

So f03f0682 and a later commit, dc7e98c0, ran that seed in turn, on another machine of the same kind. These runs were shorter, and had one death instead of two.
No answer was wrong, no query failed or was refused, 0.000% of the attempts to append were refused, and no fault hit the leader.

```sh
target/release/shardcount bench --rough --seed 3726666845 --small-rows 1M --queries 380 --settle-limit 30 --grace 30
```

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| the whole mix | 49, 398 | 45, 377 | 46, 355 | 52, 380 | 45, 377 | 44, 378 |
| dashboard | 40, 221 | 37, 132 | 39, 156 | 42, 162 | 37, 141 | 36, 155 |
| adhoc | 60, 352 | 52, 282 | 58, 309 | 62, 302 | 53, 300 | 57, 298 |
| heavy | 129, 608 | 121, 484 | 135, 531 | 129, 537 | 134, 529 | 108, 479 |
| acknowledgement | 69, 601 | 69, 332 | 66, 384 | 75, 447 | 65, 329 | 65, 359 |
| slowest acknowledgement | 2,179 | 2,658 | 2,180 | 3,543 | 3,468 | 2,145 |
| peers' cores in the timed part | 11.8 | 11.1 | 10.9 | 12.1 | 11.0 | 10.8 |
| bulk load, million rows a second | 4.38 | 4.49 | 4.58 | 4.08 | 4.33 | 4.56 |
| small appends (only 2 s), thousand rows a second | 440 | 441 | 437 | 419 | 441 | 465 |
| peers' cores in the small appends | 10.8 | 10.6 | 10.5 | 11.6 | 11.3 | 10.8 |
| disk bytes a CSV byte, after loading | 0.414 | 0.415 | 0.417 | 0.425 | 0.430 | 0.418 |
| the same at the end | 0.560 | 0.543 | 0.548 | 0.559 | 0.556 | 0.559 |
| private MiB, the mean at the end | 142 | 129 | 148 | 150 | 140 | 139 |
| private MiB, the largest peer | 210 | 214 | 216 | 219 | 215 | 210 |

**The seed is hard for both versions.** The old code has the slow acknowledgements and the 11 cores too, and in all six runs stripes were still degraded after 50 s.
With equal faults the mix's p99 is 377 ms before and 378 after, and the rises in the acknowledgements' p99, the heavy p50 and the mean memory are gone.

## What remains

- **Disk after loading is 1 to 2% larger**, above the old range in both comparisons. The new pieces and notes are the likely cause, but their bytes were not counted.
- **The bulk load may be slower:** by 1% in the first comparison, inside the old range, and by 4% in the second, below it. The small appends took 1% and 7% more cores.
  The digests and the seals' syncs are a guess at the cause. No profile was taken.
- **The slowest acknowledgement** had a median of 3.5 s against about 2.2 s in both comparisons. It is one append in some 300,000, the ranges overlap, and the cause is not known.
