# Code that runs once: a fixed address and huge pages

**The problem.** 1,260 peers took 8 to 9 of their 12 cores, and missed every target for waits. [The last profile](cost-of-a-call.md) had found nothing to remove.
**The decision.** The supervisor of many peers puts the program's file into huge pages (`huge_pages.rs`). A fixed address gains as much again, and is the build switch `fixed-address`, which is off.

## How we knew

A calm run of 580c9efb on 12 cores of a virtual machine (Xeon), in % of 8.6 cores:

| calls and the runtime | other code of ours and of `std` | scanning | allocation and copying | TLS | store | HTTP, serialisation, relays, views | the kernel |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 15 | 10 | 12 | 5 | 3 | 11 | 22 |

Two things in it were absurd. All of TCP took 7%, and the few hundred instructions of the runtime round it three times as much. And `__rust_no_alloc_shim_is_unstable_v2`, which is one `ret`, took 0.16%, about as much as all decryption by AES.
So a function cost what it cost to arrive there. The kernel's code is at one address in all processes, and in huge pages. Ours was at another address in each, so no peer could use the branch targets that the last had left in the processor. Each also had its own
relocated copy of 4 MiB of vtables and call tables, and 125 MiB of code in small pages. The machine has no counters, so that explanation is argued from the experiments.

## Experiments

Three or four clusters of 280 peers ran side by side, on cores of their own, with the same seed. That is the only way to compare on a machine that compilers keep full. Seconds of the peers' CPU in one calm step of `tools/crowd.py`:

| | before | after | |
| --- | ---: | ---: | --- |
| `setarch -R`, which only stops randomising | 63 | 55 | the first sign |
| **linked with `-no-pie`** | 63 | 55 | and 15 MiB of private memory a peer, for 19 |
| **and the file in huge pages** | 55 | 49 | |
| the heap in huge pages (`thp:always`) | 63 | 61 | 25 MiB a peer. Rejected |
| `SCHED_BATCH`, so that a woken member does not displace its relay | 55 | 55 | the same waits too |
| slices of 0.2 ms for the I/O threads (`sched_setattr`) | 68 | 74 | the p99 rose from 791 to 1,854 ms, and stalls ninefold |
| that, and short work at a niceness of 10 | 68 | 81 | a p99 of 3,781 ms |
| `--duty-niceness -10` | 68 | 68 | 63 stalls for 167, and the same waits. It stays off |

A later run of 420 peers on four cores each, in a worse moment, had 103 s before, 95 with the default build, and 87 with `fixed-address`. Both later builds also had [the ushers](ushers.md) and the small changes below.

**Wrong guesses.** The earlier entry ruled out the TLB because linking the hot functions together gained 3%. That was among 140 processes which ran one short path. And we expected the scheduler to hold the tail's gain. Every change to it did nothing or did harm.

## Smaller changes

| | |
| --- | --- |
| A fed peer's long poll no longer keeps its connection pinging (`Request::IS_HELD`) | 1,260 idle peers without rows made 1.32 calls a second each, for 1.85. The target was 1.65. A dead feeder is now found when the poll is overdue, or when it is needed |
| Messages are encoded straight into their chunk | Each byte went through `write_all` and `memcpy`, which was up to 8% of a query with many small sketches. Not measured afterwards |
| `bench` reads `statm` and the CPU clock, not `status` and `stat` | It took 4.6% of the profile, about half of it for that. Not measured afterwards |

Argued, and not built:

- **Sending a cell's commits only every 4 s to peers that hold nothing.** It would save about 0.25 cores. But writers choose their home by their views, so two homes would take appends for longer at each change, which costs about as much.
- **Fewer pings from clients.** An append of 100 ms is pinged five times. But the benchmark says that a client turns away after 50 ms without a sign of life.
- **The post's keys by way of the postman,** to spare a writer its 14 handshakes after a restart. Each key would still need an exchange and a signature, which is half of a handshake.

## The crowd with `fixed-address`

1,260 peers on 12 cores, with their files in memory, so syncs were nearly free. Compilers had the same cores at the lowest priority, and the same step took 5.0 to 7 cores by what they did. One run each. Waits are the median and the p99 in ms. No checked answer was wrong, and no query was refused.

| | queries | acknowledgements | cores | |
| --- | --- | --- | --- | --- |
| 580c9efb, calm, on a disk | 251, 1,598 | 135, 994 | 8.0 | |
| calm | 65, 340 | 97, 238 | 5.0 | |
| calm, from the first second after a restart of all | 91, 2,104 | 100, 1,529 | 6.7 | Some 28,000 handshakes overloaded the cores for under 10 s |
| rough | 137, 1,074 | 100, 318 | 6.1 | |
| rough, another seed | 168, 1,111 | 101, 350 | 6.4 | |
| calm, in 63 cells of 20, with half the queries | 172, 605 | 52, 260 | 6.1 | The fleet's 189 feeders. The busiest peer took 7% of a core |
| appends alone | | | 2.7 | 494 a second |

Less a peer's idling (0.05% of a core, and 1.32 calls), an append is **4.2 ms of CPU and 18.6 calls.** That includes the rebalancing that such small stripes cause.
140 peers with 23 million rows and `--memory-mib 80` reached 68 MiB at most, where f03f0682 had reached 158.

**What is left of the calm tail** is the heavy queries. Each takes 0.5 s of CPU for 280 peers, a dashboard 0.1, and two or three at once fill the machine. In rough runs dashboards were among the slowest too. Runs with one kind of fault each
pointed at slow links and freezes, but the compilers' load changed between them.

## What it costs

With a fixed address, an attacker who finds a bug in unsafe code knows where ours is. The libraries, the heap and the stacks are still at random places. We first made it the default of all builds but `ship`. But people deploy `--release` too, and a switch runs one peer and gains only the 4 MiB.
**So this gain is the benchmark's and the developer's, and not a real fleet's.** Two ways to have both were not built. Forking peers from one process without `exec` would keep one random address for each machine, but a peer's command line and its restart
would no longer be its own. `personality(ADDR_NO_RANDOMIZE)` in the supervisor would also fix the libraries' addresses, and leave the 4 MiB.

Huge pages need the program at a multiple of 2 MiB, which takes 9 bits from the randomness of its address. `ship` is left without. They keep some 160 MiB of the file in memory, once for the machine, and each peer's `VmRSS` counts them. So they are asked for only from 8 peers to a core. That takes a kernel and a file system with large folios. Elsewhere the advice fails, and nothing is lost.
