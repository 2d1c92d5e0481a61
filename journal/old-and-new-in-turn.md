# 1,260 peers on 12 cores: the last release and 580c9efb, in turn

## Why

Most figures of the changes since f03f0682 come from a machine that was doing much else. This compares the two versions on one that ran nothing else, at the load of a seventh of the fleet.

## Method

A virtual machine with 32 AMD EPYC cores and 128 GiB, of which the run had 12. Each version was built with `cargo build --locked --release`, and ran its own `bench`. They took turns, the old one first,
and each pair had a new seed: 58311, 58312 and 58313. There were no faults, and no run was left out.

```sh
ulimit -n "$(ulimit -Hn)"
taskset -c 0-11 shardcount bench --peers 1260 --rows 21M --small-rows 100k --append-rate 16800 --producers 1260 \
    --duration 45 --grace 20 --give-up 150 --settle-limit 30 --seed $SEED \
    -- --stripe-rows 25000 --scrub-seconds 86400 --grace-seconds 30 --stash-mib 1
```

## Results

Each cell has the three runs in order. Waits are in ms.

| | f03f0682 | 580c9efb |
| --- | --- | --- |
| queries asked, of 250 | 173, 178, 233 | 250, 250, 250 |
| answered | 25, 29, 83 | 250, 250, 250 |
| failed | 148, 149, 150 | 0, 0, 0 |
| wrong | 0, 0, 0 | 0, 0, 0 |
| median of those answered | 10,825, 9,864, 10,469 | 654, 389, 277 |
| p99 of all | none: most failed | 2,191, 1,570, 1,367 |
| queries' attempts refused, % | 0, 0, 0.6 | 2.9, 0.6, 0 |
| rows appended a second, of 16,800 | 2,165, 1,083, 1,284 | 16,738, 16,804, 16,745 |
| appends' attempts refused, % | 41, 36, 58 | 0, 0, 0 |
| acknowledgement, median | 416, 102, 113 | 324, 189, 149 |
| acknowledgement, p99 | 70,516, never, never | 1,984, 1,162, 1,322 |
| cores that the peers took | 10.8, 11.1, 11.0 | 9.3, 9.0, 8.5 |
| a peer's private memory in the timed part, mean, MiB | 23, 28, 30 | 17, 17, 17 |
| the most of any peer | 116, 348, 540 | 74, 89, 93 |
| disk bytes for each byte of CSV | 1.97, 2.06, 2.02 | 1.64, 1.65, 1.64 |
| small appends while loading, thousand rows a second | 40, 41, 46 | 74, 75, 86 |

The old version collapses in every run: about 1,000 stripes are reported degraded some ten seconds in, though no peer was touched. The new one answers everything and keeps up with the appends.
It loaded 155, 161 and 191 thousand rows a second in bulk.

## What this does not show

- **The targets are still missed here:** 1 s for the fleet's p99, and 250 ms for a calm acknowledgement's. Each peer has a hundredth of a core, and the 12 are three quarters busy.
- The waits of each class, and the old version's bulk load, were lost: only the end of each report was kept.
- Both versions got quicker from run to run, and the machine's host held its cores back most in the first pair. With 250 queries, a p99 is the third slowest.
- The disk figure is for 17,000 rows on each peer, and says nothing of a full one.
- Nothing was frozen or killed, and everything went over loopback.
