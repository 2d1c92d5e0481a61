# Finding the stuttering switch and the costly query

The code is `crates/peer/src/status/stutter.rs`, `peer/src/running/everywhere.rs` and `host/src/costs.rs`. The options were argued, not built.

## A switch that stutters

A peer was stopped for 400 ms of every 440. Status said "19 of 19 up" and "29 degraded", and named nobody. The detector times a disk and a link, and both are quick in the 40 ms that the peer runs.

| | |
| --- | --- |
| Time each peer's answer to the status itself | One sample, and it blames a peer for the asker's link |
| The lag that pings carry | It is built to forget a freeze, and fades within a second |
| A mark in the catalog, by the detector | A commit for each change, and a policy for moving fragments that nobody has asked for |
| **How late the peer's own ticks were** | Chosen. It ticks once a second anyway, so this costs no wake-up and no message |

The fifth latest of 20 ticks counts, so one freeze is no stutter. A stutter whose period divides a second can hide between the ticks.

## A query's cost

`queries` asked the addresses in `cluster.json`, which lacks every peer that joined later. Now the peer that is asked goes through each cell's detector, as status does.

Replies could carry their cost, but a query that is stuck in its first round has had no reply. So each peer notes the time of its own work under the query's account, and is asked only when an operator looks.
A piece of work pays two readings of the thread's clock. Work that gives way runs other queries' work within itself, which is taken off.
The first version counted only pieces that had ended, so one endless step, the very thing looked for, would have shown as free. Running pieces now count by the clock.

Rows are not counted, and there is no history of queries that have ended.
