# Caps on disk and processor

A switch has other work, and a small disk. A peer had a budget of [memory](memory.md), but took all the disk there was, and `--threads` bounded only its scans,
by whole cores.

## Disk

| option | |
| --- | --- |
| a partition, or a quota of the file system's | exact, and it still works; but it takes root, and a switch may offer neither |
| each store has its own budget | five numbers for an operator to add up, and a sixth store would be forgotten |
| measure the directory now and then | a bulk load writes hundreds of MiB between two looks |
| **count at the seam that every file passes** (`host::CappedDisk`) | the cap looks like a small disk, so there is no new behaviour: the reserve, `peers.full`, detours and moves are those of a full disk, which the simulation already tests |

Rollups were the one writer that never asked for room, and could have taken the reserve from the catalog. They now leave half of it.

## Processor

| option | |
| --- | --- |
| a quota of the kernel's (`CPUQuota`) | it stops all threads for the rest of each 100 ms. Pings time out after 20 ms, so a busy peer would look frozen, and appends would wait too |
| niceness alone | we have it, but it bounds nothing on an idle machine, and operators ask for a number |
| **pause the compute pool by the process's own clock** (`host::throttle`) | scans already look up every 2 ms; the I/O thread never pauses |

Short work pauses only a second later than long work, so that a dashboard does not pay for a scan. Without the flags neither mechanism is in the path.

Under a loop of queries that took 60% of a core on a crowded machine, a peer used 1.50 s in 7.49 s at `cpu_percent` 20, and 1.53 s in 30.4 s at 5 (one run each).

The first test of the disk took a minute to get its room back after `DROP TABLE`. It had restarted the peers just before, and a restarted peer keeps what its log has of sealed
stripes until the catalog has made sure that it can never commit again, which takes 30 to 60 s. That is about one segment of 8 MiB, which was all that the test's cap left for rows.
