# A smaller binary, and ARM

A switch has a small disk, and the release build had grown to 183 MB. Of its 106 MB of code, 23 were the SQL parser's, about 12 Arrow's arrays and casts, about 20 DataFusion's,
and under 10 our own. Most of it is generic code, made again in each of 16 units of every crate.

| build of bc88930 | MB |
| --- | --- |
| `--release` | 183 |
| the same, stripped | 143 |
| **`--profile ship`**: stripped, optimised as one unit, and the crates that only parse and plan optimised for size | 90; 22 through xz |
| the same for 64-bit ARM | 78; 19 through xz |

It is a profile of its own because it took 49 minutes of processor time, much of that in one last step, and for ARM 81 minutes and 19 GB. So no test builds it.

Not taken, and not measured:

- **Aborting on a panic** would drop up to 9 MB of tables for unwinding. But one request's panic must not end a peer.
- **Optimising everything for size** stops the compiler from vectorising the scans.
- **Packing the executable** makes its code private memory, where now only the pages in use are read, and peers share them. An idle peer may take 20 MiB.

72 MB of code are left. Optimising Arrow and DataFusion's operators for size would shrink that, at a cost to large sorts and joins that would have to be measured.

## Speed

`bench --peers 14 --rows 4M --append-rate 0 --one-at-a-time 30`, five runs of each build in turn, on a machine busy with other work. Medians of the runs, with their ranges:

| | dashboards, ms | ad hoc, ms | heavy, ms | peers' processor time, s |
| --- | --- | --- | --- | --- |
| release | 11.7 (10.7 to 11.8) | 13.1 (11.7 to 15.8) | 31.0 (27.5 to 36.3) | 26 (25 to 27) |
| ship | 10.5 (7.7 to 13.6) | 11.9 (8.5 to 15.8) | 28.1 (19.5 to 37.1) | 23 (20 to 25) |

The times overlap, so this shows no loss and does not prove a gain. Appends were not timed.

## ARM

It built without a change, with Debian 12's `rustc-web` 1.96, `libstd-rust-web-dev:arm64` and `gcc-aarch64-linux-gnu`. `tools/other_processor.py` then moved a cluster's peers from x86 to
ARM under `qemu-aarch64`, on their old disks: seven, and then all 14, of which four were killed at last. Each mix was sent a new table. All 180 of the fuzzer's queries agreed with DuckDB, by all three routes.
Nothing is known of its speed or memory on real hardware, where the scans have no hand-written kernels.
