# Code that runs once: a fixed address and huge pages

**The problem.** 1,260 peers took 8 to 9 of their 12 cores, and missed every target for waits. [The last profile](cost-of-a-call.md) had found nothing to remove.
**The decision.** The supervisor of many peers puts the program's file into huge pages (`huge_pages.rs`). A fixed address gains as much again, and is the build switch `fixed-address`, which is off.
**On another machine the default build [gained no CPU](#in-turn-on-a-quiet-machine), and the targets for waits are still missed.**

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

## In turn on a quiet machine

c29f7d28 and 689f040b, which has many other changes too. Both were default builds, each with its own `bench`, on 12 of 32 AMD EPYC cores, with their files on a disk. They took turns, and each run had a new seed.
The command is in [the earlier figures](earlier-figures.md#1260-peers-on-12-cores). Each cell has the three runs in order. Waits are in ms, of the queries that were answered. No answer was wrong, and there was no election or false death.

| | c29f7d28 | 689f040b |
| --- | --- | --- |
| calm p99 | 2,696, 5,966, 1,174 | 1,381, 1,662, 2,075 |
| rough p99 | 1,822, 5,147, 2,078 | 1,616, 2,803, 2,083 |
| queries refused, of 222: calm | 0, 25, 0 | 0, 0, 0 |
| rough | 1, 17, 2 | 0, 0, 0 |
| acknowledgement's p99: calm | 2,707, 6,937, 940 | 1,074, 1,054, 1,027 |
| rough | 1,797, 4,671, 2,121 | 1,030, 1,422, 1,608 |
| peers' cores: calm | 8.5, 9.4, 8.5 | 8.8, 8.6, 8.6 |
| rough | 8.6, 9.3, 8.5 | 8.4, 8.5, 8.4 |

The host held the cores back for 10 s in the old version's second run, and for under 1 s in each other.
**The refusals are gone, and rough acknowledgements are quicker. The queries' p99 and the CPU are as they were.**

That is far from the table before it, and why was not traced. Three things differ: the fixed address, files in memory, and the processor. Nobody looked whether this kernel granted the huge pages, which `FilePmdMapped` in a peer's `smaps_rollup` tells.
Our mistake was to tune with the files in memory after measuring the old version on a disk. So of the step from 8.0 to 5.0 cores, only the fifth that was measured side by side is known to be the code's.

## What it costs

With a fixed address, an attacker who finds a bug in unsafe code knows where ours is. The libraries, the heap and the stacks are still at random places. We first made it the default of all builds but `ship`. But people deploy `--release` too, and a switch runs one peer and gains only the 4 MiB.
**So this gain is the benchmark's and the developer's, and not a real fleet's.** Two ways to have both were not built. Forking peers from one process without `exec` would keep one random address for each machine, but a peer's command line and its restart
would no longer be its own. `personality(ADDR_NO_RANDOMIZE)` in the supervisor would also fix the libraries' addresses, and leave the 4 MiB.

Huge pages need the program at a multiple of 2 MiB, which takes 9 bits from the randomness of its address. `ship` is left without. They keep some 160 MiB of the file in memory, once for the machine, and each peer's `VmRSS` counts them. So they are asked for only from 8 peers to a core. That takes a kernel and a file system with large folios. Elsewhere the advice fails, and nothing is lost.
